package replication

import (
	"sync/atomic"
	"time"
)

// The leaders of a voter propose aligned rounds at the same time, so that it syncs their entries together.
// See journal/decisions/aligned-rounds.md.

const (
	// gatherDelay is the MaxDelay of an aligned entry. It allows for the jitter of timers and for small clock offsets.
	gatherDelay = 1500 * time.Microsecond
	// MinSharedPayloadRate is in records with payloads a second. Below it, under a fifth of them would share a sync.
	MinSharedPayloadRate = 25
	// payloadRateTicks is the number of ticks over which payloadRate averages.
	payloadRateTicks = 10
)

// payloadRate measures how often a node stores payloads.
type payloadRate struct {
	// recentCount counts the records with payloads, and decays at each tick.
	recentCount atomic.Int64
}

func (p *payloadRate) addRecord() { p.recentCount.Add(payloadRateTicks) }

func (p *payloadRate) startTick() {
	p.recentCount.Add(-(p.recentCount.Load() + payloadRateTicks - 1) / payloadRateTicks)
}

func (p *payloadRate) getRate() int {
	const countPerRate = payloadRateTicks * payloadRateTicks * tickInterval / time.Second
	return int(p.recentCount.Load() / int64(countPerRate))
}

// GetPayloadRate implements Replica.
func (r *replica) GetPayloadRate() int { return r.host.payloadRate.getRate() }
