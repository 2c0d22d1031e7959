package replication

import (
	"io"
	"log"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
)

// raftLogger discards Raft's log lines. A broken invariant still panics with its message.
var raftLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// replica implements Replica. Every event (a message, a proposal, a durable record, a poll) runs
// Raft inline under mutex; only applying has a task of its own.
type replica struct {
	host   *Host
	key    replicaKey
	shard  clustermap.Shard
	logger *slog.Logger
	// onDurable is the OnDurable of every record in writes.
	onDurable func()

	// stateLock guards machine, machineTerm and the group's spans in the store.
	stateLock   *sched.Semaphore
	machine     StateMachine
	machineTerm uint64 // the term of the last StartLeading, or 0 after StopLeading
	installing  *incomingSnapshot
	applySignal sched.Signal

	table atomic.Pointer[memberTable]
	// leadingTerm is the term in which Raft leads, or 0.
	leadingTerm atomic.Uint64
	// admittedDataCount is the data fragment count of the last proposed payload, or 0 if that was refused.
	admittedDataCount atomic.Int32
	// confirmableTerm is the current term, or 0 while the replica must not confirm a leader.
	confirmableTerm   atomic.Uint64
	deadline          atomic.Int64
	durableWriteCount atomic.Int64
	// payloadSource is the peer that served the last remote payload read.
	payloadSource atomic.Pointer[peer]
	// queuedConfirmation is guarded by confirmer.mutex.
	queuedConfirmation *confirmation

	mutex sync.Mutex
	state replicaState
	// node is nil until the first snapshot is complete. generation counts its replacements.
	node       *raft.RawNode
	generation int
	raftState
	role     raft.StateType
	leaderID replicaID
	applied  entryID
	// applyingIndex is the last entry that was given to the state machine.
	applyingIndex uint64
	receipts      receiptTimes
	refusal       payloadRefusal
	// upToDateTime is when an append last reached the commit index of its leader, or 0.
	upToDateTime time.Duration
	// divergedTerm is 0, or the last term whose leader has contradicted a committed entry.
	divergedTerm uint64
	applyQueue   []*raftpb.Message
	// applyQueueTick is when the first message of applyQueue was added.
	applyQueueTick int64
	// polledApplyBacklog belongs to the ticker. It is the getApplyBacklog of the last poll.
	polledApplyBacklog int64
	// configIndex is at least the index of the applied membership.
	configIndex uint64

	writes []pendingWrite
	// written is the hard state in the last record, and durableCommit what a crash would recover.
	written       hardState
	durableCommit uint64
	// writtenLast is the last entry of the log as of the last record.
	writtenLast entryID
	// offered is the payloads of the message or proposal that Raft is processing.
	offered []offeredPart
	// isOfferAligned means that they are of an aligned round.
	isOfferAligned bool

	payloads payloadState
	election electionState
	// leader is nil unless Raft leads.
	leader *leaderState

	// placementShard caches the lookup of this group in placementMap.
	placementMap         *clustermap.Map
	placementShard       *clustermap.Shard
	nextRemovalCheckTick int64
}

// startReplica registers a replica whose descriptor is in the store.
func (h *Host) startReplica(stored descriptor, recovered raftState) error {
	r := &replica{
		host: h, key: replicaKey{stored.shard.ID, stored.id}, shard: stored.shard, state: stored.state, raftState: recovered,
		logger: h.config.Logger.With("shard", stored.shard.ID), stateLock: sched.NewSemaphore(h.scheduler, 1),
		applySignal: h.scheduler.NewSignal(), nextRemovalCheckTick: h.tick.Load() + removalCheckTicks,
		election: electionState{startTick: h.tick.Load(), campaignTime: sched.Forever},
		payloads: payloadState{tail: map[uint64]tailPayload{}, retained: map[uint64]PayloadRef{}},
	}
	r.onDurable = func() { h.queueCompletion(r) }
	r.deadline.Store(int64(sched.Forever))
	r.table.Store(h.newMemberTable(stored.membership, stored.id))
	if stored.applied.index > 0 {
		r.resetRaft(stored)
		r.durableCommit = r.commit
	}
	if stored.state == stateActive {
		if err := r.loadMachine(stored.applied.index); err != nil {
			return err
		}
	}
	if r.node != nil {
		r.runLocked(r.processReady)
	}
	h.replicas.set(r.key.shard, r)
	h.scheduler.Go(r.runApply)
	h.pollSignal.Notify()
	return nil
}

// resetRaft creates the RawNode, as a follower with the given applied state.
func (r *replica) resetRaft(stored descriptor) {
	r.anchorAt(stored.applied)
	r.writtenLast = r.log.getLastID()
	r.applied, r.applyingIndex, r.configIndex = stored.applied, stored.applied.index, stored.applied.index
	r.table.Store(r.host.newMemberTable(stored.membership, r.key.id))
	r.role, r.leaderID, r.applyQueue, r.written = raft.StateFollower, 0, nil, r.hardState
	r.generation++
	r.updateRole()
	// NewRawNode panics instead of returning an error.
	r.node, _ = raft.NewRawNode(&raft.Config{
		ID: uint64(r.key.id), Applied: stored.applied.index, Logger: raftLogger,
		Storage: raftStorage{
			entryLog: &r.log, confState: stored.membership.getConfState(),
			hardState: &raftpb.HardState{Term: new(r.term), Vote: new(r.vote), Commit: new(r.commit)},
		},
		ElectionTick: 2, HeartbeatTick: 1, AsyncStorageWrites: true, CheckQuorum: true, PreVote: true,
		DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: 1 << 20, MaxCommittedSizePerReady: 4 << 20, MaxInflightMsgs: 1 << 14, MaxInflightBytes: 16 << 20,
	})
}

// runLocked lets a function that blocks have critical sections, and sends what they enqueue.
func (r *replica) runLocked(section func()) {
	defer r.host.flushPeers()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	section()
}

func (r *replica) getDescriptor() descriptor {
	return descriptor{shard: r.shard, id: r.key.id, state: r.state, membership: r.table.Load().membership, applied: r.applied}
}

func (r *replica) sendMessage(m message) {
	m.shard, m.from = r.key.shard, r.key.id
	r.host.getPeer(m.to.getNode()).enqueue(&m)
}

// stepRaft ignores errors: they report a response from a replica that is no longer a member.
func (r *replica) stepRaft(m *raftpb.Message) {
	_ = r.node.Step(m)
	r.processReady()
}

// stepLocal gives Raft a message that no replica has sent.
func (r *replica) stepLocal(messageType raftpb.MessageType, term uint64) {
	r.stepRaft(&raftpb.Message{Type: &messageType, From: new(raft.LocalAppendThread), Term: &term})
}

func (r *replica) processReady() {
	for r.node.HasReady() {
		ready := r.node.Ready()
		if ready.SoftState != nil {
			r.role, r.leaderID = ready.RaftState, replicaID(ready.Lead)
		}
		if state := ready.HardState; state != nil {
			previousCommit := r.commit
			r.payloads.dropTail(previousCommit, state.GetCommit())
			r.hardState = hardState{term: state.GetTerm(), vote: state.GetVote(), commit: state.GetCommit()}
			if r.leader != nil {
				r.leader.coded.dropCommitted(r.commit)
				r.recordCommits(previousCommit)
			}
		}
		r.updateRole()
		for _, m := range ready.Messages {
			switch m.GetType() {
			case raftpb.MsgStorageAppend:
				r.persistAppend(m)
			case raftpb.MsgStorageApply:
				r.queueApply(m)
			case raftpb.MsgApp:
				r.holdAppend(m)
			case raftpb.MsgHeartbeatResp:
			default:
				r.sendMessage(convertFromRaft(m))
			}
		}
	}
	if r.leader != nil {
		r.dispatchAppends()
	}
}

// updateRole publishes the term, and starts or ends leaderState. That discards held appends.
func (r *replica) updateRole() {
	if r.election.isVerified && r.state != stateRemoved {
		r.confirmableTerm.Store(r.term)
	} else {
		r.confirmableTerm.Store(0)
	}
	if r.leader != nil && (r.role != raft.StateLeader || r.leader.term != r.term) {
		r.endLeadership()
	}
	if r.leader == nil && r.role == raft.StateLeader {
		r.beginLeadership()
	}
	if r.leaderID != 0 {
		r.election.campaignTime, r.election.failedCount = sched.Forever, 0
	}
}

func (r *replica) receiveMessage(m *message) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.state == stateRemoved:
	case m.kind == kindStateQuery:
		r.reportState(m)
	case m.kind == kindStateReport:
		r.recordReport(m)
	case m.kind == kindReportWithdrawal:
		r.shortenReport(m)
	case m.kind == kindAppend && r.state == stateInstalling:
		r.sendMessage(message{kind: kindSnapshotRequest, to: m.from, term: m.term})
	case !r.election.isVerified:
		if m.kind == kindLeaderHeartbeat {
			r.election.claimant = m.from
		}
		r.queryState(m.from)
	case r.node != nil:
		r.handleMessage(m)
	}
}

func (r *replica) handleMessage(m *message) {
	switch m.kind {
	case kindAppend:
		r.handleAppend(m)
	case kindAppendResponse:
		r.handleAppendResponse(m)
	case kindLeaderHeartbeat:
		r.handleClaim(m)
	case kindStepDown:
		if m.from == r.leaderID && m.term == r.term {
			r.forgetLeader()
		}
	case kindVote, kindPreVote:
		r.handleVoteRequest(m)
	case kindVoteResponse:
		r.handleVoteResponse(m)
	case kindPreVoteResponse:
		r.stepRaft(m.convertToRaft(raftpb.MsgPreVoteResp))
	case kindTimeoutNow:
		if r.canCampaign() {
			r.stepRaft(m.convertToRaft(raftpb.MsgTimeoutNow))
			r.scheduleCampaign(r.getRetryDelay())
		}
	case kindCommitNotice:
		r.handleCommitNotice(m)
	case kindSnapshotRequest:
		if f := r.findFollower(m.from); f != nil && m.term == r.term {
			r.startSnapshot(f)
		}
	case kindRedundancyCheckRequest:
		if r.leader != nil {
			r.requestRedundancyCheck(true)
		}
	}
}

// poll does everything that depends on ticks, liveness or the map. Calling it early is harmless.
func (r *replica) poll(current *clustermap.Map) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.state == stateRemoved {
		return
	}
	tick := r.host.tick.Load()
	r.scheduleDeferredApply(tick)
	r.polledApplyBacklog = r.getApplyBacklog()
	for _, p := range r.table.Load().peers {
		p.markNeeded(tick)
	}
	if !r.election.isVerified {
		r.pollVerification(tick)
	}
	if r.leader != nil {
		r.pollLeader(current, tick)
		if r.leader != nil && r.leader.transfer.target != nil {
			r.host.noteActivity()
		}
		return
	}
	r.pollRemoval(current, tick)
	if r.node != nil && r.election.isVerified {
		r.pollFollower(tick)
	}
}

func (r *replica) getDeadline() time.Duration { return time.Duration(r.deadline.Load()) }

// setDeadline makes handleTimer run at deadline at the latest.
func (r *replica) setDeadline(deadline time.Duration) {
	if deadline < r.getDeadline() {
		r.deadline.Store(int64(deadline))
		r.host.wakeTimersAt(deadline)
	}
}

func (r *replica) handleTimer() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deadline.Store(int64(sched.Forever))
	if r.leader != nil {
		r.detectLateSync()
		r.copyLatePayloads()
	}
	if r.leader != nil {
		r.dispatchAppends()
	} else {
		r.campaignIfDue()
	}
}

func (r *replica) GetStatus() Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := Status{Leader: r.leaderID.getNode()}
	// It is nil until the replica has a membership.
	table := r.table.Load()
	if r.leader == nil {
		// A request has reached a follower, perhaps because the leader has failed.
		r.suspectLeader()
		r.host.noteActivity()
		status.IsInMinority = table == nil || !table.hasLiveQuorum()
		return status
	}
	status.HealthyVoterCount, status.MinPayloadCopies = 1, r.leader.redundancyCheck.getMinCopies(table)
	status.LostPayloads, status.HasUndecodablePayload = r.leader.redundancyCheck.lostPayloads, r.leader.redundancyCheck.hasUndecodablePayload
	status.IsStagingUnderPressure, status.Refusal = r.host.getSpace().isUnderPressure(), r.findRefusal()
	status.IsTransferring = r.leader.transfer.isBlockingProposals
	for _, id := range table.listIDs(isVoter) {
		status.Voters = append(status.Voters, replicaID(id).getNode())
	}
	slices.Sort(status.Voters)
	for _, f := range r.leader.followers {
		if f.isVoter && table.isLive(f.memberIndex) {
			status.IsStagingUnderPressure = status.IsStagingUnderPressure || f.peer.getSpace().isUnderPressure()
			if r.isCaughtUp(f) {
				status.HealthyVoterCount++
			}
		}
	}
	return status
}
