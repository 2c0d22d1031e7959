package stripe

import (
	"sync/atomic"
	"time"

	"stripeseal/internal/base/admission"
)

// Urgency says whether a client waits for a stripe.
type Urgency uint8

const (
	// Paced spreads a stripe's chunks over time. Sent at once, they would fill the node's network
	// link and delay every write behind them. See journal/decisions/seal-pacing.md.
	Paced Urgency = iota
	// Immediate sends all chunks at once.
	Immediate
	// Reserved is Paced with chunkstore.Client.WriteReserved.
	Reserved
)

// maxPacedStripeCount is the number of concurrent stripes above which none is paced.
const maxPacedStripeCount = 3

// pacer raises the governor's rate with the square of the node's concurrent stripes, so that it never
// limits throughput.
type pacer struct {
	governor    *admission.Governor
	stripeCount atomic.Int64
}

// getChunkInterval returns the time between the starts of two chunk writes of one stripe.
func (p *pacer) getChunkInterval(chunkSize int, urgency Urgency) time.Duration {
	count := max(p.stripeCount.Load(), 1)
	if urgency == Immediate || count > maxPacedStripeCount {
		return 0
	}
	rate := p.governor.GetRate(admission.StripeSend) * float64(count*count)
	if rate == 0 {
		return 0
	}
	return time.Duration(float64(chunkSize) / rate * float64(time.Second))
}

// getSourceInterval returns the time between the starts of two chunk reads of one rebuild. Chunks that arrive
// together take all threads and the whole link of the node, and each write needs all five voters.
func (p *pacer) getSourceInterval(chunkSize int) time.Duration {
	const rateMultiple, minRate = 4, 128 << 20
	rate := p.governor.GetRate(admission.Repair)
	if rate == 0 {
		return 0
	}
	return time.Duration(float64(chunkSize) / max(rateMultiple*rate, minRate) * float64(time.Second))
}
