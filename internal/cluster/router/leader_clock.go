package router

import (
	"time"

	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
)

const (
	maxClockAge = 10 * time.Second
	// The round trip of a reading makes a late write's deadline earlier. Above maxClockError, it takes up to maxClockReadCount.
	maxClockError     = 20 * time.Millisecond
	maxClockReadCount = 3
)

// leaderClock is a reading of the monotonic clock of a term's leader, taken between requestedAt and receivedAt.
type leaderClock struct {
	term                             uint64
	reading, requestedAt, receivedAt time.Duration
}

// convertTime returns the bounds of a local time on the leader's clock.
func (c leaderClock) convertTime(local time.Duration) (earliest, latest time.Duration) {
	drift := (local - c.receivedAt).Abs() / clock.DriftDivisor
	return c.reading + local - c.receivedAt - drift, c.reading + local - c.requestedAt + drift
}

func (c leaderClock) isOld(now time.Duration) bool { return now-c.receivedAt > maxClockAge }

func (c leaderClock) getRoundTripTime() time.Duration { return c.receivedAt - c.requestedAt }

// update keeps the recent reading with the shortest round trip, unless a later one contradicts it.
func (c *leaderClock) update(other leaderClock) {
	earliest, _ := c.convertTime(other.requestedAt)
	_, latest := c.convertTime(other.receivedAt)
	isContradicted := other.reading < earliest || other.reading > latest
	isBetter := isContradicted || c.isOld(other.receivedAt) || other.getRoundTripTime() <= c.getRoundTripTime()
	if other.term > c.term || other.term == c.term && isBetter {
		*c = other
	}
}

// readLeaderClock returns a reading for a fence of term that the write has already received. The
// reading has another term if node does not lead in that one.
//
// A write that may be abandoned is judged by the result, so it takes no cached reading. A pause of the
// leader's clock before a new reading only makes its deadline earlier, and its fence covers the time after it.
func (w *writeState) readLeaderClock(node *clustermap.Node, term uint64, mayBeAbandoned bool) (best leaderClock, _ error) {
	w.router.mutex.Lock()
	// Another reading would be no better than twice the median ping. Under overload, each late write would take all three.
	cached, maxError := w.shard.clock, max(maxClockError, 2*w.router.pingTimeout.getTimeout(w.router.scheduler.Now())/lateFactor)
	w.router.mutex.Unlock()
	if !mayBeAbandoned && cached.term == term && !cached.isOld(w.router.scheduler.Now()) {
		return cached, nil
	}
	for range maxClockReadCount {
		clock, err := w.fetchFence(node, nil)
		if err != nil || clock.term != term {
			return clock, err
		}
		if best.update(clock); !mayBeAbandoned || best.getRoundTripTime() <= maxError {
			break
		}
	}
	return best, nil
}
