package state

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"

	"stripeseal/internal/storage/chunkstore"
)

var errClassRecord = errors.New("the class records disagree with the segment records")

// Verify compares all that the table maintains with a scan of the segment records. Tests call it.
func (v SegmentView) Verify() error {
	m := v.machine
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	t, stored := m.segments, map[chunkstore.SegmentID]*Segment{}
	if t.cacheCount == 0 || t.err != nil {
		return nil // The table is not loaded.
	}
	if _, err := t.store.scanSegments(SegmentRange{}, math.MaxInt, func(read *Segment) { stored[read.Layout.ID] = read }); err != nil {
		return err
	}
	return errors.Join(t.verifySummary(&t.summary, stored), t.verifyLoaded(stored), t.verifyDerivedRecords(stored), v.GetPlacements().verify(stored))
}

func (t *segmentTable) verifySummary(actual *segmentSummary, stored map[chunkstore.SegmentID]*Segment) error {
	expected := newSegmentSummary(actual.racks)
	for _, s := range stored {
		expected.replaceSegment(t.store.shard, countedSegment{}, s.counted)
	}
	if !reflect.DeepEqual(*actual, expected) {
		return fmt.Errorf("the segment summary is %+v, expected %+v", *actual, expected)
	}
	return nil
}

func (t *segmentTable) verifyLoaded(stored map[chunkstore.SegmentID]*Segment) error {
	for id, loaded := range t.loaded {
		if expected := cmp.Or(stored[id], &Segment{}); !reflect.DeepEqual(newCountedSegment(loaded), expected.counted) || loaded.storedDueAt != expected.storedDueAt {
			return fmt.Errorf("segment %v is loaded as %+v, but stored as %+v", id, loaded, expected)
		}
	}
	residentCount, candidateCount := 0, 0
	for id, s := range stored {
		class, resident, candidate := s.counted.getClass(), t.resident[id], t.candidates[id]
		switch {
		case class == classResident && resident != nil && resident == t.loaded[id]:
			residentCount++
		case class.isCandidate() && candidate != nil && candidate == t.loaded[id]:
			candidateCount++
		case class == classResident || class < t.candidateCutoff:
			return fmt.Errorf("segment %v of class %d is in no set; the cutoff is %d", id, class, t.candidateCutoff)
		}
	}
	if residentCount != len(t.resident) || candidateCount != len(t.candidates) {
		return fmt.Errorf("%d segments are resident and %d candidates, expected %d and %d", len(t.resident), len(t.candidates), residentCount, candidateCount)
	}
	return nil
}

func (t *segmentTable) verifyDerivedRecords(stored map[chunkstore.SegmentID]*Segment) error {
	summary := newSegmentSummary(nil)
	isStored, summaryErr := t.store.readSummary(&summary, &slideIsolation{})
	records, err := t.store.listClassRecords(classResident, classFull, math.MaxInt)
	if err := errors.Join(summaryErr, err); err != nil || !isStored && !t.isPaged && len(records) == 0 {
		return err
	}
	actual, expected := map[classRecord]bool{}, map[classRecord]bool{}
	for _, record := range records {
		actual[record] = true
	}
	for id, s := range stored {
		setUnlessZero(expected, classRecord{s.counted.getClass(), id}, s.counted.getClass() != classFull)
	}
	if !maps.Equal(actual, expected) {
		return fmt.Errorf("%w: %v, expected %v", errClassRecord, actual, expected)
	}
	return t.verifySummary(&summary, stored)
}

// verify accepts a nil index.
func (p *PlacementIndex) verify(stored map[chunkstore.SegmentID]*Segment) error {
	if p == nil {
		return nil
	}
	var unexplainedBitCount uint
	for _, bitmap := range p.byNode {
		unexplainedBitCount += bitmap.Count()
	}
	for _, bitmap := range p.byGeometry {
		unexplainedBitCount += bitmap.Count()
	}
	for id, s := range stored {
		if !s.IsData() {
			continue
		}
		number, isIndexed := p.numbers[id]
		isIndexed = isIndexed && p.ids[number] == id && p.foreign.Test(number) == s.counted.hasOwner && p.byGeometry[s.Layout.Geometry].Test(number)
		for _, chunk := range s.Layout.Chunks {
			isIndexed = isIndexed && p.byNode[chunk.Node] != nil && p.byNode[chunk.Node].Test(number)
		}
		if !isIndexed {
			return fmt.Errorf("the placement index lacks the layout %+v", s.Layout)
		}
		unexplainedBitCount -= uint(len(s.Layout.Chunks) + 1)
	}
	if unexplainedBitCount != 0 {
		return fmt.Errorf("the placement index has %d bits of no data segment", unexplainedBitCount)
	}
	return nil
}
