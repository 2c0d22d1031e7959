package transfer

import (
	"context"
	"errors"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
)

// batcher collects the items of direct seals, which arrive in the order of their keys.
type batcher[Item any] struct {
	// startBatch may block, and owns items.
	startBatch func(items []Item, byteCount int)

	items     []Item
	byteCount int
	// slideByteCount is the part of byteCount that has localityPrefix, which is that of the last item.
	slideByteCount int
	localityPrefix string
}

func (b *batcher[Item]) addItem(item Item, key string, size int) {
	// A slide that is large enough for its own stripe ends its batch. Smaller ones are merged, so
	// that each shard gets a few large requests.
	const minSlideByteCount = 1 << 20
	localityPrefix := tile.GetLocalityPrefix(key)
	isNewSlide := localityPrefix != b.localityPrefix
	if b.byteCount >= maxBatchByteCount || len(b.items) >= maxBatchFileCount || isNewSlide && b.slideByteCount >= minSlideByteCount {
		b.flush()
	}
	if isNewSlide {
		b.localityPrefix, b.slideByteCount = localityPrefix, 0
	}
	b.items = append(b.items, item)
	b.byteCount += size
	b.slideByteCount += size
}

func (b *batcher[Item]) flush() {
	if len(b.items) > 0 {
		b.startBatch(b.items, b.byteCount)
	}
	b.items, b.byteCount, b.slideByteCount = nil, 0, 0
}

// isRepeatable is false for an unknown outcome: a second write could undo what another caller has done after the first.
func isRepeatable(err error) bool {
	return client.IsTransient(err) && !errors.Is(err, client.ErrUnknownOutcome)
}

// runWithRetries returns one Result for each of items. It repeats those that are refused transiently, for up to retryTimeout.
func runWithRetries[Item any](ctx context.Context, items []Item, run func([]Item) []client.Result) (results []client.Result, wasRepeated bool) {
	return retryResults(ctx, items, isRepeatable, run)
}

// retryingLister applies runWithRetries to each call of a Lister.
type retryingLister struct{ store Lister }

func (l retryingLister) HeadBatch(ctx context.Context, bucket string, keys []string) []client.Result {
	results, _ := runWithRetries(ctx, keys, func(keys []string) []client.Result {
		return l.store.HeadBatch(ctx, bucket, keys)
	})
	return results
}

func (l retryingLister) List(
	ctx context.Context, bucket string, options client.ListOptions,
) (page client.ListPage, err error) {
	runWithRetries(ctx, []client.ListOptions{options}, func([]client.ListOptions) []client.Result {
		page, err = l.store.List(ctx, bucket, options)
		return []client.Result{{Err: err}}
	})
	return page, err
}

// retryResults is runWithRetries for the errors that mayRetry selects. Each success restarts the timeout.
func retryResults[Item any](ctx context.Context, items []Item, mayRetry func(error) bool, run func([]Item) []client.Result) (results []client.Result, wasRepeated bool) {
	results = run(items)
	for deadline := time.Now().Add(retryTimeout); ; wasRepeated = true {
		var failed []Item
		var indexes []int
		for index, result := range results {
			if mayRetry(result.Err) {
				failed, indexes = append(failed, items[index]), append(indexes, index)
			}
		}
		if len(failed) == 0 || ctx.Err() != nil || time.Now().After(deadline) {
			return results, wasRepeated
		}
		time.Sleep(retryDelay)
		for position, result := range run(failed) {
			results[indexes[position]] = result
			if result.Err == nil {
				deadline = time.Now().Add(retryTimeout)
			}
		}
	}
}
