package state

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/storage/segment"
)

// DefaultSegmentCacheCount is the default of Machine.SegmentCacheCount.
const DefaultSegmentCacheCount = 1024

// segmentTable has the segments of one replica. A small table has all of them in memory. One that outgrows cacheCount
// at feature level 3 becomes paged: it stores its summary and the class of each segment, and reads most segments from
// the store when they are needed. The Machine's mutex guards it. See journal/decisions/segment-table.md.
type segmentTable struct {
	store      segmentStore
	cacheCount int
	loadedAt   time.Duration
	isPaged    bool
	// err is that of a failed read during an apply, after which the table is invalid.
	err error

	summary         segmentSummary
	areRacksChanged bool
	isolation       slideIsolation

	// loaded has all segments that are in memory. The store has the current records of all others.
	loaded map[chunkstore.SegmentID]*Segment
	// resident has all segments of classResident. candidates has all of the classes below candidateCutoff, and some of it.
	resident, candidates map[chunkstore.SegmentID]*Segment
	candidateCutoff      segmentClass
	// pinned is the segments that the latest apply has changed. They stay loaded, because its batch may not be committed.
	pinned []*Segment
	// evictionQueue has the other loaded segments of a paged table, oldest first.
	evictionQueue []*Segment
	// writeBackCount counts the changed segments that have left loaded. Each may outdate a read of the store.
	writeBackCount uint64
	// maxVacatedIndex is at least the VacatedIndex of each segment that is not loaded.
	maxVacatedIndex uint64
	lastRepairIndex uint64

	// placements is nil unless the leader has asked for it.
	placements *PlacementIndex
}

// loadSegmentTable reads the summary and the resident segments of a paged table, and all segments of any other.
func loadSegmentTable(store segmentStore, cacheCount int, now time.Duration) (_ *segmentTable, err error) {
	t := newSegmentTable(store, cacheCount, now)
	if t.isPaged, err = store.readSummary(&t.summary, &t.isolation); err != nil {
		return t, err
	}
	if !t.isPaged {
		t.candidateCutoff = classShared
		_, err := store.scanSegments(SegmentRange{}, math.MaxInt, func(read *Segment) {
			t.summary.replaceSegment(store.shard, countedSegment{}, read.counted)
			t.isolation.addSegment(read.SegmentRecord)
			t.insert(read)
		})
		return t, err
	}
	records, err := store.listClassRecords(classResident, classResident, math.MaxInt)
	if err != nil {
		return t, err
	}
	resident, err := store.readSegments(listClassRecordIDs(records)...)
	if err == nil && len(resident) != len(records) {
		return t, fmt.Errorf("only %d of %d resident segments have a record", len(resident), len(records))
	}
	for _, read := range resident {
		t.insert(read)
	}
	return t, err
}

func newSegmentTable(store segmentStore, cacheCount int, now time.Duration) *segmentTable {
	return &segmentTable{
		store: store, cacheCount: cacheCount, loadedAt: now, summary: newSegmentSummary(nil), loaded: map[chunkstore.SegmentID]*Segment{},
		resident: map[chunkstore.SegmentID]*Segment{}, candidates: map[chunkstore.SegmentID]*Segment{},
	}
}

// setVolatileFields gives a segment from the store the safe values of the fields that are not stored.
func (t *segmentTable) setVolatileFields(read *Segment) {
	read.AddedAt, read.LastDeleteAt = t.loadedAt, t.loadedAt
	// A redacted segment has been freed already.
	if !checkpoint.IsPart(read.Layout.ID) && read.FirstKey != redactedKey {
		read.VacatedIndex = t.maxVacatedIndex
	}
}

// setMaxVacatedIndex follows loadSegmentTable.
func (t *segmentTable) setMaxVacatedIndex(index uint64) {
	t.maxVacatedIndex = index
	for _, read := range t.loaded {
		t.setVolatileFields(read)
	}
}

// insert adds a segment from the store that is current, and not loaded.
func (t *segmentTable) insert(read *Segment) {
	t.setVolatileFields(read)
	t.loaded[read.Layout.ID] = read
	t.updateSets(read)
	t.enqueue(read)
}

// updateSets makes resident and candidates agree with the class of a loaded segment.
func (t *segmentTable) updateSets(s *Segment) {
	id, class := s.Layout.ID, s.counted.getClass()
	if class == classResident {
		t.resident[id] = s
	} else {
		delete(t.resident, id)
	}
	if !class.isCandidate() || class > t.candidateCutoff {
		delete(t.candidates, id)
	} else if class < t.candidateCutoff {
		t.candidates[id] = s
	}
}

func (t *segmentTable) isEvictable(s *Segment) bool {
	return t.isPaged && !s.isPinned && !s.isRemoved && t.resident[s.Layout.ID] == nil && t.candidates[s.Layout.ID] == nil
}

func (t *segmentTable) enqueue(s *Segment) {
	if !s.isQueued && t.isEvictable(s) {
		s.isQueued, t.evictionQueue = true, append(t.evictionQueue, s)
	}
}

// evictExcess must not run while an apply changes the table, because that holds segments which it has not pinned yet.
func (t *segmentTable) evictExcess() {
	for len(t.evictionQueue) > t.cacheCount {
		oldest := t.evictionQueue[0]
		t.evictionQueue[0], t.evictionQueue, oldest.isQueued = nil, t.evictionQueue[1:], false
		if t.isEvictable(oldest) {
			t.maxVacatedIndex = max(t.maxVacatedIndex, oldest.VacatedIndex)
			t.unload(oldest)
		}
	}
}

func (t *segmentTable) unload(s *Segment) {
	delete(t.loaded, s.Layout.ID)
	if s.wasPinned {
		t.writeBackCount++
	}
}

// findLoaded returns false if only the store knows whether the segment exists.
func (t *segmentTable) findLoaded(id chunkstore.SegmentID) (_ *Segment, isKnown bool) {
	found := t.loaded[id]
	if found != nil && found.isRemoved {
		return nil, true
	}
	return found, found != nil || !t.isPaged || id.Term == 0
}

// find returns nil if the segment does not exist. It changes nothing.
func (t *segmentTable) find(id chunkstore.SegmentID) (*Segment, error) {
	if t.err != nil {
		return nil, t.err
	}
	if found, isKnown := t.findLoaded(id); isKnown {
		return found, nil
	}
	read, err := t.store.readSegments(id)
	if len(read) == 0 {
		return nil, err
	}
	t.setVolatileFields(read[0])
	return read[0], nil
}

// load is find for the holder of the write lock. The result is loaded.
func (t *segmentTable) load(id chunkstore.SegmentID) (*Segment, error) {
	found, err := t.find(id)
	if found != nil && t.loaded[id] == nil {
		t.insert(found)
	}
	return found, err
}

// pin is called for each loaded segment that an apply changes.
func (t *segmentTable) pin(s *Segment) {
	if !s.isPinned {
		s.isPinned, s.wasPinned, t.pinned = true, true, append(t.pinned, s)
	}
}

// unpinAll starts an apply. The batch of the previous one is committed.
func (t *segmentTable) unpinAll() {
	for _, s := range t.pinned {
		if s.isPinned = false; s.isRemoved {
			t.unload(s)
		}
		t.enqueue(s)
	}
	t.pinned = slices.Delete(t.pinned, 0, len(t.pinned))
	t.evictExcess()
}

// LayoutChange is a segment that an apply has added, repaired or removed. One of the layouts may be nil.
type LayoutChange struct{ Before, After *segment.Layout }

// HasSameChunk reports whether both layouts have the same chunk at position.
func (c LayoutChange) HasSameChunk(position int) bool {
	return c.Before != nil && c.After != nil && position < min(len(c.Before.Chunks), len(c.After.Chunks)) &&
		c.Before.Chunks[position] == c.After.Chunks[position]
}

// countChanges ends an apply whose last entry is logIndex. It updates all that is derived from the pinned segments.
func (t *segmentTable) countChanges(batch kv.Batch, logIndex uint64, hasLevel3 bool) (changes []LayoutChange) {
	changedNodes, isChanged := map[clustermap.NodeID]struct{}{}, t.areRacksChanged
	for _, s := range t.pinned {
		before, after := s.counted, newCountedSegment(s)
		if before == after {
			continue
		}
		s.counted, isChanged = after, true
		t.summary.replaceSegment(t.store.shard, before, after)
		t.updateSets(s)
		if t.isPaged {
			t.store.replaceClassRecord(batch, s.Layout.ID, before.getClass(), after.getClass())
		}
		if hasSamePlacement(before, after) {
			continue
		}
		t.placements.replaceSegment(before, after)
		for _, chunk := range slices.Concat(cmp.Or(before.layout, s.Layout).Chunks, s.Layout.Chunks) {
			changedNodes[chunk.Node] = struct{}{}
		}
		if before.layout != after.layout {
			changes = append(changes, LayoutChange{before.layout, after.layout})
			if before.layout != nil && after.layout != nil && s.IsReferenced() {
				t.lastRepairIndex = logIndex
			}
		}
	}
	if !t.isPaged && hasLevel3 && t.summary.totals.Count > int64(t.cacheCount) {
		t.startPaging(batch, changedNodes)
		isChanged = true
	}
	if t.isPaged && isChanged {
		t.store.writeSummary(batch, &t.summary, changedNodes, t.areRacksChanged)
		t.areRacksChanged = false
		t.trimCandidates()
	}
	return changes
}

// startPaging stores the class of every segment, and adds all nodes to changedNodes.
func (t *segmentTable) startPaging(batch kv.Batch, changedNodes map[clustermap.NodeID]struct{}) {
	t.isPaged, t.areRacksChanged, t.isolation.isChanged = true, true, true
	for _, s := range slices.SortedFunc(maps.Values(t.loaded), CompareSegments) {
		t.store.replaceClassRecord(batch, s.Layout.ID, classFull, s.counted.getClass())
		t.enqueue(s)
	}
	for node := range t.summary.nodes {
		changedNodes[node] = struct{}{}
	}
}

// getCandidateCount returns the number of candidates that a paged table aims for. It has from half to twice as many.
func (t *segmentTable) getCandidateCount() int { return max(t.cacheCount/2, 2) }

func (t *segmentTable) trimCandidates() {
	if count := t.getCandidateCount(); len(t.candidates) > 2*count {
		sorted := slices.SortedFunc(maps.Values(t.candidates), func(a, b *Segment) int {
			return cmp.Or(cmp.Compare(a.counted.getClass(), b.counted.getClass()), CompareSegments(a, b))
		})
		t.setCandidates(sorted[:count], sorted[count].counted.getClass())
	}
}

// setCandidates takes loaded segments that include all of the candidate classes below cutoff.
func (t *segmentTable) setCandidates(deadest []*Segment, cutoff segmentClass) {
	previous := slices.SortedFunc(maps.Values(t.candidates), CompareSegments)
	t.candidates, t.candidateCutoff = make(map[chunkstore.SegmentID]*Segment, len(deadest)), cutoff
	for _, s := range deadest {
		t.candidates[s.Layout.ID] = s
	}
	for _, s := range previous {
		t.enqueue(s)
	}
}
