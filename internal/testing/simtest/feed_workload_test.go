package simtest

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/testing/faulttest/history"
	"stripeseal/internal/testing/feedrecord"
	"stripeseal/internal/testing/simcluster"
)

const (
	maxCompletedSlideCount  = 4
	expiredCursorEvent      = "refused an expired cursor"
	spanningCompletionEvent = "completed a slide that spans shards"
)

// feedWorkload completes slides and reads the change feed.
type feedWorkload struct {
	*workload
	reader feedrecord.Reader
	slides []string
	// hasSmallLog means that cursors may expire.
	hasSmallLog bool
}

// getChangeLogSize makes cursors expire in every fourth seed.
func getChangeLogSize(seed uint64) uint64 {
	if seed%4 == 2 {
		return 1 << 10
	}
	return 0
}

func (w *workload) startFeedWorkload(seed uint64) *feedWorkload {
	f := &feedWorkload{workload: w, hasSmallLog: getChangeLogSize(seed) != 0}
	w.startLoop(w.callers[3], 2*time.Second, f.changeCompletion)
	w.startLoop(w.callers[0], 2*time.Second, func(ctx context.Context, sender *caller) {
		_ = f.readPage(ctx, sender, client.ChangeOptions{Wait: choose(w.random, 0, time.Second), IsSynced: w.drawBool(0.3)})
	})
	return f
}

// changeCompletion ignores errors: the record has them.
func (f *feedWorkload) changeCompletion(_ context.Context, sender *caller) {
	var slide string
	if len(f.slides) == 0 || len(f.slides) < maxCompletedSlideCount && f.drawBool(0.3) {
		slide = fmt.Sprintf(choose(f.random, "case-%d_files/", "cases/000%d/"), len(f.slides))
		tiles := make([]client.Tile, choose(f.random, 2, 70))
		for index := range tiles {
			tiles[index] = f.newTile(fmt.Sprintf("%s0/%d", slide, index), 16)
		}
		f.slides, _ = append(f.slides, slide), sender.putTiles(background, tiles...)
	} else if slide = choose(f.random, f.slides...); f.drawBool(0.2) {
		slide = choose(f.random, "flat/", "slide-0/", "slide-1/12/")
	}
	switch key := fmt.Sprintf("%s0/%d", slide, f.random.IntN(10)); f.random.IntN(8) {
	case 0:
		_ = sender.putTiles(background, f.newTile(key, 16))
	case 1:
		_ = sender.deleteTiles(background, key)
	case 2:
		_ = sender.deletePrefix(background, choose(f.random, slide, slide+"0/"))
	default:
		keys := tileindex.GetLocalityRange(tile.NewRoutingKey(simcluster.Bucket, slide))
		current, _ := sender.client.FetchMap(background)
		err := sender.putTiles(background, f.newTile(slide+tile.CompletionMarker, 16))
		if err == nil && current != nil && current.FindShard(keys.Start) != current.FindShard(keys.End) {
			f.coverage[spanningCompletionEvent]++
		}
	}
}

// readPage returns nil only for a synced page.
func (f *feedWorkload) readPage(ctx context.Context, sender *caller, options client.ChangeOptions) error {
	isSynced, err := f.reader.ReadPage(sender.beginCall, options, func(options client.ChangeOptions) (client.ChangePage, error) {
		return sender.client.ReadChanges(ctx, simcluster.Bucket, options)
	})
	switch {
	case err == nil && !isSynced:
		return errors.New("the page of the change feed is not synced")
	case errors.Is(err, client.ErrCursorExpired) && f.hasSmallLog && strings.Contains(err.Error(), "too old"):
		f.coverage[expiredCursorEvent]++
	case classifyError(err) == history.Unexpected && !strings.Contains(err.Error(), "needs feature level 3"):
		f.Fatalf("read the change feed: %v", err)
	}
	return err
}

// verifyFeed reads the rest of the feed, and then all of it again from the present slides on.
func (f *feedWorkload) verifyFeed() {
	f.T.Helper()
	if !f.findNewestMap().HasLevel(clustermap.Level3) {
		return
	}
	for range 2 {
		f.waitUntil(func() error { return f.readPage(background, f.observer, client.ChangeOptions{IsSynced: true}) })
		if violations := history.CheckFeed(f.operations, f.reader.Pages); len(violations) > 0 {
			f.Fatalf("%d violations, the first is %v", len(violations), violations[0])
		}
		f.reader = feedrecord.Reader{Pages: f.reader.Pages}
	}
}
