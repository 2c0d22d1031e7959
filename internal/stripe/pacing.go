package stripe

import (
	"sync/atomic"
	"time"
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

const (
	// pacedBytesPerSecond is the rate of a stripe that is the only one being written.
	pacedBytesPerSecond = 32 << 20
	// maxPacedStripeCount is the number of concurrent stripes above which none is paced.
	maxPacedStripeCount = 3
)

// pacer raises the rate with the square of the node's concurrent stripes, so that it never limits
// throughput.
type pacer struct{ stripeCount atomic.Int64 }

// getChunkInterval returns the time between the starts of two chunk writes of one stripe.
func (p *pacer) getChunkInterval(chunkSize int, urgency Urgency) time.Duration {
	count := max(p.stripeCount.Load(), 1)
	if urgency == Immediate || count > maxPacedStripeCount {
		return 0
	}
	return time.Duration(chunkSize) * time.Second / time.Duration(pacedBytesPerSecond*count*count)
}
