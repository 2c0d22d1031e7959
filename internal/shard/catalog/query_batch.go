package catalog

import (
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/sequencer"
)

// maxBatchKeyCount is the number of keys from which a queryBatch takes no further put.
const maxBatchKeyCount = 4096

// queryBatch is the puts that share one search for prefix deletes.
type queryBatch struct {
	// search has the keys of all puts, and the earliest of their times.
	search   prefixSearch
	putCount int
	// startedBy is the result, once call has finished.
	startedBy time.Duration
	call      sequencer.PendingCall
}

// queryBatcher keeps one search of a term in flight to each catalog shard, so a slower catalog gets fewer queries.
type queryBatcher struct {
	term      *leadership.Term
	runSearch func(prefixSearch) (startedBy time.Duration, _ error)

	mutex sync.Mutex
	// queues has an entry for each shard with a search in flight: the batches that have not been sent.
	queues map[clustermap.ShardID][]*queryBatch
}

// findPrefixDelete returns the result of a search that starts after this call. All keys of search are in holder.
func (b *queryBatcher) findPrefixDelete(holder clustermap.ShardID, search prefixSearch) (startedBy time.Duration, _ error) {
	batch := b.addSearch(holder, search)
	if err := batch.call.WaitForResult(b.term.Scheduler); err != nil || batch.startedBy <= search.since || batch.putCount == 1 {
		return batch.startedBy, err
	}
	return b.runSearch(search) // The delete may concern only another put.
}

func (b *queryBatcher) addSearch(holder clustermap.ShardID, search prefixSearch) *queryBatch {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queue, isRunning := b.queues[holder]
	if len(queue) == 0 || len(queue[len(queue)-1].search.keys) >= maxBatchKeyCount {
		queue = append(queue, &queryBatch{search: prefixSearch{start: search.start, since: search.since}})
	}
	batch := queue[len(queue)-1]
	batch.search = prefixSearch{
		start: min(batch.search.start, search.start), keys: append(batch.search.keys, search.keys...), since: min(batch.search.since, search.since),
	}
	batch.putCount++
	if b.queues[holder] = queue; !isRunning {
		b.term.Scheduler.Go(func() { b.sendBatches(holder) })
	}
	return batch
}

func (b *queryBatcher) sendBatches(holder clustermap.ShardID) {
	for batch := b.takeBatch(holder); batch != nil; batch = b.takeBatch(holder) {
		batch.search.keys = sortKeys(batch.search.keys)
		var err error
		batch.startedBy, err = b.runSearch(batch.search)
		batch.call.Finish(err)
	}
}

// takeBatch returns nil and removes the queue if that is empty.
func (b *queryBatcher) takeBatch(holder clustermap.ShardID) *queryBatch {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queue := b.queues[holder]
	if len(queue) == 0 {
		delete(b.queues, holder)
		return nil
	}
	b.queues[holder] = queue[1:]
	return queue[0]
}

// sortKeys also removes duplicates.
func sortKeys(keys []tile.RoutingKey) []tile.RoutingKey {
	slices.Sort(keys)
	return slices.Compact(keys)
}
