package replication

import (
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/journal"
)

// HandOver makes the node give up its leaderships and decline new ones, until the process ends. It
// returns once no group that the node leads has a successor, or after timeout, with the number of
// groups that the node still leads.
func (h *Host) HandOver(timeout time.Duration) (leaderCount int) {
	const pollInterval = tickInterval / 4
	h.isStopping.Store(true)
	for deadline := h.scheduler.Now() + timeout; ; sched.Sleep(h.scheduler, pollInterval) {
		h.noteActivity()
		leaderCount = 0
		isPending := false
		for _, r := range h.replicas.list() {
			r.runLocked(func() {
				if r.leader != nil {
					leaderCount++
					isPending = isPending || r.hasSuccessor()
				}
			})
		}
		if !isPending || h.scheduler.Now() >= deadline {
			return leaderCount
		}
	}
}

// IsStopping reports whether HandOver has been called.
func (h *Host) IsStopping() bool { return h.isStopping.Load() }

// mustHandOver reports whether the node gives up its leaderships and declines new ones. It still
// campaigns, because it may have the only log that can win an election.
func (h *Host) mustHandOver() bool {
	return h.isStopping.Load() || h.config.CanServe != nil && !h.config.CanServe()
}

// hasSuccessor reports whether a live voter accepts leadership, and has a quorum without this node.
func (r *replica) hasSuccessor() bool {
	table := r.table.Load()
	liveVoters := slices.DeleteFunc(slices.Clone(r.leader.followers), func(f *follower) bool { return !f.isVoter || !table.isLive(f.memberIndex) })
	return len(liveVoters) >= clustermap.QuorumSize &&
		slices.ContainsFunc(liveVoters, func(f *follower) bool { return !f.peer.declinesLeadership.Load() })
}

// ConfirmJournal is journal.Journal.Confirm, for a node that stops.
func (h *Host) ConfirmJournal() error {
	if err := h.syncThrough(h.journal.Append(journal.Record{Log: emptyRecord, IsFinal: true})); err != nil {
		return err
	}
	return h.journal.Confirm()
}
