package replication

import "time"

// PeerClocks dates the receipts of a node by the clocks of its peers. Its methods must not block.
type PeerClocks interface {
	// RequestSamples is called after each log append and each load of a state machine.
	RequestSamples()
	// GetLastEventTime returns the local time after which samples are needed.
	GetLastEventTime() time.Duration
	// NoteQuery announces a sample of the live node at address, which may arrive only with its next heartbeat.
	NoteQuery(address string, sentAt time.Duration)
	// AddSample takes a wall time, in Unix nanoseconds, that the node at address has read after the local time sentAt.
	AddSample(address string, wallTime, sentAt time.Duration)
}

const (
	// minClockQueryInterval separates two queries to one peer.
	minClockQueryInterval = 2 * time.Millisecond
	// An active node without events sends a query after maxClockQueryInterval, which measures the round trip.
	maxClockQueryInterval = 500 * time.Millisecond
	// maxClockReadingCount is the number of queries that one batch answers.
	maxClockReadingCount = 64
)

// clockExchange is the samples that the batches of one peer carry. They never cause a batch.
type clockExchange struct {
	// The queries from firstQueryTime to lastQueryTime were sent to address.
	address                       string
	firstQueryTime, lastQueryTime time.Duration
	roundTrip                     roundTripMeter
	// readings answer the peer's queries since the last batch. The last of those arrived at lastArrivalTime.
	readings        []message
	lastArrivalTime time.Duration
}

func (h *Host) reportReceipt() {
	if h.config.PeerClocks != nil {
		h.config.PeerClocks.RequestSamples()
	}
}

// addClockMessages ends the batch that is about to leave for address. It requires the mutex.
func (p *peer) addClockMessages(address string) {
	h, exchange, now := p.host, &p.clock, p.host.scheduler.Now()
	p.addClockReadings(now)
	age := now - exchange.lastQueryTime
	if h.config.PeerClocks == nil || age < minClockQueryInterval || !h.hasLevel3() {
		return
	}
	if h.config.PeerClocks.GetLastEventTime() <= exchange.lastQueryTime && (age < maxClockQueryInterval || !h.isActive(h.tick.Load())) {
		return
	}
	if exchange.lastQueryTime = now; address != exchange.address {
		exchange.address, exchange.firstQueryTime = address, now
	}
	p.addMessage(&message{kind: kindClockQuery, term: h.boots.getCurrent().bootID, hint: uint64(now)})
	if p.isLive.Load() {
		h.config.PeerClocks.NoteQuery(address, now)
	}
}

// addClockReadings answers the last query a second time, with the time at which the batch leaves.
func (p *peer) addClockReadings(now time.Duration) {
	exchange := &p.clock
	if len(exchange.readings) == 0 {
		return
	}
	for index := range exchange.readings {
		p.addMessage(&exchange.readings[index])
	}
	final := exchange.readings[len(exchange.readings)-1]
	final.flag, final.index, final.commit = true, uint64(p.host.scheduler.WallTime().UnixNano()), uint64(now-exchange.lastArrivalTime)
	p.addMessage(&final)
	exchange.readings = exchange.readings[:0]
}

func (p *peer) handleClockMessage(m *message) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	h, exchange, sentAt := p.host, &p.clock, time.Duration(m.hint)
	switch {
	case m.kind == kindClockQuery && len(exchange.readings) < maxClockReadingCount:
		wallTime := uint64(h.scheduler.WallTime().UnixNano())
		exchange.readings = append(exchange.readings, message{kind: kindClockReading, term: m.term, hint: m.hint, index: wallTime})
		exchange.lastArrivalTime = h.scheduler.Now()
	case m.kind == kindClockQuery, m.term != h.boots.getCurrent().bootID, exchange.address == "":
	case sentAt >= exchange.firstQueryTime && sentAt <= exchange.lastQueryTime:
		h.config.PeerClocks.AddSample(exchange.address, time.Duration(m.index), sentAt)
		if m.flag {
			exchange.roundTrip.addSample(h.scheduler.Now()-sentAt-time.Duration(m.commit), h.tick.Load())
		}
	}
}
