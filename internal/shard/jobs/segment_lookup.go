package jobs

import (
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
)

// VisitSegments calls visit, with the runner's lock shared, for each of ids. holder is nil if there is no such
// segment. The caller does not hold the lock, so that the store is read without it.
func (e *environment) VisitSegments(ids []chunkstore.SegmentID, visit func(index int, holder *state.Segment)) error {
	segments := e.state.GetSegments()
	for start := 0; start < len(ids); start += segments.GetPageSize() {
		page := ids[start:min(start+segments.GetPageSize(), len(ids))]
		err := segments.Prefetch(page)
		e.runner.lockShared()
		for index := 0; index < len(page) && err == nil; index++ {
			var holder *state.Segment
			if holder, err = e.state.FindSegment(page[index]); err == nil {
				visit(start+index, holder)
			}
		}
		e.runner.unlockShared()
		if err != nil {
			return err
		}
	}
	// After the term, a snapshot may have deleted the records.
	if e.term.IsStopped() {
		return replication.ErrNotLeader
	}
	return nil
}

// isOnlyStored reports whether state.View.FindSegment would read the store. The caller holds the runner's lock.
func (e *environment) isOnlyStored(id chunkstore.SegmentID) bool {
	_, isKnown := e.state.GetSegments().FindLoaded(id)
	return !isKnown
}
