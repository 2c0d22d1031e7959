package replication

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/rounds"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/transport/rpc"
)

const (
	minConfirmHedgeDelay = 3 * time.Millisecond
	maxConfirmHedgeDelay = 50 * time.Millisecond
	confirmRetryInterval = 100 * time.Millisecond
	confirmTimeout       = time.Second
	// lateConfirmTicks is how long a peer that answered late is asked last.
	lateConfirmTicks = 10
	// A round of proposals takes eight batches, and one of confirmations four. With these costs, the limiter admits 500 a second.
	proposalRoundCost, confirmRoundCost = rounds.LongPeriod, rounds.LongPeriod / 2
	// maxInlineListenerCount is the number of listeners that one task notifies.
	maxInlineListenerCount = 32
)

var errConfirmationLate = fmt.Errorf("%w: live replicas did not confirm the leader within %v", ErrOverloaded, confirmTimeout)

// failedConfirmation is a check that needs no round.
type failedConfirmation struct{ err error }

func (c failedConfirmation) Wait() error { return c.err }

// confirmation is the check of one group in one round, shared by all its callers.
type confirmation struct {
	replica *replica
	term    uint64
	id      uint64
	round   *round
	// table is the membership when the round started.
	table            *memberTable
	asked, confirmed memberSet
	err              error
	done             sched.Event
	listeners        []ConfirmationListener
}

func (c *confirmation) Wait() error {
	c.done.Wait(context.Background(), c.replica.host.scheduler, sched.Forever)
	return c.err
}

type round struct {
	checks              []*confirmation
	pendingCount        int
	startTime, nextTime time.Duration
	// isRetry is set after the hedge, which asks only further voters.
	isRetry bool
}

// confirmer runs the node's confirmation rounds. Checks that arrive while a round is in flight
// wait for the next, which starts when that round has finished or has been hedged. On a paced node, the checks of
// listeners also wait for the limiter, or for the next round of proposals, whose batches they share.
type confirmer struct {
	host *Host

	mutex  sync.Mutex
	queued []*confirmation
	// isUrgent means that a task waits for a queued check.
	isUrgent bool
	limiter  rounds.Limiter
	current  *round
	hedged   []*round
	pending  map[uint64]*confirmation
	// confirmed has the listeners whose checks the batches that are being handled have completed.
	confirmed    []ConfirmationListener
	hasConfirmed atomic.Bool
	// nextID starts at random, so that a response to an earlier boot matches no check.
	nextID  uint64
	latency latencyEstimate
}

func (r *replica) ConfirmLeadership(term uint64) Confirmation {
	if term == 0 || r.leadingTerm.Load() != term {
		return failedConfirmation{ErrNotLeader}
	}
	defer r.host.confirmer.Start()
	return r.queueCheck(term, nil)
}

func (r *replica) NotifyConfirmation(term uint64, listener ConfirmationListener) rpc.Starter {
	r.queueCheck(term, listener)
	return &r.host.confirmer
}

// queueCheck joins the check of the next round. listener may be nil.
func (r *replica) queueCheck(term uint64, listener ConfirmationListener) *confirmation {
	c := &r.host.confirmer
	c.mutex.Lock()
	defer c.mutex.Unlock()
	check := r.queuedConfirmation
	if check == nil || check.term != term {
		check = &confirmation{replica: r, term: term}
		r.queuedConfirmation, c.queued = check, append(c.queued, check)
	}
	if listener != nil {
		check.listeners = append(check.listeners, listener)
	}
	c.isUrgent = c.isUrgent || listener == nil
	return check
}

// GetLastConfirmationID returns a number that grows by one for each confirmation of a leadership. It does not block.
func (h *Host) GetLastConfirmationID() uint64 {
	h.confirmer.mutex.Lock()
	defer h.confirmer.mutex.Unlock()
	return h.confirmer.nextID
}

// Start implements rpc.Starter. If a round is running, its end starts the next one.
func (c *confirmer) Start() {
	c.mutex.Lock()
	isStarted := c.startRoundIfIdle()
	c.mutex.Unlock()
	if isStarted {
		c.host.flushPeers()
	}
}

// joinProposals precedes the sending of a round of proposals.
func (c *confirmer) joinProposals() {
	if !c.host.isPaced.Load() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.host.scheduler.Now()
	c.limiter.AddRound(now, proposalRoundCost)
	if len(c.queued) > 0 {
		c.startRound(now)
	}
}

// getStartTime returns when the queued checks get a round of their own, or sched.Forever.
func (c *confirmer) getStartTime(now time.Duration) time.Duration {
	switch {
	case c.current != nil || len(c.queued) == 0:
		return sched.Forever
	case c.isUrgent || !c.host.isPaced.Load():
		return now
	}
	return now + c.limiter.GetDelay(now)
}

func (c *confirmer) startRoundIfIdle() (isStarted bool) {
	now := c.host.scheduler.Now()
	if startTime := c.getStartTime(now); startTime > now {
		c.host.wakeTimersAt(startTime)
		return false
	}
	if c.host.payloadRate.getRate() >= minBusyPayloadRate {
		c.limiter.AddRound(now, confirmRoundCost)
	}
	c.startRound(now)
	return true
}

func (c *confirmer) startRound(now time.Duration) {
	if c.current != nil {
		c.hedged = append(c.hedged, c.current)
	}
	hedgeDelay := min(max(c.latency.getTimeout(), minConfirmHedgeDelay), maxConfirmHedgeDelay)
	started := &round{checks: c.queued, pendingCount: len(c.queued), startTime: now, nextTime: now + hedgeDelay}
	c.current, c.queued, c.isUrgent = started, nil, false
	for _, check := range started.checks {
		r := check.replica
		c.nextID++
		r.queuedConfirmation, check.id, check.round, check.table = nil, c.nextID, started, r.table.Load()
		c.pending[check.id] = check
		check.confirmed = check.table.self
		if check.term == 0 || r.leadingTerm.Load() != check.term {
			c.finishCheck(check, ErrNotLeader)
		} else if !c.queryBestFollowers(check) {
			c.finishCheck(check, ErrNoQuorum)
		}
	}
	c.host.wakeTimersAt(started.nextTime)
}

// queryBestFollowers queries live voters until they would make a quorum, and reports whether they do.
func (c *confirmer) queryBestFollowers(check *confirmation) bool {
	table, tick := check.table, c.host.tick.Load()
	for rank := range peerRankCount {
		for _, index := range table.followerOrder {
			p := table.peers[index]
			if !table.isLive(index) || p.getRank(p.isSendFailing.Load() || tick-p.lateConfirmTick.Load() < lateConfirmTicks) != rank {
				continue
			}
			if check.queryMember(index); table.hasQuorum(check.asked | table.self) {
				return true
			}
		}
	}
	return false
}

func (c *confirmation) queryMember(index int) {
	if asked := &c.table.members[index]; !asked.isLearner() {
		c.asked |= 1 << index
		c.table.peers[index].enqueue(&message{
			kind: kindConfirm, shard: c.replica.key.shard, from: c.replica.key.id, to: asked.id, term: c.term, hint: c.id,
		})
	}
}

// answerConfirmation needs no lock: the term is published before any vote in it is sent.
func (r *replica) answerConfirmation(sender *peer, m *message) {
	if term := r.confirmableTerm.Load(); term != 0 {
		sender.enqueue(&message{kind: kindConfirmResponse, shard: m.shard, from: m.to, to: m.from, hint: m.hint, flag: term > m.term})
	}
}

func (c *confirmer) handleResponse(m *message) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	check := c.pending[m.hint]
	if check == nil || check.replica.key != (replicaKey{m.shard, m.to}) {
		return
	}
	if m.flag {
		c.finishCheck(check, ErrNotLeader)
	} else if index := check.table.findIndex(m.from); index >= 0 {
		if check.confirmed |= 1 << index; check.table.hasQuorum(check.confirmed) {
			c.finishCheck(check, nil)
		}
	}
	c.startRoundIfIdle()
}

func (c *confirmer) finishCheck(check *confirmation, err error) {
	delete(c.pending, check.id)
	check.err = err
	check.done.Set()
	switch {
	case len(check.listeners) == 0:
	case err == nil:
		c.confirmed = append(c.confirmed, check.listeners...)
		c.hasConfirmed.Store(true)
	default:
		c.host.scheduler.Go(func() { notifyListeners(check.listeners, err) })
	}
	if check.round.pendingCount--; check.round.pendingCount > 0 {
		return
	}
	if err == nil {
		c.latency.addSample(min(c.host.scheduler.Now()-check.round.startTime, maxConfirmHedgeDelay))
	}
	if check.round == c.current {
		c.current = nil
	}
}

// notifyConfirmed ends the handling of a batch, since only a response can complete a check. A long
// list goes to tasks, so that it does not delay the sender's next batch.
func (c *confirmer) notifyConfirmed() {
	if !c.hasConfirmed.Load() {
		return
	}
	c.mutex.Lock()
	listeners := c.confirmed
	c.confirmed = nil
	c.hasConfirmed.Store(false)
	c.mutex.Unlock()
	for ; len(listeners) > maxInlineListenerCount; listeners = listeners[maxInlineListenerCount:] {
		group := listeners[:maxInlineListenerCount]
		c.host.scheduler.Go(func() { notifyListeners(group, nil) })
	}
	notifyListeners(listeners, nil)
}

func notifyListeners(listeners []ConfirmationListener, err error) {
	for _, listener := range listeners {
		listener.SetResult(err)
	}
	for _, listener := range listeners {
		listener.Flush()
	}
}

func (c *confirmer) getDeadline() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	deadline := c.getStartTime(c.host.scheduler.Now())
	if c.current != nil {
		deadline = c.current.nextTime
	}
	for _, hedged := range c.hedged {
		deadline = min(deadline, hedged.nextTime)
	}
	return deadline
}

func (c *confirmer) handleTimer(now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current != nil && c.current.nextTime <= now {
		c.hedged, c.current = append(c.hedged, c.current), nil
	}
	c.hedged = slices.DeleteFunc(c.hedged, func(hedged *round) bool {
		if hedged.nextTime <= now {
			// The retries of all rounds share their batches.
			hedged.nextTime = (now + confirmRetryInterval).Round(confirmRetryInterval)
			for _, check := range hedged.checks {
				if !check.done.IsSet() {
					c.retryCheck(check, now)
				}
			}
			hedged.isRetry = true
		}
		return hedged.pendingCount == 0
	})
	c.startRoundIfIdle()
}

// retryCheck asks every live voter that has not answered.
func (c *confirmer) retryCheck(check *confirmation, now time.Duration) {
	if check.replica.leadingTerm.Load() != check.term {
		c.finishCheck(check, ErrNotLeader)
		return
	}
	if now-check.round.startTime >= confirmTimeout {
		if check.table.hasLiveQuorum() {
			c.finishCheck(check, errConfirmationLate)
		} else {
			c.finishCheck(check, ErrNoQuorum)
		}
		return
	}
	for _, index := range check.table.followerOrder {
		if !check.confirmed.contains(index) && check.table.isLive(index) {
			wasAsked := check.asked.contains(index)
			if wasAsked {
				check.table.peers[index].lateConfirmTick.Store(c.host.tick.Load())
			}
			if !wasAsked || check.round.isRetry {
				check.queryMember(index)
			}
		}
	}
}
