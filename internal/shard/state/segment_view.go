package state

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
)

// SegmentView is the part of a View for the segments. The methods that say so need the View's lock, and the others
// must be called without it. Some change what is in memory, and none the replicated state.
type SegmentView struct{ machine *Machine }

// GetSegments may be called with or without the lock.
func (v View) GetSegments() SegmentView { return SegmentView(v) }

// FindSegment returns nil if there is no such segment. It needs the lock, and may read the store: use
// SegmentView.Prefetch before many calls.
func (v View) FindSegment(id chunkstore.SegmentID) (*Segment, error) {
	found, err := v.machine.segments.find(id)
	if found == nil {
		return nil, err
	}
	return new(*found), nil
}

// FindLoaded is View.FindSegment without a read of the store, and returns false if it would need one. The result is
// not a copy, and is valid while the lock is held.
func (v SegmentView) FindLoaded(id chunkstore.SegmentID) (_ *Segment, isKnown bool) {
	if v.machine.segments.err != nil {
		return nil, false
	}
	return v.machine.segments.findLoaded(id)
}

// Prefetch reads segments into the cache.
func (v SegmentView) Prefetch(ids []chunkstore.SegmentID) error {
	m := v.machine
	var missing []chunkstore.SegmentID
	m.mutex.RLock()
	t, writeBackCount := m.segments, m.segments.writeBackCount
	for _, id := range ids {
		if _, isKnown := t.findLoaded(id); !isKnown {
			missing = append(missing, id)
		}
	}
	m.mutex.RUnlock()
	if len(missing) == 0 {
		return nil
	}
	slices.SortFunc(missing, CompareSegmentIDs)
	segments, err := t.store.readSegments(slices.Compact(missing)...)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// The eviction comes first, so that the caller finds all of ids, however many they are.
	isCurrent := t.writeBackCount == writeBackCount
	segments = slices.DeleteFunc(segments, func(read *Segment) bool { return !isCurrent || t.loaded[read.Layout.ID] != nil })
	t.evictExcess()
	for _, read := range segments {
		t.insert(read)
	}
	return err
}

// IsPaged reports that some segments may be only in the store. It needs the lock.
func (v SegmentView) IsPaged() bool { return v.machine.segments.isPaged }

// GetPageSize returns the number of segments that a caller should handle at a time. It needs no lock.
func (v SegmentView) GetPageSize() int { return v.machine.SegmentCacheCount }

// GetTotals needs the lock.
func (v SegmentView) GetTotals() SegmentTotals { return v.machine.segments.summary.totals }

// GetLastRepairIndex returns the last log index of the latest apply that has replaced chunks, or 0. It needs the lock.
func (v SegmentView) GetLastRepairIndex() uint64 { return v.machine.segments.lastRepairIndex }

// GetNodeChunks needs the lock.
func (v SegmentView) GetNodeChunks(node clustermap.NodeID) NodeChunks {
	return v.machine.segments.summary.nodes[node]
}

// VisitNodes yields the nodes that have chunks, in any order. It needs the lock.
func (v SegmentView) VisitNodes(yield func(clustermap.NodeID, NodeChunks) bool) {
	maps.All(v.machine.segments.summary.nodes)(yield)
}

// VisitResident yields all segments that are not data segments, and those whose attributed bytes are all dead, in any
// order. They are not copies, and are valid while the lock is held.
func (v SegmentView) VisitResident(yield func(*Segment) bool) {
	if v.machine.segments.err == nil {
		maps.Values(v.machine.segments.resident)(yield)
	}
}

// VisitCandidates is VisitResident for the segments with both live and dead tiles: all, or the deadest few hundred.
func (v SegmentView) VisitCandidates(yield func(*Segment) bool) {
	maps.Values(v.machine.segments.candidates)(yield)
}

// SelectSegments returns copies of the segments that match, oldest first.
func SelectSegments(segments iter.Seq[*Segment], matches func(candidate *Segment) bool) (selected []*Segment) {
	for candidate := range segments {
		if matches(candidate) {
			selected = append(selected, new(*candidate))
		}
	}
	slices.SortFunc(selected, CompareSegments)
	return selected
}

// CompareSegments is CompareSegmentIDs for segments.
func CompareSegments(a, b *Segment) int { return CompareSegmentIDs(a.Layout.ID, b.Layout.ID) }

// CompareSegmentIDs puts the oldest first.
func CompareSegmentIDs(a, b chunkstore.SegmentID) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.Shard, b.Shard))
}

// NeedsCandidates reports whether LoadCandidates is due. It needs the lock.
func (v SegmentView) NeedsCandidates() bool {
	t := v.machine.segments
	return len(t.candidates) <= t.getCandidateCount()/2 && int64(len(t.candidates)) < t.summary.totals.CandidateCount
}

// LoadCandidates makes VisitCandidates yield the deadest segments of a paged table.
func (v SegmentView) LoadCandidates() error {
	m, t := v.machine, v.getTable()
	count := t.getCandidateCount()
	records, err := t.store.listClassRecords(classResident+1, lastCandidateClass, count)
	if err = cmp.Or(err, v.Prefetch(listClassRecordIDs(records))); err != nil {
		return err
	}
	// The class records are current only between two applies.
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	if records, err = t.store.listClassRecords(classResident+1, lastCandidateClass, count+1); err != nil || !t.isPaged {
		return err
	}
	cutoff := classShared
	if len(records) > count {
		records, cutoff = records[:count], records[count].class
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	deadest := make([]*Segment, len(records))
	for index, record := range records {
		if deadest[index], err = t.load(record.id); deadest[index] == nil {
			return cmp.Or(err, errClassRecord)
		}
	}
	t.setCandidates(deadest, cutoff)
	return nil
}

func (v SegmentView) getTable() *segmentTable {
	v.machine.mutex.RLock()
	defer v.machine.mutex.RUnlock()
	return v.machine.segments
}

// ListForeignRanges returns the ranges of the segments that other shards have sealed. It needs no lock.
func (v SegmentView) ListForeignRanges() []SegmentRange {
	prefix := string(wire.AppendUvarint(nil, v.machine.id))
	return []SegmentRange{{End: prefix}, {Start: tile.GetPrefixEnd(prefix)}}
}

// ReadPage returns the first GetPageSize segments of selected, and the rest of that range, or nil. It omits those that
// a running apply adds.
func (v SegmentView) ReadPage(selected SegmentRange) (page []*Segment, rest *SegmentRange, err error) {
	t := v.getTable()
	if rest, err = t.store.scanSegments(selected, v.GetPageSize(), func(read *Segment) { page = append(page, read) }); err != nil {
		return nil, nil, err
	}
	return v.mergeLoaded(page), rest, nil
}

// mergeLoaded replaces segments from the store by copies of their loaded versions.
func (v SegmentView) mergeLoaded(page []*Segment) []*Segment {
	v.machine.mutex.RLock()
	defer v.machine.mutex.RUnlock()
	for _, read := range page {
		if loaded := v.machine.segments.loaded[read.Layout.ID]; loaded != nil {
			*read = *loaded
		} else {
			v.machine.segments.setVolatileFields(read)
		}
	}
	return slices.DeleteFunc(page, func(read *Segment) bool { return read.isRemoved })
}

// VisitPages calls visit for the results of ReadPage, until all segments are read or it returns an error. Its cost is
// in proportion to the stored data.
func (v SegmentView) VisitPages(visit func(page []*Segment) error) (err error) {
	for rest := (&SegmentRange{}); rest != nil && err == nil; {
		var page []*Segment
		if page, rest, err = v.ReadPage(*rest); err == nil {
			err = visit(page)
		}
	}
	return err
}

// SelectAll is SelectSegments for the results of VisitPages.
func (v SegmentView) SelectAll(matches func(candidate *Segment) bool) (selected []*Segment, err error) {
	err = v.VisitPages(func(page []*Segment) error {
		selected = append(selected, SelectSegments(slices.Values(page), matches)...)
		return nil
	})
	slices.SortFunc(selected, CompareSegments)
	return selected, err
}

// SelectPartlyLive is SelectAll for the segments that are shared or have a dead tile. A paged table reads no others.
func (v SegmentView) SelectPartlyLive(matches func(candidate *Segment) bool) (selected []*Segment, err error) {
	isSelected := func(s *Segment) bool { return (s.LiveBytes < s.Layout.TileBytes || s.IsShared()) && matches(s) }
	// The mutex ensures that the batch which has made the table paged is committed.
	v.machine.applyMutex.Lock()
	t, isPaged := v.machine.segments, v.machine.segments.isPaged
	v.machine.applyMutex.Unlock()
	if !isPaged {
		return v.SelectAll(isSelected)
	}
	records, err := t.store.listClassRecords(classResident, classShared, math.MaxInt)
	if err != nil {
		return nil, err
	}
	for ids := range slices.Chunk(listClassRecordIDs(records), v.GetPageSize()) {
		page, err := t.store.readSegments(ids...)
		if err != nil {
			return nil, err
		}
		selected = append(selected, SelectSegments(slices.Values(v.mergeLoaded(page)), isSelected)...)
	}
	slices.SortFunc(selected, CompareSegments)
	return selected, nil
}

// VisitShapes yields the shapes of all data segments under GetRacks, in any order. It needs the lock.
func (v SegmentView) VisitShapes(yield func(StripeShape) bool) {
	maps.Keys(v.machine.segments.summary.shapeCounts)(yield)
}

// GetRacks needs the lock.
func (v SegmentView) GetRacks() Racks { return v.machine.segments.summary.racks }

// GetRackMargin returns the fewest parity chunks that a data segment has left after the loss of one of racks, or
// math.MaxInt8 without any. It returns false if it needs LoadPlacements. It needs the lock.
func (v SegmentView) GetRackMargin(racks Racks) (margin int, isKnown bool) {
	margin = math.MaxInt8
	shapeCounts := v.machine.segments.countShapes(racks)
	for shape := range shapeCounts {
		margin = min(margin, shape.ParityCount-shape.LargestRackCount)
	}
	return margin, shapeCounts != nil
}

// SetRacks makes the table count its shapes under racks, unless that needs LoadPlacements.
func (v SegmentView) SetRacks(racks Racks) {
	m := v.machine
	m.mutex.RLock()
	isCurrent := slices.Equal(m.segments.summary.racks, racks)
	m.mutex.RUnlock()
	if isCurrent {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if t, shapeCounts := m.segments, m.segments.countShapes(racks); shapeCounts != nil {
		t.summary.racks, t.summary.shapeCounts, t.areRacksChanged = racks, shapeCounts, true
	}
}

// GetPlacements returns nil before LoadPlacements. The result is valid while the lock is held.
func (v SegmentView) GetPlacements() *PlacementIndex {
	if placements := v.machine.segments.placements; placements != nil && !placements.isLoading {
		return placements
	}
	return nil
}

// LoadPlacements builds the PlacementIndex, for which a paged table reads all segments. It returns at once if another
// call has started to.
func (v SegmentView) LoadPlacements() error {
	m, placeholder := v.machine, &PlacementIndex{isLoading: true}
	m.applyMutex.Lock()
	m.mutex.Lock()
	t := m.segments
	if t.placements == nil && !t.isPaged {
		t.placements = t.indexLoadedSegments()
	}
	t.placements = cmp.Or(t.placements, placeholder)
	isLoader := t.placements == placeholder
	m.mutex.Unlock()
	m.applyMutex.Unlock()
	if !isLoader {
		return nil
	}
	built := newPlacementIndex()
	_, err := t.store.scanSegments(SegmentRange{}, math.MaxInt, func(read *Segment) { built.addSegment(read.counted) })
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// The scan may have seen any of these changes.
	for _, change := range placeholder.pendingChanges {
		built.removeSegment(change[0])
		built.removeSegment(change[1])
	}
	for _, change := range placeholder.pendingChanges {
		built.replaceSegment(change[0], change[1])
	}
	if err != nil {
		built = nil
	}
	if t.placements == placeholder {
		t.placements = built
	}
	return err
}

// ReleasePlacements frees the PlacementIndex.
func (v SegmentView) ReleasePlacements() {
	v.machine.mutex.Lock()
	defer v.machine.mutex.Unlock()
	v.machine.segments.placements = nil
}
