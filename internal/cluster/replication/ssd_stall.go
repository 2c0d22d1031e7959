package replication

import "go.etcd.io/raft/v3/raftpb"

// detectStalledReads has the leaders hand over if the SSD finishes no read for slowSyncTicks. Without
// writes, measureSyncLag does not notice that it hangs.
func (h *Host) detectStalledReads(tick int64) {
	stalledCount := h.readStalls.CountStalledPolls(h.config.Disk)
	if stalledCount > 0 {
		h.noteActivity()
	}
	if stalledCount >= slowSyncTicks {
		h.noteSlowSSD(tick, true)
	}
}

// The leader's SSD is one of five. While it is late, the followers alone store enough of each payload, and the leader
// applies what they have committed. See journal/decisions/leader-ssd-stall.md.

// allowEarlyApply tells Raft at once that a serving leader's log has its new entries, and returns the other responses.
// Raft then hands the entries out when they commit. The leader's own acknowledgement still waits for its journal.
func (r *replica) allowEarlyApply(responses []*raftpb.Message) []*raftpb.Message {
	last := len(responses) - 1
	if last < 0 || !r.isServing() || responses[last].GetType() != raftpb.MsgStorageAppendResp {
		return responses
	}
	_ = r.node.Step(responses[last])
	return responses[:last]
}

// detectLateSync makes all leaders of the node stop counting on its journal, until that has caught up.
func (r *replica) detectLateSync() {
	if r.getSyncLag() >= r.getHedgeDelay() {
		raiseTo(&r.host.lateSequence, uint64(r.writes[len(r.writes)-1].sequence))
	}
}

func (h *Host) isJournalLate() bool { return h.positionSequence.Load() < h.lateSequence.Load() }
