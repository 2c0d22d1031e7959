package replication

import (
	"fmt"

	"stripeseal/internal/cluster/clustermap"
)

var (
	errIndexStalled     = fmt.Errorf("%w: the leader's index takes no writes, because its SSD is full or too slow", ErrOverloaded)
	errApplyBacklog     = fmt.Errorf("%w: the leader has too many unapplied entries", ErrOverloaded)
	errLogFull          = fmt.Errorf("%w: the leader's log waits for a flush of the index", ErrOverloaded)
	errLeaderJournal    = fmt.Errorf("%w: the leader's journal has no space", ErrStagingFull)
	errFollowerJournals = fmt.Errorf("%w: fewer than %d followers have space in their journals", ErrStagingFull, toleratedFailureCount)
)

// findRefusal returns the lasting reason for which admitProposal refuses even the smallest payload, or nil.
func (r *replica) findRefusal() error {
	table, liveCount, fullCount := r.table.Load(), 0, 0
	for _, f := range r.leader.followers {
		if f.isLearner() || !table.isLive(f.memberIndex) {
			continue
		}
		liveCount++
		if !f.peer.getSpace().hasCapacity(1, clientLimit) {
			fullCount++
		}
	}
	switch {
	case !r.HasSSDSpace():
		return ErrSSDsFull
	case r.waitsForStore():
		return errIndexStalled
	case !r.host.getSpace().hasCapacity(1, clientLimit):
		return errLeaderJournal
	case fullCount > 0 && liveCount-fullCount < toleratedFailureCount:
		return errFollowerJournals
	}
	return nil
}

// waitsForStore is never true for the control group. Its few entries add nothing to the index's backlog,
// and failovers and splits wait for them.
func (r *replica) waitsForStore() bool {
	return r.key.shard != clustermap.ControlShard && r.host.config.Store.IsOverloaded()
}
