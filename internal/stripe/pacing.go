package stripe

import (
	"sync/atomic"
	"time"

	"stripeseal/internal/admission"
	"stripeseal/internal/chunkstore"
)

// Urgency says whether a client waits for a stripe.
type Urgency uint8

const (
	// Paced spreads a stripe's chunks over time. Sent at once, they would fill the node's network
	// link and delay every write behind them. See journal/seal-pacing.md.
	Paced Urgency = iota
	// Immediate sends all chunks at once.
	Immediate
)

// maxPacedStripeCount is the number of concurrent stripes above which none is paced.
const maxPacedStripeCount = 3

// pacer raises the governor's rate with the square of the node's concurrent stripes, so that it never
// limits throughput.
type pacer struct {
	governor    *admission.Governor
	stripeCount atomic.Int64
}

// getSendRate returns the bytes a second at which a stripe's chunks leave, or 0 for no limit.
func (p *pacer) getSendRate(urgency Urgency) int64 {
	count := max(p.stripeCount.Load(), 1)
	if urgency == Immediate || count > maxPacedStripeCount {
		return 0
	}
	return int64(p.governor.GetRate(admission.StripeSend)) * count * count
}

// getChunkInterval returns the time between the starts of two chunk writes of one stripe.
func (p *pacer) getChunkInterval(chunkSize int, urgency Urgency) time.Duration {
	rate := p.getSendRate(urgency)
	if rate == 0 {
		return 0
	}
	return time.Duration(chunkSize) * time.Second / time.Duration(rate)
}

// getRebuildRate returns the bytes a second of a rebuild's reads and of its writes, or 0 for no limit.
// margin is the number of further chunks that the segment can lose.
func (p *pacer) getRebuildRate(margin int) int64 {
	rate := int64(p.governor.GetRate(admission.Repair))
	if margin <= 0 {
		return 2 * rate
	}
	return rate
}

// getChunkClient returns s.Chunks, paced unless bytesPerSecond is 0.
func (s *store) getChunkClient(bytesPerSecond int64) chunkstore.Client {
	if bytesPerSecond == 0 {
		return s.Chunks
	}
	return s.Chunks.NewPaced(bytesPerSecond)
}
