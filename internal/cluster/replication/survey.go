package replication

import (
	"slices"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/kv"
)

// ReplicaSummary describes one replica, or its set-aside state, to the planner of a forced recovery.
type ReplicaSummary struct {
	Shard clustermap.ShardID `json:"shard"`
	ID    uint64             `json:"id"`
	// SetAside is the name of the set-aside state that has the replica, or empty.
	SetAside string `json:"set_aside,omitempty"`
	// HasState is false if the applied state is incomplete or damaged. CanVote is false before the first snapshot,
	// and while a copied journal is not verified.
	HasState  bool `json:"has_state,omitempty"`
	CanVote   bool `json:"can_vote,omitempty"`
	IsLeading bool `json:"is_leading,omitempty"`
	// Last is the last entry of the log, and Applied the entry that Voters and Outgoing are from.
	Last     Position `json:"last"`
	Applied  Position `json:"applied"`
	Voters   []uint64 `json:"voters"`
	Outgoing []uint64 `json:"outgoing,omitempty"`
	// Age is the time since an append last brought the log up to date. It is nil if none has since the node's start.
	Age *time.Duration `json:"age,omitempty"`
	// CommitTime is from a committed entry, so the log has every change that was acknowledged before it. It is zero if unknown.
	CommitTime time.Time `json:"commit_time,omitzero"`
	// Range is nil for the control group, and without HasState.
	Range *RangeSummary `json:"range,omitempty"`
}

// RangeSummary is the range of a shard's replica once its whole log is applied.
type RangeSummary struct {
	Keys tile.Range `json:"keys"`
	// IsActivated is false for a child that its split has not filled, and for a shard that has taken part in no split.
	IsActivated bool `json:"is_activated,omitempty"`
}

// StateInspector interprets the applied state and the entries of a shard for a forced recovery.
type StateInspector interface {
	// SummarizeRange reads the applied state in store, which may have the effects of a prefix of unapplied.
	SummarizeRange(shard clustermap.Shard, store kv.Reader, unapplied []Entry) (*RangeSummary, error)
	// FindLatestTime returns the latest time that a leader has written into entries before it proposed them, or zero.
	FindLatestTime(entries []Entry) time.Time
	// FindHeldChange returns the index of the first entry after commit that would delete or replace a tile under a legal hold, or 0.
	FindHeldChange(shard clustermap.ShardID, store kv.Reader, unapplied []Entry, commit uint64) (uint64, error)
	// ListPayloads returns the ascending indexes of the payloads that the applied state in store refers to.
	ListPayloads(shard clustermap.ShardID, store kv.Reader) ([]uint64, error)
}

// timedEntryCount bounds the committed entries that a survey searches for a time.
const timedEntryCount = 256

// Position identifies a log entry.
type Position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// IsBehind reports whether a log that ends at p is less up to date than one that ends at other.
func (p Position) IsBehind(other Position) bool {
	return entryID{p.Term, p.Index}.isBehind(entryID{other.Term, other.Index})
}

// GetGeneration returns the generation of the group that the replica belongs to.
func (s *ReplicaSummary) GetGeneration() clustermap.Generation {
	return replicaID(s.ID).getGeneration()
}

// ListVoterNodes returns the nodes of Voters and Outgoing.
func (s *ReplicaSummary) ListVoterNodes() (nodes []clustermap.NodeID) {
	for _, id := range slices.Concat(s.Voters, s.Outgoing) {
		nodes = append(nodes, replicaID(id).getNode())
	}
	return clustermap.UniteNodes(nodes)
}

func summarizeReplica(stored *descriptor, last entryID) ReplicaSummary {
	return ReplicaSummary{
		Shard: stored.shard.ID, ID: uint64(stored.id), HasState: stored.state == stateActive,
		Last: Position{last.term, last.index}, Applied: Position{stored.applied.term, stored.applied.index},
		Voters: stored.membership.listIDs(isVoter), Outgoing: stored.membership.listIDs(isOutgoing),
	}
}

// summarizeLog sets the fields of summary that depend on the entries which a forced recovery would apply.
func (h *Host) summarizeLog(summary *ReplicaSummary, shard clustermap.Shard, store kv.Reader, unapplied raftState, inspector StateInspector) error {
	log, err := h.selectForcedEntries(shard.ID, store, unapplied, inspector)
	if err != nil {
		return err
	}
	summary.Last = Position{log.getLastID().term, log.getLastIndex()}
	summary.Range, err = inspector.SummarizeRange(shard, store, h.listProposals(&log, log.baseIndex))
	return err
}

// SurveyReplicas describes the node's replicas. It waits for a quorum to confirm each leader.
func (h *Host) SurveyReplicas(inspector StateInspector) (summaries []ReplicaSummary, err error) {
	var confirmations []Confirmation
	for _, r := range h.replicas.list() {
		confirmation := r.ConfirmLeadership(r.leadingTerm.Load())
		var shard clustermap.Shard
		var committed []Entry
		var unapplied raftState
		r.runLocked(func() {
			if r.state == stateRemoved {
				return
			}
			summary := summarizeReplica(new(r.getDescriptor()), r.log.getLastID())
			summary.CanVote = r.node != nil && (r.election.isVerified || !r.election.isFromCopy)
			if r.upToDateTime != 0 {
				summary.Age = new(h.scheduler.Now() - r.upToDateTime)
			}
			summaries, confirmations = append(summaries, summary), append(confirmations, confirmation)
			if summary.HasState {
				shard, unapplied = r.shard, r.copyUnapplied()
				committed = h.listProposals(&r.log, max(r.commit, r.log.baseIndex+timedEntryCount)-timedEntryCount)
				committed = slices.DeleteFunc(committed, func(entry Entry) bool { return entry.Index > r.commit })
			}
		})
		if shard.ID != clustermap.ControlShard {
			summary := &summaries[len(summaries)-1]
			summary.CommitTime = inspector.FindLatestTime(committed)
			if err := h.summarizeLog(summary, shard, h.config.Store, unapplied, inspector); err != nil {
				return nil, h.checkStorage(err)
			}
		}
	}
	for index, confirmation := range confirmations {
		summaries[index].IsLeading = confirmation.Wait() == nil
	}
	return summaries, nil
}
