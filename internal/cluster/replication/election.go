package replication

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
)

const (
	// campaignStagger separates the first campaigns of the live voters, in the order of clustermap.RankLeaders.
	campaignStagger = 30 * time.Millisecond
	// firstCampaignStagger does so in a new group, whose preferred leader may start a little later.
	firstCampaignStagger = 500 * time.Millisecond
	campaignRetry        = 60 * time.Millisecond
	// A campaign is not repeated within campaignRoundTripCount round trips: two for its messages, and one for their variation.
	campaignRoundTripCount = 3
	// maxBackoffShift limits the doubling of campaignRetry after elections that failed.
	maxBackoffShift = 5
	// voteSyncFactor times the sync of this replica's vote allows for that of the other voters.
	voteSyncFactor = 2
	// maxVoteWait limits that time, because the sync may have spanned a pause of the process.
	maxVoteWait = 2 * time.Second
	// preVoteToleranceTicks covers the skew between the timeouts of a leader's followers.
	preVoteToleranceTicks = 2
	// suspicionTicks leaves an idle leader's next batch 200 ms to be late.
	suspicionTicks = 3
	// verificationGraceTicks is how long a restarted replica waits for the reports of all voters.
	verificationGraceTicks = 4
	// catchUpBacklogSize is the apply backlog above which a node declines leadership.
	catchUpBacklogSize = 1 << 20
)

// stateReport is a voter's state at some time after this node's boot, and proves that the voter's
// node has accepted this node's journal position.
type stateReport struct {
	from replicaID
	term uint64
	last entryID
}

type electionState struct {
	startTick  int64
	isVerified bool
	// isFromCopy means that the replica was loaded from a copied journal.
	isFromCopy bool
	reports    []stateReport
	// claimant is the sender of the last claim before the verification.
	claimant replicaID
	// contactTick is when the leader was last heard.
	contactTick  int64
	campaignTime time.Duration
	failedCount  int
	// abstainTick is the tick until which the replica does not campaign.
	abstainTick int64
	// holdTick is the tick until which the replica keeps a new leadership, if it can serve.
	holdTick int64
	// commitNoticeTick is when the replica last sent a kindCommitNotice.
	commitNoticeTick int64
	// voteExpiry is when the election of the replica's last vote has had time to finish.
	voteExpiry time.Duration
	// recovery is nil, or belongs to the last election in which the replica had coded entries to decode.
	recovery             *tailRecovery
	recoveryFailureCount int
	// abandonment is nil, or belongs to the term after the last one in which the replica led and had a blocked entry.
	abandonment *abandonment
}

func (e *electionState) hasReport(id replicaID) bool {
	return slices.ContainsFunc(e.reports, func(report stateReport) bool { return report.from == id })
}

func (r *replica) queryState(id replicaID) {
	if !r.election.hasReport(id) {
		r.sendMessage(message{kind: kindStateQuery, to: id, hint: r.host.boots.getCurrent().bootID, flag: r.table.Load().hasVoter(id)})
	}
}

func (r *replica) reportState(query *message) {
	if query.flag || r.table.Load().hasVoter(r.key.id) {
		// The recipient waits for the reported entries, so a crash must not lose them.
		last := r.log.getLastID()
		if len(r.writes) > 0 {
			last = r.writes[0].previousLast
		}
		r.sendMessage(message{
			kind: kindStateReport, to: query.from, hint: query.hint, term: r.term, logTerm: last.term, index: last.index,
		})
	}
	if query.from == r.leaderID { // It has restarted.
		r.forgetLeader()
	}
}

func (r *replica) recordReport(m *message) {
	e := &r.election
	if e.isVerified || m.hint != r.host.boots.getCurrent().bootID || e.hasReport(m.from) {
		return
	}
	e.reports = append(e.reports, stateReport{from: m.from, term: m.term, last: entryID{m.logTerm, m.index}})
	r.checkVerification(r.host.tick.Load())
}

// withdrawReports releases the voters from waiting for this replica's entries after index, which it
// cannot send. They would otherwise never campaign, and this replica can never commit.
func (r *replica) withdrawReports(index uint64) {
	table := r.table.Load()
	for _, memberIndex := range table.followerOrder {
		r.sendMessage(message{kind: kindReportWithdrawal, to: table.members[memberIndex].id, term: r.term, logTerm: r.log.getTerm(index), index: index})
	}
}

// shortenReport treats the lost entries like those of a dead voter.
func (r *replica) shortenReport(m *message) {
	for index := range r.election.reports {
		report, last := &r.election.reports[index], entryID{m.logTerm, m.index}
		if report.from == m.from && report.term <= m.term && last.isBehind(report.last) {
			report.last = last
		}
	}
}

func (r *replica) pollVerification(tick int64) {
	table := r.table.Load()
	for _, index := range table.followerOrder {
		if table.isLive(index) {
			r.queryState(table.members[index].id)
		}
	}
	r.checkVerification(tick)
}

func (r *replica) checkVerification(tick int64) {
	e := &r.election
	isComplete := !slices.ContainsFunc(r.table.Load().members, func(m member) bool {
		return m.id != r.key.id && !m.isLearner() && !e.hasReport(m.id)
	})
	isSufficient := len(e.reports) >= clustermap.VoterCount/2 || e.hasReport(e.claimant)
	if e.isFromCopy {
		isSufficient = len(e.reports) >= clustermap.QuorumSize
	}
	if r.node == nil || !isComplete && (!isSufficient || tick-e.startTick < verificationGraceTicks) {
		return
	}
	for _, report := range e.reports {
		if report.term > r.term {
			r.stepLocal(raftpb.MsgAppResp, report.term)
		}
	}
	e.isVerified = true
	r.updateRole()
	r.pollFollower(tick)
}

// mayVoteFor guards against a rollback that no journal position has revealed: this replica may have voted in
// any reported term, and acknowledged any reported entry. A dead voter's log is ignored, because it
// would block the election of the survivors.
func (r *replica) mayVoteFor(term uint64, last entryID) bool {
	table := r.table.Load()
	return !slices.ContainsFunc(r.election.reports, func(report stateReport) bool {
		index := table.findIndex(report.from)
		return term <= report.term || last.isBehind(report.last) && index >= 0 && table.isLive(index)
	})
}

func (r *replica) noteLeaderContact(m *message) {
	if m.term >= r.term {
		r.election.contactTick = r.host.getPeer(m.from.getNode()).lastReceiveTick.Load()
	}
}

func (r *replica) handleClaim(m *message) {
	if m.term >= r.term && m.commit > r.log.getLastIndex() {
		r.host.fail(fmt.Errorf("%w: shard %d has acknowledged index %d, but its log ends at %d",
			ErrRolledBack, r.key.shard, m.commit, r.log.getLastIndex()))
		return
	}
	r.noteLeaderContact(m)
	if m.term != r.term || m.from != r.leaderID || m.commit > r.commit {
		r.stepRaft(m.convertToRaft(raftpb.MsgHeartbeat))
	}
}

func (r *replica) pollFollower(tick int64) {
	switch {
	case r.leaderID == 0:
		r.sendCommitNotices(tick)
		if r.election.campaignTime == sched.Forever && r.canCampaign() {
			r.scheduleCampaign(r.getStaggerDelay())
		}
	case r.getTicksSinceLeaderMessage(tick) >= r.host.timeoutTicks.Load() || r.host.getPeer(r.leaderID.getNode()).isUnreachable():
		r.forgetLeader()
	case r.payloads.hasLostCopy:
		r.sendMessage(message{kind: kindRedundancyCheckRequest, to: r.leaderID})
	}
	if r.getApplyBacklog() > catchUpBacklogSize {
		raiseTo(&r.host.declineLeadershipTick, tick+2)
	}
}

// suspectLeader takes back most of the time that an idle leader's skipped ticks have added to its
// timeout. The leader's next claim undoes this.
func (r *replica) suspectLeader() {
	if r.leaderID != 0 {
		e, p := &r.election, r.host.getPeer(r.leaderID.getNode())
		e.contactTick = min(e.contactTick, max(p.lastReceiveTick.Load()-suspicionTicks, p.batchTick.Load()))
	}
}

func (r *replica) getTicksSinceLeaderMessage(tick int64) int64 { return tick - r.election.contactTick }

// forgetLeader lets the replica vote again: Raft ignores vote requests while it knows a leader.
func (r *replica) forgetLeader() {
	_ = r.node.ForgetLeader()
	r.processReady()
	r.scheduleCampaign(r.getStaggerDelay())
}

func (r *replica) canCampaign() bool {
	table := r.table.Load()
	return r.state == stateActive && r.election.isVerified && table.hasVoter(r.key.id) &&
		r.host.tick.Load() >= r.election.abstainTick && table.hasLiveQuorum() && r.mayVoteFor(r.term+1, r.log.getLastID())
}

func (r *replica) getStaggerDelay() (delay time.Duration) {
	nodes := r.table.Load().placement
	if r.term > 1 && len(nodes) == clustermap.VoterCount {
		nodes = clustermap.RankLeaders(nodes, r.key.shard)
	}
	for _, node := range nodes {
		if node == r.host.config.NodeID {
			break
		}
		if r.term <= 1 {
			delay += firstCampaignStagger
		} else if r.host.getPeer(node).isLive.Load() {
			delay += r.host.getCampaignStagger()
		}
	}
	return delay
}

// getCampaignStagger lets a pre-vote arrive before the next voter campaigns.
func (h *Host) getCampaignStagger() time.Duration {
	return max(campaignStagger, time.Duration(h.meanRoundTrip.Load()))
}

func (r *replica) getRetryDelay() time.Duration {
	delay := max(campaignRetry<<min(r.election.failedCount, maxBackoffShift), campaignRoundTripCount*time.Duration(r.host.meanRoundTrip.Load()))
	return delay + time.Duration(r.host.scheduler.Random()%uint64(delay))
}

func (r *replica) scheduleCampaign(delay time.Duration) {
	r.election.campaignTime = r.host.scheduler.Now() + delay
	r.setDeadline(r.election.campaignTime)
}

func (r *replica) campaignIfDue() {
	e := &r.election
	switch {
	case e.campaignTime > r.host.scheduler.Now():
		r.setDeadline(e.campaignTime)
	case r.leaderID != 0 || !r.canCampaign():
		e.campaignTime, e.failedCount = sched.Forever, 0
	case e.voteExpiry > r.host.scheduler.Now() || slices.ContainsFunc(r.writes, func(write pendingWrite) bool { return write.hasVote }):
		// A new term would void the votes that slow SSDs are still syncing.
		r.scheduleCampaign(r.getRetryDelay())
	case e.recovery != nil && e.recovery.isRunning:
		r.scheduleCampaign(campaignStagger)
	default:
		if r.role == raft.StateCandidate {
			e.failedCount++
		}
		r.scheduleCampaign(r.getRetryDelay())
		_ = r.node.Campaign()
		r.processReady()
	}
}

func (r *replica) handleVoteRequest(m *message) {
	if r.role == raft.StateFollower && r.leaderID != 0 {
		r.suspectLeader()
		isSuspect := r.getTicksSinceLeaderMessage(r.host.tick.Load()) >= r.host.timeoutTicks.Load()-preVoteToleranceTicks
		if isSuspect || m.from == r.leaderID && m.term > r.term || r.host.getPeer(r.leaderID.getNode()).isSendFailing.Load() {
			r.forgetLeader()
		}
	}
	candidateLast := entryID{m.logTerm, m.index}
	isBehind := candidateLast.isBehind(r.log.getLastID())
	// A candidate in an earlier term must get an answer, or it never learns this replica's term.
	isStale := m.term < r.term || m.kind == kindPreVote && m.term == r.term
	if isBehind || isStale || r.mayVoteFor(m.term, candidateLast) {
		r.stepRaft(m.convertToRaft(raftpb.MessageType(m.kind)))
	}
	if r.leaderID != 0 || r.role != raft.StateFollower {
		return
	}
	// The candidate's vote request follows its pre-vote after one round trip.
	preVoteWait := max(campaignStagger/2, 2*time.Duration(r.host.meanRoundTrip.Load()))
	remaining := r.election.campaignTime - r.host.scheduler.Now()
	switch {
	case isBehind: // The candidate may need this vote, so this replica campaigns soon instead.
		r.scheduleCampaign(min(remaining, r.getStaggerDelay()/2))
	case m.kind == kindVote:
		r.election.failedCount++
		r.scheduleCampaign(r.getRetryDelay())
	case remaining < preVoteWait:
		r.scheduleCampaign(preVoteWait)
	}
}
