package replication

import "go.etcd.io/raft/v3/raftpb"

// Members that know different commit indexes can use different configurations. One that is no voter in its own never
// campaigns, but with the longest log it also refuses the vote that the others need in theirs. So members without a
// leader tell each other what is committed.

// commitNoticeTicks without a leader precede each notice. An ordinary election ends sooner.
const commitNoticeTicks = 10

func (r *replica) sendCommitNotices(tick int64) {
	if tick-max(r.election.contactTick, r.election.commitNoticeTick) < commitNoticeTicks {
		return
	}
	r.election.commitNoticeTick = tick
	table := r.table.Load()
	for _, index := range table.followerOrder {
		if table.isLive(index) {
			r.sendMessage(message{kind: kindCommitNotice, to: table.members[index].id, logTerm: r.log.getTerm(r.commit), commit: r.commit})
		}
	}
}

// handleCommitNotice commits the entry if the log has it, and so all before it. Raft takes a commit index only from a leader.
func (r *replica) handleCommitNotice(m *message) {
	isInLog := m.commit <= r.log.getLastIndex() && r.log.getTerm(m.commit) == m.logTerm
	if r.leaderID != 0 || m.commit <= r.commit || !isInLog || r.table.Load().findIndex(m.from) < 0 {
		return
	}
	r.stepRaft((&message{from: m.from, to: r.key.id, term: r.term, commit: m.commit}).convertToRaft(raftpb.MsgHeartbeat))
	r.forgetLeader()
}
