package replication

import (
	"context"
	"errors"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/journal"
	"stripeseal/internal/transport/rpc"
)

const (
	tickInterval = 100 * time.Millisecond
	// baseTimeoutTicks without a batch, which is 500 to 600 ms, make a peer or a leader dead.
	baseTimeoutTicks = 6
	// maxExtraTimeout limits what late ticks add to the timeout.
	maxExtraTimeout = 2 * time.Second
	// positionSaveTicks and positionSaveDelay together bound the age of the durable journal positions.
	positionSaveTicks = 10
	positionSaveDelay = time.Second
)

var callTimeouts = map[rpc.Method]time.Duration{
	rpc.MethodCheckRemoval: 2 * time.Second,
	rpc.MethodQueryHolder:  10 * time.Second,
	rpc.MethodReadParts:    2 * time.Second, rpc.MethodStoreParts: 10 * time.Second, rpc.MethodQueryTail: 500 * time.Millisecond,
	rpc.MethodRaftSnapshot: time.Minute, rpc.MethodEraseJournal: 10 * time.Minute,
}

var errReplicaMissing = errors.New("node does not have the replica")

// flushPeers sends what an event has enqueued.
func (h *Host) flushPeers() {
	for _, p := range h.peers.list() {
		if p.hasOutput.Load() {
			p.flush()
		}
	}
}

func (h *Host) handleBatch(request rpc.Request) {
	reader, err := newReaderOfVersion(request.Body, batchVersion)
	if err == nil && h.isConnected() {
		err = h.processBatch(reader)
		h.flushPeers()
		h.confirmer.notifyConfirmed()
	}
	if err != nil {
		h.config.Logger.Warn("dropped a replication batch", "error", err)
	}
}

func (h *Host) processBatch(reader *wire.Reader) error {
	received := readBatch(reader)
	if reader.Err() != nil || received.sender == h.config.NodeID {
		return wire.ErrMalformed
	}
	if received.recipient != h.config.NodeID {
		return nil
	}
	sender := h.getPeer(received.sender)
	if !sender.acceptBatch(&received) {
		return nil
	}
	for messages := wire.NewReader(received.messages); messages.Len() > 0; {
		m := readMessage(messages, reader, received.sender, h.config.NodeID)
		if messages.Err() != nil {
			return messages.Err()
		}
		if m.kind == kindClockQuery || m.kind == kindClockReading {
			sender.handleClockMessage(&m)
			continue
		}
		if m.kind != kindLeaderHeartbeat {
			h.noteActivity()
		}
		switch r := h.findReplica(replicaKey{m.shard, m.to}); {
		case m.kind == kindConfirmResponse:
			h.confirmer.handleResponse(&m)
		case r == nil && m.kind == kindAppend:
			sender.enqueue(&message{kind: kindSnapshotRequest, shard: m.shard, from: m.to, to: m.from, term: m.term})
		case r == nil:
		case m.kind == kindConfirm:
			r.answerConfirmation(sender, &m)
		default:
			r.receiveMessage(&m)
		}
	}
	return nil
}

// registerHandler serves a call whose request starts with the version and a replicaKey.
func (h *Host) registerHandler(method rpc.Method, handler func(replicaKey, *wire.Reader) ([]byte, error)) {
	h.config.Server.Handle(method, func(request rpc.Request) ([][]byte, error) {
		reader, err := newVersionedReader(request.Body)
		if err != nil {
			return nil, err
		}
		if failure := h.failure.Load(); failure != nil {
			return nil, *failure
		}
		response, err := handler(readReplicaKey(reader), reader)
		return [][]byte{response}, err
	})
}

// callPeer is the counterpart of registerHandler. The peer may be this node.
func (h *Host) callPeer(p *peer, method rpc.Method, key replicaKey, body ...[]byte) ([]byte, error) {
	body = append([][]byte{key.appendTo([]byte{formatVersion})}, body...)
	return h.config.Transport.Call(context.Background(), p.getAddress(), method, callTimeouts[method], body...)
}

// runTicker polls the replicas at every tick, and whenever liveness or the map has changed.
func (h *Host) runTicker() {
	var knownMap *clustermap.Map
	var lateness time.Duration
	h.tick.period.Store(&tickPeriod{tickCount: 1, startTime: h.scheduler.Now() - tickInterval})
	for h.failure.Load() == nil {
		current := h.config.Maps.GetMap()
		if current != knownMap {
			knownMap = current
			h.startIdentityRecord(current)
			for _, p := range h.peers.list() {
				p.applyMap(current)
			}
		}
		if now, period := h.scheduler.Now(), h.tick.period.Load(); now >= period.getEndTime() {
			// Late ticks mean that the CPU is overloaded, probably on the peers too.
			lateness = min(max(lateness-lateness/16, now-period.getEndTime()), maxExtraTimeout/2)
			h.timeoutTicks.Store(baseTimeoutTicks + max(int64(2*lateness/tickInterval), h.commonMarginTicks))
			h.tick.period.Store(h.planPeriod(period.firstTick+period.tickCount, now))
			h.startTick()
		}
		for _, r := range h.replicas.list() {
			r.poll(current)
		}
		for _, p := range h.peers.list() {
			p.flush()
		}
		h.shortenIdlePeriod()
		h.pollSignal.Wait(context.Background(), h.tick.period.Load().getEndTime()-h.scheduler.Now())
	}
}

func (h *Host) startTick() {
	tick := h.tick.Load()
	h.refreshUsage()
	h.payloadRate.startTick()
	h.detectStalledReads(tick)
	h.updateIndexBacklog(tick)
	roundTrips, margins := make([]roundTripMeter, 0, 2*clustermap.VoterCount), make([]int64, 0, 2*clustermap.VoterCount)
	for _, p := range h.peers.list() {
		roundTrip, marginTicks := p.startTick(tick)
		if margins = append(margins, marginTicks); p.isLive.Load() {
			roundTrips = append(roundTrips, roundTrip)
		}
	}
	h.updateRoundTrips(roundTrips)
	h.commonMarginTicks = findCommonMargin(margins)
	if h.needsRollbackMarker() {
		h.rollbackMarkerSignal.Notify()
	}
	if tick-h.positionSaveTick >= positionSaveTicks && h.hasUnsavedPositions.Load() {
		h.positionSaveTick = tick
		h.savePositions(positionSaveDelay)
		h.logSizeSinceLogTruncation.Add(1)
	}
}

func (h *Host) savePositions(maxDelay time.Duration) journal.Sequence {
	return h.journal.Append(journal.Record{Log: h.encodePositionsRecord(), Cause: device.CauseJournal, MaxDelay: maxDelay})
}

// wakeTimersAt makes the timer task run at deadline at the latest.
func (h *Host) wakeTimersAt(deadline time.Duration) {
	if int64(deadline) < h.timerDeadline.Load() {
		h.timerSignal.Notify()
	}
}

// runTimers serves the deadlines that are finer than a tick: hedges and campaigns.
func (h *Host) runTimers() {
	for {
		now := h.scheduler.Now()
		for _, r := range h.replicas.list() {
			if r.getDeadline() <= now {
				r.handleTimer()
			}
		}
		h.confirmer.handleTimer(now)
		h.flushPeers()
		// A deadline that is set during the scan below notifies the signal.
		h.timerDeadline.Store(int64(sched.Forever))
		timeout := h.confirmer.getDeadline()
		for _, r := range h.replicas.list() {
			timeout = min(timeout, r.getDeadline())
		}
		h.timerDeadline.Store(int64(timeout))
		if timeout != sched.Forever {
			timeout -= h.scheduler.Now()
		}
		h.timerSignal.Wait(context.Background(), timeout)
	}
}

// queueCompletion is called by the journal's writer, which must not be delayed by Raft.
func (h *Host) queueCompletion(r *replica) {
	if r.durableWriteCount.Add(1) == 1 {
		h.durableMutex.Lock()
		h.durableReplicas = append(h.durableReplicas, r)
		h.durableMutex.Unlock()
		h.durableSignal.Notify()
	}
}

// runCompletions delivers the responses of durable records, in one batch for each peer.
func (h *Host) runCompletions() {
	var replicas []*replica
	for {
		h.durableSignal.Wait(context.Background(), sched.Forever)
		h.durableMutex.Lock()
		replicas, h.durableReplicas = h.durableReplicas, replicas[:0]
		h.durableMutex.Unlock()
		h.refreshUsage()
		for _, r := range replicas {
			if count := r.durableWriteCount.Swap(0); !h.hasFinalPosition.Load() {
				r.completeWrites(int(count))
			}
		}
		clear(replicas)
		h.flushPeers()
	}
}

// syncThrough returns once the record at sequence is durable, cutting short its MaxDelay. The journal position
// then covers it.
func (h *Host) syncThrough(sequence journal.Sequence) error {
	if h.journal.GetDurableSequence() < sequence {
		durable := h.scheduler.NewSignal()
		h.journal.Append(journal.Record{Log: emptyRecord, Cause: device.CauseJournal, OnDurable: durable.Notify})
		for !durable.Wait(context.Background(), time.Second) {
			if failure := h.failure.Load(); failure != nil {
				return *failure
			}
		}
	}
	raiseTo(&h.positionSequence, uint64(sequence))
	return nil
}
