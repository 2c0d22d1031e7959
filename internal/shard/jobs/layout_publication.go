package jobs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/transport/rpc"
)

// After a split, other shards read a segment by their own copies of its layout. A chunk that has been
// replaced is freed only once they have fetched the new layout.

const publicationTimeout = 2 * time.Second

var errSegmentInUse = errors.New("a split or another job uses the segment")

// SegmentIDs is the request of MethodGetLayouts and MethodRefreshLayouts.
type SegmentIDs []chunkstore.SegmentID

// Decode reads what codec.AppendSlice wrote.
func (s *SegmentIDs) Decode(reader *wire.Reader) {
	*s = codec.ReadSlice(reader, chunkstore.ReadSegmentID)
}

// publishLayouts returns nil once every shard that refers to the segments through this one has their
// current layouts. The caller does not hold the runner's lock.
func (e *environment) publishLayouts(ids []chunkstore.SegmentID) error {
	byShard, isSplitting := map[clustermap.ShardID][]chunkstore.SegmentID{}, false
	err := e.VisitSegments(ids, func(index int, holder *state.Segment) {
		_, isPinned := e.retention.pinned[ids[index]]
		isSplitting = isSplitting || isPinned || e.state.GetRangeState().Phase != state.PhaseActive
		if holder != nil {
			for _, reference := range holder.References {
				byShard[reference.ReferencingShard] = append(byShard[reference.ReferencingShard], ids[index])
			}
		}
	})
	if err != nil {
		return err
	}
	if isSplitting {
		return errSegmentInUse
	}
	for _, shard := range slices.Sorted(maps.Keys(byShard)) {
		if _, err := e.term.Router.Call(context.Background(), shard, rpc.MethodRefreshLayouts, publicationTimeout, codec.AppendSlice(nil, byShard[shard])); err != nil {
			return fmt.Errorf("publish layouts to shard %d: %w", shard, err)
		}
	}
	return nil
}

// RefreshLayouts serves MethodRefreshLayouts. It fetches the layouts, so a delayed request is harmless.
func (r *Rebalancer) RefreshLayouts(ids SegmentIDs) error {
	var refresh sequencer.PendingCall
	if err := r.startRefresh(ids, refresh.Finish); err != nil {
		return err
	}
	if err := refresh.WaitForResult(r.term.Scheduler); err != nil {
		return err
	}
	return r.term.ReadConfirmed(func() error { return r.publishLayouts(ids) })
}

// startRefresh ignores the limit of its job, because the owner of the segments waits.
func (r *Rebalancer) startRefresh(ids SegmentIDs, finish func(error)) error {
	if err := r.state.GetSegments().Prefetch(ids); err != nil {
		return err
	}
	r.runner.lock()
	defer r.runner.unlock()
	var records []state.SegmentRecord
	for _, id := range ids {
		holder, err := r.state.FindSegment(id)
		if err != nil {
			return err
		}
		if holder == nil || holder.OwnerShard == 0 || !holder.IsReferenced() {
			continue
		}
		if !r.locks.isIdle(holder) {
			return errSegmentInUse
		}
		records = append(records, holder.SegmentRecord)
	}
	r.runner.start(task{kind: jobLayoutRefresh, segments: records, finish: finish, run: func() error {
		return r.repairer.refreshLayouts(records, func(state.SegmentRecord) error { return nil })
	}})
	return nil
}
