package control

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/health"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

var errCommitTimeout = errors.New("the control group did not commit in time")

// leader is one term of leadership of the control group.
type leader struct {
	group     *group
	config    *AgentConfig
	term      uint64
	isStopped atomic.Bool
	// commitLock admits one change at a time.
	commitLock    *sched.Semaphore
	subjects      subjectLog
	closedBuckets closedBuckets
	bucketCalls   bucketCallLog
	monitorSignal sched.Signal
	publishSignal sched.Signal
	// lastEmptyHoldScan belongs to the monitor. It is the last scan that found no hold to remove.
	lastEmptyHoldScan holdExpiryScan
	// proposal is the last one. It is done before the next change is computed.
	proposal atomic.Pointer[proposal]

	// mutex must not be acquired while group.mutex is held.
	mutex sync.Mutex
	// sessions has the node with ID n at index n-1.
	sessions []session
	majority majorityEvidence
	judge    health.Judge
	reports  map[clustermap.ShardID]timedReport
	// counters includes the reports that are not committed yet.
	counters counterTable
}

type proposal struct {
	sequence uint64
	// done is set once the proposal is applied or the term has ended.
	done sched.Event
}

func startLeader(replica *group, term uint64, counters counterTable) *leader {
	config := &replica.agent.config
	started := &leader{
		group: replica, config: config, term: term, counters: counters,
		commitLock:    sched.NewSemaphore(config.Scheduler, 1),
		monitorSignal: config.Scheduler.NewSignal(),
		publishSignal: config.Scheduler.NewSignal(),
		reports:       map[clustermap.ShardID]timedReport{},
	}
	started.bucketCalls.start(replica.agent, replica.requestIDs)
	started.proposal.Store(&proposal{})
	started.getProposal().done.Set()
	config.Logger.Info("leading the control group", "term", term)
	config.Scheduler.Go(started.runMonitor)
	config.Scheduler.Go(started.runPublisher)
	return started
}

func (l *leader) stop() {
	l.isStopped.Store(true)
	l.getProposal().done.Set()
	l.monitorSignal.Notify()
	l.publishSignal.Notify()
}

func (l *leader) getProposal() *proposal { return l.proposal.Load() }

func (l *leader) finishProposal(sequence uint64) {
	if pending := l.getProposal(); pending.sequence == sequence {
		pending.done.Set()
	}
}

func (l *leader) waitForProposal() error {
	isDone := l.getProposal().done.Wait(context.Background(), l.config.Scheduler, commitTimeout)
	switch {
	case l.isStopped.Load():
		return replication.ErrNotLeader
	case !isDone:
		return errCommitTimeout
	}
	return nil
}

// commit applies the command that plan computes from the latest state, unless it is empty. An
// error of type *protocol.Error with StatusInterrupted means that the command may still commit.
func (l *leader) commit(plan func(current *state) (command, error)) error {
	if !l.commitLock.Acquire(context.Background(), 1, commitTimeout) {
		return errCommitTimeout
	}
	defer l.commitLock.Release(1)
	if err := l.waitForProposal(); err != nil {
		return err
	}
	l.subjects.prepare(l.group.getState())
	entry, err := plan(l.group.getState())
	if entry.Delta != nil && entry.Delta.isEmpty() {
		entry.Delta = nil
	}
	if err != nil || (entry.Delta == nil && len(entry.Counters) == 0 && entry.Followers == nil) {
		return err
	}
	entry.Format = l.group.getState().Settings.GetLevel()
	if err = l.propose(entry); err == nil && entry.Delta != nil {
		l.publishSignal.Notify()
	}
	return err
}

// propose requires l.commitLock, and returns once entry is applied.
func (l *leader) propose(entry command) error {
	pending := &proposal{sequence: l.getProposal().sequence + 1}
	entry.Term, entry.Sequence = l.term, pending.sequence
	encoded, err := json.Marshal(entry)
	if err != nil {
		return err
	}
	if len(encoded) > replication.MaxCommandSize && mayCommitInParts(l.group.getState(), entry.Delta) {
		return l.proposeInParts(encoded)
	}
	l.proposal.Store(pending)
	if _, err := l.group.replica.Propose(l.term, replication.Proposal{Command: encoded}); err != nil {
		pending.done.Set()
		return err
	}
	if err := l.waitForProposal(); err != nil {
		return protocol.NewError(protocol.StatusInterrupted, "%v", err)
	}
	return nil
}

// commitRequest is commit for a caller that needs a linearizable answer. It applies each nonzero
// id at most once.
func (l *leader) commitRequest(id protocol.RequestID, plan func(current *state) (*delta, error)) error {
	confirmation := l.group.replica.ConfirmLeadership(l.term)
	isProposed := false
	err := l.commit(func(current *state) (command, error) {
		if l.group.hasApplied(id) {
			return command{}, nil
		}
		changes, err := plan(current)
		isProposed = err == nil && !changes.isEmpty()
		return command{Delta: changes, RequestID: id}, err
	})
	if !isProposed {
		if err := confirmation.Wait(); err != nil {
			return err
		}
	}
	return err
}

// commitChange is commitRequest that returns once every reachable node has the change, or after
// publishTimeout.
func (l *leader) commitChange(id protocol.RequestID, publishTimeout time.Duration, plan func(current *state) (*delta, error)) error {
	err := l.commitRequest(id, plan)
	if err == nil {
		var published sched.Event
		l.config.Scheduler.Go(func() {
			l.publish()
			published.Set()
		})
		published.Wait(context.Background(), l.config.Scheduler, publishTimeout)
	}
	return err
}

func (l *leader) handleRequest(request *leaderRequest) leaderResponse {
	var response leaderResponse
	var err error
	switch {
	case request.Heartbeat != nil && request.MaxLevel < l.group.getState().Settings.GetLevel():
		// The sender does not count as up, and the delta of the response gives it a version error.
	case request.Heartbeat != nil:
		l.recordHeartbeat(request.Heartbeat, request.KnownVersion)
	case request.Join != nil:
		err = l.commitRequest(protocol.RequestID{}, func(current *state) (*delta, error) { return l.planJoin(current, request.Join, request.MaxLevel) })
	case request.Bucket != nil:
		err = l.commitBucketChange(request.Bucket)
	case request.Admin != nil && request.Admin.Action == FinalizeUpgrade:
		err = l.finalizeUpgrade(request.Admin.ID, request.Admin.Level)
	case request.Admin != nil && request.Admin.Action == ConfirmTime:
		err = l.confirmTime(request.Admin)
	case request.Admin != nil && (request.Admin.Action == FailOver || request.Admin.Action == ResetBackup):
		err = l.commitBackupChange(request.Admin)
	case request.Follower != nil:
		response.Follower, err = l.commitFollower(request.Follower)
	case request.FollowerPurge != nil:
		response.FollowerPurge, err = l.purgeFollowers(request.FollowerPurge)
	case request.Admin != nil:
		plan := func(current *state) (*delta, error) {
			if err := l.checkMinorityChange(current, request); err != nil {
				return nil, err
			}
			return planAdminChange(current, request.Admin, l.config.Scheduler.WallTime())
		}
		err = l.commitChange(request.Admin.ID, sched.Forever, l.subjects.requireUnchanged(request.Admin.ExpectedVersion, listAdminSubjects(request.Admin), true, plan))
	case request.Recovery != nil:
		err = l.commitChange(request.Recovery.ID, sched.Forever, func(current *state) (*delta, error) { return planRecovery(current, &request.Recovery.RecoveryChange) })
	case request.Split != nil:
		err = l.commitRequest(protocol.RequestID{}, func(current *state) (*delta, error) { return planSplit(current, request.Split) })
	case len(request.Counters) > 0:
		l.mergeCounters(request.Counters...)
		err = l.commitCounters(1)
		response.Counters = l.group.getCounters()
	default:
		if request.RenewedBucket != "" {
			l.closedBuckets.recordRenewal(l.group.getState().Buckets[request.RenewedBucket], l.config.Scheduler.Now())
		}
		err = l.group.replica.ConfirmLeadership(l.term).Wait()
	}
	switch failure, hasStatus := errors.AsType[*protocol.Error](err); {
	case errors.Is(err, errBucketExists), errors.Is(err, errBucketReopened):
		response.Outcome = protocol.OutcomeConditionFailed
	case errors.Is(err, errStaleVersion):
		response.Outcome, response.IsVersionStale, response.IsPossibleCopy = protocol.OutcomeConditionFailed, true, errors.Is(err, errPossibleCopy)
	case errors.Is(err, errPossibleRetry):
		return leaderResponse{Status: protocol.StatusPossibleCopy, Message: err.Error()}
	case errors.Is(err, errBucketNotFound):
		response.Outcome = protocol.OutcomeNotFound
	case hasStatus:
		return leaderResponse{Status: failure.Status, Message: failure.Message}
	case err != nil:
		return leaderResponse{Status: protocol.StatusUnavailable, Message: err.Error()}
	}
	response.Delta = l.group.getState().getDelta(request.KnownVersion)
	response.JudgesNodes = !l.group.getState().HasLevel(clustermap.Level3)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	response.IsInMinority = l.isInMinority(l.group.getState())
	return response
}

func (l *leader) planJoin(current *state, request *joinRequest, maxLevel clustermap.Level) (*delta, error) {
	if err := checkJoiningLevel(current, maxLevel); err != nil {
		return nil, err
	}
	changes, err := planJoin(current, request)
	if err != nil {
		return nil, err
	}
	for _, record := range changes.Nodes {
		l.config.Logger.Info("admitting an empty node", "id", record.ID, "address", record.Address)
		l.mutex.Lock()
		*l.getSession(current, record.ID), l.majority = l.newSession(current), majorityEvidence{}
		l.mutex.Unlock()
	}
	return changes, nil
}

func (l *leader) mergeCounters(reports ...NodeCounters) {
	current := l.group.getState()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, report := range reports {
		if node := current.GetNode(report.Node); node != nil && node.Incarnation == report.Incarnation {
			l.counters.set(l.counters.get(node.ID).Merge(report, l.config.Scheduler.WallTime()))
		}
	}
}

// commitCounters commits the records that have grown by at least minBytes.
func (l *leader) commitCounters(minBytes int64) error {
	return l.commit(func(*state) (command, error) {
		committed := l.group.getCounters()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return command{Counters: slices.DeleteFunc(slices.Clone(l.counters), func(record CounterRecord) bool {
			return record.Node == 0 || record.sumBytes()-committed.get(record.Node).sumBytes() < minBytes
		})}, nil
	})
}

func (l *leader) runPublisher() {
	for published := l.group.getState(); !l.isStopped.Load(); {
		l.publishSignal.Wait(context.Background(), sched.Forever)
		current := l.group.getState()
		if len(current.Shards) != len(published.Shards) {
			l.publish() // Each node that routes by the ranges from before a split would ask this leader for the map.
		} else {
			isRecipient := current.listRecipients(published.Version)
			l.pushChanges(current, func(id clustermap.NodeID) bool { return isRecipient[id] })
		}
		published = current
	}
}

// publish sends each node that is up the changes that it lacks, and waits for the answers. A node
// that misses them gets them in the response to its next heartbeat.
func (l *leader) publish() {
	l.pushChanges(l.group.getState(), func(clustermap.NodeID) bool { return true })
}

func (l *leader) pushChanges(current *state, isRecipient func(clustermap.NodeID) bool) {
	const pushTimeout = time.Second
	type push struct {
		node *clustermap.Node
		from uint64
	}
	var pushes []push
	l.mutex.Lock()
	for index := range current.Nodes {
		node := &current.Nodes[index]
		if from := l.getSession(current, node.ID).mapVersion; node.State == clustermap.NodeUp && from < current.Version && isRecipient(node.ID) {
			pushes = append(pushes, push{node, from})
		}
	}
	l.mutex.Unlock()
	bodies := map[uint64][]byte{}
	for _, pending := range pushes {
		if bodies[pending.from] == nil {
			// Every record of an applied state has been encoded before, so this cannot fail.
			bodies[pending.from], _ = json.Marshal(current.getDelta(pending.from))
		}
	}
	sched.RunParallel(l.config.Scheduler, len(pushes), func(index int) {
		node := pushes[index].node
		response, err := l.config.Transport.Call(context.Background(), node.Address, rpc.MethodPushDelta, pushTimeout, bodies[pushes[index].from])
		var version uint64
		if err == nil && json.Unmarshal(response, &version) == nil {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.getSession(current, node.ID).mapVersion = version
		}
	})
}
