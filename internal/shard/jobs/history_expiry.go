package jobs

import (
	"cmp"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/transport/protocol"
)

const (
	// The write history keeps puts in detail for the slide index delay, and at least for minHistoryDuration.
	minHistoryDuration = time.Minute
	// Fewer keys than minExpiredKeyCount stay.
	minExpiredKeyCount    = 4096
	historyExpiryInterval = 5 * time.Second
)

// scheduleHistoryExpiry frees the write history of tiles that have slide indexes. The caller holds the runner's lock.
func (x *SlideIndexer) scheduleHistoryExpiry(clusterMap *clustermap.Map) {
	if x.state.GetTotals().Indexed.BlockCount == 0 || !x.runner.canStart(jobHistoryExpiry) {
		return
	}
	x.runner.postpone(jobHistoryExpiry, historyExpiryInterval)
	now, isAgreed := x.term.Clock.Read()
	keptDuration := max(clusterMap.Settings.GetSlideIndexDelay(), minHistoryDuration)
	// The retry of an S3 write needs its details.
	if x.state.GetHistory().HasPutsWithID() {
		keptDuration = max(keptDuration, protocol.MaxUnmarkedRetryDelay)
	}
	before := now.Timestamp.Add(-keptDuration)
	expiry := &state.ExpireHistoryOperation{Before: before.UnixMilli(), Time: now.Timestamp.UnixMilli()}
	minKeyCount := cmp.Or(x.node.SlideIndex.BlockTileCount, minExpiredKeyCount)
	if isAgreed && x.state.GetHistory().CountExpiredKeys(expiry.Before, expiry.Time, clusterMap.HasLevel(clustermap.Level4)) >= minKeyCount {
		x.runner.start(task{kind: jobHistoryExpiry, run: func() error { return x.term.CommitWithRetry(expiry, nil) }})
	}
}
