package shard

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/device"
	"stripeseal/internal/protocol"
	"stripeseal/internal/segment"
	"stripeseal/internal/wire"
)

// This file is a leader's work on the segments that it has borrowed in a split. The shard that
// sealed a segment repairs and frees it; a borrower follows its layout and returns the loan.

const (
	// layoutRefreshInterval is how often a borrower asks about segments with an unhealthy chunk.
	layoutRefreshInterval = 2 * time.Second
	layoutRefreshCount    = 1024
)

// returnLoans gives up borrowed segments that have no live tile.
func (l *leader) returnLoans(lender clustermap.ShardID, records []segmentRecord) error {
	step, removal := &splitOperation{step: stepReturnLoans}, &removeSegmentsOperation{}
	for _, record := range records {
		step.loans = append(step.loans, loan{segment: record.layout.ID, borrower: l.id})
		removal.ids = append(removal.ids, record.layout.ID)
		l.service.Stripes.Evict(record.layout)
	}
	if _, err := l.callSplitStep(lender, step); err != nil {
		return err
	}
	return l.proposer.commit(removal)
}

// scheduleLayoutRefresh updates the layouts of damaged borrowed segments. The caller holds the mutex.
func (l *leader) scheduleLayoutRefresh(damaged []*sealedSegment) {
	class := &l.repairing.refreshes
	if len(damaged) == 0 || !l.canStart(class, 1) {
		return
	}
	// A random start keeps segments that stay damaged from excluding the others.
	start := int(l.service.Scheduler.Random() % uint64(max(len(damaged)-layoutRefreshCount, 0)+1))
	records := l.reserveSegments(damaged[start:min(start+layoutRefreshCount, len(damaged))])
	l.startJob(class, "layout refresh", func() error { return l.refreshLayouts(records) }, func() {
		l.releaseSegments(records)
		class.retryAt = l.now() + layoutRefreshInterval
	})
}

func (l *leader) refreshLayouts(records []segmentRecord) error {
	byOwner := map[clustermap.ShardID][]segmentRecord{}
	for _, record := range records {
		byOwner[record.layout.ID.Shard] = append(byOwner[record.layout.ID.Shard], record)
	}
	var err error
	for _, owner := range slices.Sorted(maps.Keys(byOwner)) {
		err = errors.Join(err, l.refreshFromOwner(owner, byOwner[owner]))
	}
	return err
}

func (l *leader) refreshFromOwner(owner clustermap.ShardID, records []segmentRecord) error {
	ids := make([]chunkstore.SegmentID, len(records))
	for index, record := range records {
		ids[index] = record.layout.ID
	}
	reader, err := l.service.Router.Call(background, owner, methodGetLayouts, splitCallTimeout, appendSlice(nil, ids))
	if err != nil {
		return fmt.Errorf("get layouts from shard %d: %w", owner, err)
	}
	layouts := readSlice(reader, segment.ReadLayout)
	if reader.Err() != nil || len(layouts) != len(records) {
		return fmt.Errorf("layouts from shard %d: %w", owner, wire.ErrMalformed)
	}
	// Reads may depend on a later layout, so one failure does not end the loop.
	failures := make([]error, len(layouts))
	for index, layout := range layouts {
		if !slices.Equal(layout.Chunks, records[index].layout.Chunks) {
			failures[index] = l.commitWithRetry(&replaceChunksOperation{layout: layout}, nil)
		} else if l.isWiderThanCluster(layout) {
			failures[index] = l.narrowSegment(records[index], device.CauseRepair)
		}
	}
	return cmp.Or(failures...)
}

// layoutQuery is the request of methodGetLayouts.
type layoutQuery []chunkstore.SegmentID

// Decode reads the IDs.
func (q *layoutQuery) Decode(reader *wire.Reader) { *q = readSlice(reader, chunkstore.ReadSegmentID) }

// layoutList is the response of methodGetLayouts.
type layoutList []*segment.Layout

// Encode returns the response's slices.
func (l layoutList) Encode() [][]byte { return [][]byte{appendSlice(nil, l)} }

// getLayouts serves methodGetLayouts.
func (l *leader) getLayouts(_ caller, query *layoutQuery) (encodable, error) {
	layouts := make(layoutList, len(*query))
	return layouts, l.readConfirmed(func() error {
		l.mutex.RLock()
		defer l.mutex.RUnlock()
		for index, id := range *query {
			holder := l.segments[id]
			if holder == nil {
				return protocol.NewError(protocol.StatusInvalid, "shard %d has no segment %v", l.id, id)
			}
			layouts[index] = holder.layout
		}
		return nil
	})
}
