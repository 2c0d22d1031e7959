package jobs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/transport/rpc"
)

// This file is a leader's work on the segments that another shard owns after a split. The shard that
// sealed a segment repairs and frees it; a referencing shard follows its layout and releases its reference.

const (
	// layoutRefreshInterval is how often a referencing shard asks about segments with an unhealthy chunk.
	layoutRefreshInterval = 2 * time.Second
	layoutRefreshCount    = 1024
)

// releaseReferences gives up referenced segments that have no live tile.
func (r *Reclaimer) releaseReferences(ownerShard clustermap.ShardID, records []state.SegmentRecord) error {
	step, removal := &state.SplitOperation{Step: state.StepReleaseReferences}, &state.RemoveSegmentsOperation{}
	for _, record := range records {
		step.References = append(step.References, state.SegmentReference{Segment: record.Layout.ID, ReferencingShard: r.term.ID})
		removal.IDs = append(removal.IDs, record.Layout.ID)
		r.term.Stripes.Evict(record.Layout)
	}
	if _, err := callSplitStep(r.term, ownerShard, step); err != nil {
		return err
	}
	return r.term.Sequencer.Commit(removal)
}

// scheduleLayoutRefresh updates the layouts of damaged referenced segments. The caller holds the runner's lock.
func (r *repairer) scheduleLayoutRefresh(damaged []*state.Segment) {
	if len(damaged) == 0 || !r.runner.canStart(jobLayoutRefresh) {
		return
	}
	records := listRecords(damaged)
	r.runner.start(task{
		kind:     jobLayoutRefresh,
		segments: records,
		run:      func() error { return r.refreshLayouts(records, r.narrowIfTooWide) },
		finish:   func(error) { r.runner.postpone(jobLayoutRefresh, layoutRefreshInterval) },
	})
}

func (r *repairer) narrowIfTooWide(record state.SegmentRecord) error {
	if !r.isWiderThanCluster(record.Layout) {
		return nil
	}
	return r.narrowSegment(record, device.CauseRepair)
}

// refreshLayouts commits the layouts that have changed, and calls onUnchanged for the others.
func (r *repairer) refreshLayouts(records []state.SegmentRecord, onUnchanged func(state.SegmentRecord) error) error {
	byOwner := map[clustermap.ShardID][]state.SegmentRecord{}
	for _, record := range records {
		byOwner[record.Layout.ID.Shard] = append(byOwner[record.Layout.ID.Shard], record)
	}
	var err error
	for _, owner := range slices.Sorted(maps.Keys(byOwner)) {
		err = errors.Join(err, r.refreshFromOwner(owner, byOwner[owner], onUnchanged))
	}
	return err
}

func (r *repairer) refreshFromOwner(owner clustermap.ShardID, records []state.SegmentRecord, onUnchanged func(state.SegmentRecord) error) error {
	ids := make([]chunkstore.SegmentID, len(records))
	for index, record := range records {
		ids[index] = record.Layout.ID
	}
	reader, err := r.term.Router.Call(context.Background(), owner, rpc.MethodGetLayouts, splitCallTimeout, codec.AppendSlice(nil, ids))
	if err != nil {
		return fmt.Errorf("get layouts from shard %d: %w", owner, err)
	}
	layouts := codec.ReadSlice(reader, segment.ReadLayout)
	if reader.Err() != nil || len(layouts) != len(records) {
		return fmt.Errorf("layouts from shard %d: %w", owner, wire.ErrMalformed)
	}
	// Reads may depend on a later layout, so one failure does not end the loop.
	failures := make([]error, len(layouts))
	for index, layout := range layouts {
		if !slices.Equal(layout.Chunks, records[index].Layout.Chunks) {
			failures[index] = r.term.CommitWithRetry(&state.ReplaceChunksOperation{Layout: layout}, nil)
		} else {
			failures[index] = onUnchanged(records[index])
		}
	}
	return cmp.Or(failures...)
}

// scheduleReferenceGrowth passes on the share of each referenced segment in which this shard has no live tile.
// It always goes to the first referencing shard, which may have it from an earlier attempt. The caller holds
// the runner's lock.
func (r *Reclaimer) scheduleReferenceGrowth(clusterMap *clustermap.Map) {
	if r.state.GetRangeState().Phase != state.PhaseActive || !r.runner.canStart(jobReferenceGrowth) {
		return
	}
	emptied := state.SelectSegments(r.state.GetSegments().VisitResident, func(candidate *state.Segment) bool {
		return len(candidate.References) > 0 && candidate.LiveBytes == 0 && candidate.AttributedBytes > 0 && !r.locks.isFilling(candidate) &&
			r.retention.mayFreeUnreferencedChunks(candidate.Layout.ID, clusterMap)
	})
	if len(emptied) == 0 {
		return
	}
	// One job serves one referencing shard. The random choice keeps an unreachable one from blocking the others.
	referencingShard := emptied[r.term.Scheduler.Random()%uint64(len(emptied))].References[0].ReferencingShard
	growth := &state.GrowReferencesOperation{}
	for _, holder := range emptied {
		if grown := holder.References[0]; grown.ReferencingShard == referencingShard && len(growth.References) < freeBatchCount {
			grown.Bytes += holder.AttributedBytes
			growth.References = append(growth.References, grown)
		}
	}
	r.runner.start(task{kind: jobReferenceGrowth, run: func() error {
		if err := sendAttribution(r.term, referencingShard, growth); err != nil {
			return err
		}
		return r.term.Sequencer.Commit(growth)
	}})
}

// sendAttribution commits a change of budget or attribution in another shard.
func sendAttribution(term *leadership.Term, shard clustermap.ShardID, shared state.Operation) error {
	if _, err := term.Router.Call(context.Background(), shard, rpc.MethodAttribution, splitCallTimeout, shared.Append(nil)); err != nil {
		return fmt.Errorf("send a share to shard %d: %w", shard, err)
	}
	return nil
}
