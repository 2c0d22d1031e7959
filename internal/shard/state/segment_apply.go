package state

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
)

// This file is the access of operations to the segment table. After a failed read they continue on invalid data, and
// Apply then returns segmentTable.err without a commit.

// prefetchSegments loads the segments of records, so that the apply need not read them with the mutex held.
func (m *Machine) prefetchSegments(records []tileindex.Record) error {
	if !m.segments.isPaged {
		return nil
	}
	var ids []chunkstore.SegmentID
	for index := range records {
		location := &records[index].Entry.Location
		if records[index].Exists && location.IsSealed() && (len(ids) == 0 || ids[len(ids)-1] != location.Segment) {
			ids = append(ids, location.Segment)
		}
	}
	return m.GetView().GetSegments().Prefetch(ids)
}

// findSegment returns nil if there is no such segment. A change to the result needs markChanged or segmentTable.pin.
func (c *applyContext) findSegment(id chunkstore.SegmentID) *Segment {
	found, err := c.segments.load(id)
	c.segments.err = err
	return found
}

// getSegment returns a segment that an index entry or another shard refers to.
func (c *applyContext) getSegment(id chunkstore.SegmentID) *Segment {
	found := c.findSegment(id)
	if c.segments.err != nil {
		return &Segment{SegmentRecord: SegmentRecord{Layout: &segment.Layout{ID: id}}}
	}
	if found == nil {
		c.failInvariant("segment %v is referenced, but removed", id)
	}
	return found
}

// markChanged is called for each segment whose usage record changes.
func (c *applyContext) markChanged(holder *Segment) {
	if !holder.isChanged {
		holder.isChanged = true
		c.changedSegments = append(c.changedSegments, holder)
		c.segments.pin(holder)
	}
}

// setSegmentRecord replaces the layout and the keys of holder.
func (c *applyContext) setSegmentRecord(holder *Segment, record SegmentRecord) {
	holder.SegmentRecord = record
	c.segments.pin(holder)
	c.buffer = record.Append(append(c.buffer[:0], codec.RecordVersion1))
	c.batch.Set(c.getSegmentKey(codec.SegmentRecordKind, record.Layout.ID), c.buffer)
}

// insertSegment adds a segment without live tiles. It replaces any other of the same ID.
func (c *applyContext) insertSegment(record SegmentRecord) *Segment {
	added := newSealedSegment(record, c.now)
	if replaced := c.findSegment(record.Layout.ID); replaced != nil {
		c.segments.isolation.removeSegment(replaced.SegmentRecord)
	}
	if replaced := c.segments.loaded[record.Layout.ID]; replaced != nil {
		added.tableState, added.isRemoved = replaced.tableState, false
		*replaced, added = *added, replaced
		c.markChanged(added)
	}
	c.segments.loaded[record.Layout.ID] = added
	c.segments.isolation.addSegment(record)
	c.setSegmentRecord(added, record)
	return added
}

func (c *applyContext) removeSegment(removed *Segment) {
	removed.isRemoved = true
	c.segments.pin(removed)
	c.segments.isolation.removeSegment(removed.SegmentRecord)
	c.batch.Delete(c.getSegmentKey(codec.SegmentRecordKind, removed.Layout.ID))
	c.batch.Delete(c.getSegmentKey(codec.SegmentUsageRecordKind, removed.Layout.ID))
	if removed.Layout.TrailerBytes > 0 {
		c.batch.Delete(c.getSegmentKey(codec.StaleTrailerRecordKind, removed.Layout.ID))
	}
}

// loadAllSegments returns all segments, oldest first.
func (t *segmentTable) loadAllSegments() []*Segment {
	if t.isPaged {
		_, err := t.store.scanSegments(SegmentRange{}, math.MaxInt, func(read *Segment) {
			if t.loaded[read.Layout.ID] == nil {
				t.insert(read)
			}
		})
		t.err = cmp.Or(t.err, err)
	}
	return slices.DeleteFunc(slices.SortedFunc(maps.Values(t.loaded), CompareSegments), func(s *Segment) bool { return s.isRemoved })
}

// listCheckpointParts returns the parts of all checkpoints, oldest first, also those of the running apply.
func (t *segmentTable) listCheckpointParts() []*Segment {
	parts := slices.DeleteFunc(slices.AppendSeq(slices.Clone(t.pinned), maps.Values(t.resident)), func(s *Segment) bool {
		return s.isRemoved || !s.Layout.ID.IsCheckpointPart()
	})
	slices.SortFunc(parts, CompareSegments)
	return slices.Compact(parts)
}
