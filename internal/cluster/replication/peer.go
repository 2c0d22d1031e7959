package replication

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/rpc"
)

const (
	// maxBatchSize is the size at which a batch is sent without waiting for the end of an event.
	maxBatchSize = 4 << 20
	// Larger payloads are sent by a task of their own, so that the copies into the followers' sockets
	// overlap, and delay neither the next proposal nor the next apply.
	maxInlinePayloadSize = 32 << 10
	// maxPositionCount is the number of incarnations of a peer that are remembered.
	maxPositionCount = 4
	// heartbeatLingerTicks is how long heartbeats continue after the last need for them.
	heartbeatLingerTicks = 20
	// unreachableTicks is the silence after which a peer is dead if sending to it fails too.
	unreachableTicks = 2
	// neverTick precedes every tick by more than any timeout.
	neverTick = -1 << 40
)

// peer is another node: its liveness, its journal position and the batch that is being built for it. The peer
// with this node's own ID is never live, and stands for earlier incarnations.
type peer struct {
	host *Host
	node clustermap.NodeID

	// isLive means that batches arrive in both directions.
	isLive atomic.Bool
	// livenessTick is when isLive last changed.
	livenessTick              atomic.Int64
	incarnation               atomic.Uint64
	bootID                    atomic.Uint64
	space                     atomic.Uint64
	isSendFailing             atomic.Bool
	declinesLeadership        atomic.Bool
	declinesOptionalTransfers atomic.Bool
	isFullOfLeaders           atomic.Bool
	// isDemoted is clustermap.Node.IsDemoted. No request waits for such a peer while others can replace it.
	isDemoted atomic.Bool
	// isLate means that a copy entry has replaced a fragment of the peer, which has acknowledged nothing since.
	isLate atomic.Bool
	// batchTick is when the last batch arrived. lastReceiveTick adds the ticks that the peer then skipped.
	batchTick, lastReceiveTick atomic.Int64
	// neededTick is when a replica of this node last depended on the peer.
	neededTick atomic.Int64
	// returnTick is the tick until which the peer gets only those leaderships that their leader must give up.
	returnTick atomic.Int64
	// lateConfirmTick is when the peer last failed to answer a confirmation in time.
	lateConfirmTick atomic.Int64
	address         atomic.Pointer[string]
	hasOutput       atomic.Bool

	mutex sync.Mutex
	// positions has the highest journal position of each incarnation; the last heard incarnation comes last.
	// The peer with this node's own ID has its last boots instead; see journalBoot.
	positions               []journalPosition
	checkedPosition         journalPosition
	isReceivingFromThisNode bool
	requestedTick           int64
	challengeTick           int64
	isHeartbeatDue          bool
	margin                  timeoutMargin
	// hasTraffic means that a batch has left in this tick for another cause than a heartbeat.
	hasTraffic bool
	// isHeartbeatHeld means that the heartbeat and the claims wait for such a batch, or for the next tick.
	isHeartbeatHeld bool
	messages        []byte
	contents        batchContents
	payloads        [][]byte
	payloadSize     int
	clock           clockExchange
}

func newPeer(host *Host, node clustermap.NodeID) *peer {
	p := &peer{host: host, node: node, requestedTick: neverTick, challengeTick: neverTick}
	p.batchTick.Store(neverTick)
	p.lastReceiveTick.Store(neverTick)
	p.neededTick.Store(neverTick)
	p.lateConfirmTick.Store(neverTick)
	p.livenessTick.Store(host.tick.Load())
	p.applyMap(host.config.Maps.GetMap())
	return p
}

func (p *peer) applyMap(current *clustermap.Map) {
	if current != nil && current.GetNode(p.node) != nil {
		p.address.Store(new(current.GetNode(p.node).Address))
		p.isDemoted.Store(current.IsDemoted(p.node))
	}
}

// peerRank orders the peers that can answer a request, best first.
type peerRank int

const (
	peerTimely peerRank = iota
	peerLate
	peerDemoted
	peerRankCount
)

// getRank takes the caller's own evidence as isLate.
func (p *peer) getRank(isLate bool) peerRank {
	switch {
	case p.isDemoted.Load():
		return peerDemoted
	case isLate:
		return peerLate
	}
	return peerTimely
}

// offerAddress sets the address if none is known.
func (p *peer) offerAddress(address string) {
	if address != "" && p.address.Load() == nil {
		p.address.CompareAndSwap(nil, new(address))
	}
}

func (p *peer) getAddress() string {
	if address := p.address.Load(); address != nil {
		return *address
	}
	return ""
}

func (p *peer) getSpace() journalSpace { return journalSpace(p.space.Load()) }

func (p *peer) isUnreachable() bool {
	return p.isSendFailing.Load() && p.host.tick.Load()-p.batchTick.Load() >= unreachableTicks
}

func (p *peer) hasReceived() bool {
	return p.host.tick.Load()-p.lastReceiveTick.Load() < p.host.timeoutTicks.Load() && !p.isUnreachable()
}

// updateLiveness is called with the mutex held.
func (p *peer) updateLiveness() {
	if isLive := p.isReceivingFromThisNode && p.hasReceived(); isLive != p.isLive.Load() {
		p.livenessTick.Store(p.host.tick.Load())
		p.isLive.Store(isLive)
		p.host.noteActivity()
		p.host.pollSignal.Notify()
	}
}

// startTick updates the liveness, and returns the round trips and the timeout margin. The heartbeat leaves with the next flush.
func (p *peer) startTick(tick int64) (roundTrip roundTripMeter, marginTicks int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.updateLiveness()
	p.isHeartbeatHeld = p.hasTraffic && !p.isHeartbeatDue && p.host.isPaced.Load() && !p.host.tick.period.Load().isIdle
	p.hasTraffic = false
	if tick-max(p.neededTick.Load(), p.requestedTick) < heartbeatLingerTicks {
		p.isHeartbeatDue = true
	}
	return p.clock.roundTrip, p.margin.getTicks(tick)
}

// markNeeded keeps the heartbeats going, and sends the first one without waiting for a tick.
func (p *peer) markNeeded(tick int64) {
	if p.neededTick.Load() != tick && tick-p.neededTick.Swap(tick) >= heartbeatLingerTicks {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.scheduleHeartbeat()
	}
}

func (p *peer) scheduleHeartbeat() {
	p.isHeartbeatDue, p.isHeartbeatHeld = true, false
	p.hasOutput.Store(true)
}

// acceptBatch records a batch's header, and reports whether its messages may be processed.
func (p *peer) acceptBatch(received *batch) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	tick := p.host.tick.Load()
	if received.hasHeartbeat && !p.checkOwnPosition(&received.heartbeat, tick) {
		return false
	}
	if !p.advancePosition(received) {
		if p.challengeTick != tick {
			p.challengeTick = tick
			p.scheduleHeartbeat()
		}
		return false
	}
	if p.bootID.Load() == received.journalPosition.bootID {
		p.margin.addSilence(tick-p.lastReceiveTick.Load(), tick)
		if !p.hasReceived() && tick-p.neededTick.Load() < heartbeatLingerTicks {
			p.returnTick.Store(tick + returnDelayTicks)
		}
	}
	if !p.hasReceived() || p.bootID.Load() != received.journalPosition.bootID {
		p.isReceivingFromThisNode = false
		p.updateLiveness()
		p.incarnation.Store(received.journalPosition.incarnation)
		p.bootID.Store(received.journalPosition.bootID)
		p.scheduleHeartbeat()
	}
	p.batchTick.Store(tick)
	p.lastReceiveTick.Store(tick + received.skippedTickCount)
	p.space.Store(uint64(received.space))
	if peerHeartbeat := &received.heartbeat; received.hasHeartbeat {
		p.isReceivingFromThisNode = peerHeartbeat.hearsRecipient && peerHeartbeat.recipientPosition.bootID == p.host.boots.getCurrent().bootID
		p.declinesOptionalTransfers.Store(peerHeartbeat.declinesOptionalTransfers)
		p.isFullOfLeaders.Store(peerHeartbeat.isFullOfLeaders)
		// A demoted peer may be unable to receive the map that says so.
		declines := peerHeartbeat.declinesLeadership || p.isDemoted.Load()
		p.declinesLeadership.Store(declines || received.space.isSSDNearlyFull() && !p.host.getSpace().isSSDNearlyFull())
		p.updateLiveness()
	}
	return true
}

// checkOwnPosition takes the node out of service if the peer remembers a state that it does not have.
func (p *peer) checkOwnPosition(peerHeartbeat *heartbeat, tick int64) bool {
	p.offerAddress(peerHeartbeat.address)
	if peerHeartbeat.isRequest {
		p.requestedTick = tick
	}
	own, recorded := p.host.getPosition(), peerHeartbeat.recipientPosition
	if recorded.incarnation != own.incarnation {
		return true
	}
	if !p.host.hasPosition(recorded) {
		p.host.fail(fmt.Errorf("%w: node %d has seen boot %d at journal sequence %d", ErrRolledBack, p.node, recorded.epoch, recorded.sequence))
		return false
	}
	if recorded.bootID != own.bootID && recorded != p.checkedPosition {
		p.checkedPosition = recorded
		p.scheduleHeartbeat()
	}
	return true
}

// advancePosition moves to another boot only once that boot has checked the current journal position.
func (p *peer) advancePosition(received *batch) bool {
	recorded := p.selectPosition(received.journalPosition)
	isSameBoot := recorded.bootID == received.journalPosition.bootID
	if !isSameBoot && received.heartbeat.checkedPosition != *recorded {
		return false
	}
	if !isSameBoot || received.journalPosition.sequence > recorded.sequence {
		*recorded = received.journalPosition
		p.host.hasUnsavedPositions.Store(true)
	}
	return true
}

// selectPosition moves the journal position of an incarnation to the end of journal positions, adding initial if there is none.
func (p *peer) selectPosition(initial journalPosition) *journalPosition {
	index := slices.IndexFunc(p.positions, func(m journalPosition) bool { return m.incarnation == initial.incarnation })
	if index < 0 {
		p.positions = append(p.positions[max(0, len(p.positions)+1-maxPositionCount):], initial)
		p.host.hasUnsavedPositions.Store(true)
	} else if last := len(p.positions) - 1; index != last {
		p.positions[index], p.positions[last] = p.positions[last], p.positions[index]
	}
	return &p.positions[len(p.positions)-1]
}

func (p *peer) getPositions() []journalPosition {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.positions)
}

// enqueue adds a message to the batch. The caller ends its event with Host.flushPeers.
func (p *peer) enqueue(sent *message) {
	if sent.kind != kindLeaderHeartbeat {
		p.host.noteActivity()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addMessage(sent)
	for _, part := range sent.payloads {
		p.payloads = append(p.payloads, part)
		p.payloadSize += len(part)
	}
	if len(p.messages)+p.payloadSize >= maxBatchSize {
		p.sendBatch()
	} else {
		p.hasOutput.Store(true)
	}
}

// addMessage requires the mutex.
func (p *peer) addMessage(sent *message) {
	p.messages = sent.appendTo(p.messages)
	p.contents[sent.kind.getTrafficKind()]++
}

func (p *peer) flush() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasOutput.Store(false)
	if p.payloadSize > maxInlinePayloadSize {
		p.host.scheduler.Go(func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.sendPending()
		})
		return
	}
	p.sendPending()
}

func (p *peer) sendPending() {
	if p.contents.getCause() != trafficHeartbeat || !p.isHeartbeatHeld && (p.isHeartbeatDue || len(p.messages) > 0) {
		p.sendBatch()
	}
}

func (p *peer) sendBatch() {
	h, address := p.host, p.getAddress()
	p.addClockMessages(address)
	sent := batch{sender: h.config.NodeID, recipient: p.node, journalPosition: h.getPosition(), space: h.getSentSpace(), hasHeartbeat: p.isHeartbeatDue, messages: p.messages}
	sent.skippedTickCount = h.tick.getSkippedCount()
	if sent.hasHeartbeat {
		tick := h.tick.Load()
		sent.heartbeat = heartbeat{
			address: h.self.getAddress(), isRequest: tick-p.neededTick.Load() < heartbeatLingerTicks, hearsRecipient: p.hasReceived(),
			declinesLeadership: tick < h.declineLeadershipTick.Load() || h.mustHandOver(), checkedPosition: p.checkedPosition,
			declinesOptionalTransfers: h.declinesOptionalTransfers(tick), isFullOfLeaders: h.isFullOfLeaders(),
		}
		if len(p.positions) > 0 {
			sent.heartbeat.recipientPosition = p.positions[len(p.positions)-1]
		}
	}
	if address != "" && p != h.self && h.isConnected() {
		body := append(append(make([][]byte, 0, 1+len(p.payloads)), sent.encode()), p.payloads...)
		p.isSendFailing.Store(!h.config.Transport.Send(address, rpc.MethodRaftBatch, body...))
		h.counters.traffic.addBatch(&p.contents)
	}
	p.hasTraffic, p.isHeartbeatHeld = p.hasTraffic || p.contents.getCause() != trafficHeartbeat, false
	clear(p.contents[:])
	clear(p.payloads)
	p.messages, p.payloads, p.payloadSize, p.isHeartbeatDue = p.messages[:0], p.payloads[:0], 0, false
}
