package jobs

import (
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
)

// segmentLocks keeps jobs from using or freeing the segments of other jobs. The runner's lock guards it.
type segmentLocks struct {
	// locked is the segments that a task is compacting, repairing, purging or freeing, with their layouts at its start.
	locked map[chunkstore.SegmentID]*segment.Layout
	// openWrites is the stripe writes whose chunks may still become referenced, with the cluster map of their start.
	openWrites        map[chunkstore.WriteID]*clustermap.Map
	lastWriteSequence uint64
}

func newSegmentLocks() *segmentLocks {
	return &segmentLocks{
		locked:     map[chunkstore.SegmentID]*segment.Layout{},
		openWrites: map[chunkstore.WriteID]*clustermap.Map{},
	}
}

// isIdle reports that no task uses the segment, so that its live bytes can only fall.
func (s *segmentLocks) isIdle(candidate *state.Segment) bool {
	_, isLocked := s.locked[candidate.Layout.ID]
	return !isLocked && !s.isFilling(candidate)
}

// isFilling reports that tiles are still being relocated into the segment.
func (s *segmentLocks) isFilling(candidate *state.Segment) bool {
	return s.isOpen(candidate.Layout.ID.WriteID) && candidate.OwnerShard == 0
}

func (s *segmentLocks) isOpen(write chunkstore.WriteID) bool {
	_, isOpen := s.openWrites[write]
	return isOpen
}

func (s *segmentLocks) lockSegments(records []state.SegmentRecord) {
	for _, record := range records {
		s.locked[record.Layout.ID] = record.Layout
	}
}

func (s *segmentLocks) unlockSegments(records []state.SegmentRecord) {
	for _, record := range records {
		delete(s.locked, record.Layout.ID)
	}
}

func listRecords(segments []*state.Segment) []state.SegmentRecord {
	records := make([]state.SegmentRecord, len(segments))
	for index, listed := range segments {
		records[index] = listed.SegmentRecord
	}
	return records
}
