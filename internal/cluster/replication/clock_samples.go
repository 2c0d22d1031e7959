package replication

import "time"

// PeerClocks dates the receipts of a node by the clocks of its peers. Its methods must not block.
type PeerClocks interface {
	// RequestSamples is called after each log append and each load of a state machine.
	RequestSamples()
	// GetLastEventTime returns the local time after which samples are needed.
	GetLastEventTime() time.Duration
	// AddSample takes a wall time, in Unix nanoseconds, that the node at address has read after the local time sentAt.
	AddSample(address string, wallTime, sentAt time.Duration)
}

// minClockQueryInterval separates two queries to one peer.
const minClockQueryInterval = 2 * time.Millisecond

// clockExchange is the samples that the batches of one peer carry. They never cause a batch.
type clockExchange struct {
	// The queries from firstQueryTime to lastQueryTime were sent to address.
	address                       string
	firstQueryTime, lastQueryTime time.Duration
	// reading answers the peer's first query since the last batch, unless its kind is 0.
	reading message
}

func (h *Host) reportReceipt() {
	if h.config.PeerClocks != nil {
		h.config.PeerClocks.RequestSamples()
	}
}

// addClockMessages ends the batch that is about to leave for address. It requires the mutex.
func (p *peer) addClockMessages(address string) {
	h, exchange := p.host, &p.clock
	if exchange.reading.kind != 0 {
		p.addMessage(&exchange.reading)
		exchange.reading.kind = 0
	}
	if h.config.PeerClocks == nil || h.config.PeerClocks.GetLastEventTime() <= exchange.lastQueryTime || !h.hasLevel3() {
		return
	}
	now := h.scheduler.Now()
	if now-exchange.lastQueryTime < minClockQueryInterval {
		return
	}
	if exchange.lastQueryTime = now; address != exchange.address {
		exchange.address, exchange.firstQueryTime = address, now
	}
	p.addMessage(&message{kind: kindClockQuery, term: h.boots.getCurrent().bootID, hint: uint64(now)})
}

func (p *peer) handleClockMessage(m *message) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	h, exchange, sentAt := p.host, &p.clock, time.Duration(m.hint)
	switch {
	case m.kind == kindClockQuery && exchange.reading.kind == 0:
		exchange.reading = message{kind: kindClockReading, term: m.term, hint: m.hint, index: uint64(h.scheduler.WallTime().UnixNano())}
	case m.kind == kindClockQuery, m.term != h.boots.getCurrent().bootID, exchange.address == "":
	case sentAt >= exchange.firstQueryTime && sentAt <= exchange.lastQueryTime:
		h.config.PeerClocks.AddSample(exchange.address, time.Duration(m.index), sentAt)
	}
}
