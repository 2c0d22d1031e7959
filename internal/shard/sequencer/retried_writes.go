package sequencer

import (
	"slices"
	"time"

	"stripeseal/internal/shard/state"
)

// A leader that fails takes the exact starts of its last writes with it, and the other replicas may receive those
// writes much later. Their senders repeat them at the next leader, which so learns the starts again.

const (
	// MaxWriteStartCount bounds the WriteStarts of a ChangeLog.
	MaxWriteStartCount = 32
	// A WriteStart applies only to the last maxStartSearchLength changes.
	maxStartSearchLength = 4096
)

// WriteStart is a time by which the call of an applied write of one key, and all that it supersedes, have started.
type WriteStart struct {
	RequestHash uint64
	StartedBy   time.Duration
}

// AddRetriedWrite takes the repeated attempt of a write that an earlier leader has accepted.
func (c *ChangeLog) AddRetriedWrite(retried *WritePrecondition) {
	if retried.Timing.FenceAge <= 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	added := WriteStart{state.HashRequestID(retried.ID), retried.ReceivedAt - min(retried.Timing.Age, retried.Timing.FenceAge)}
	c.writeStarts = append(slices.Clone(c.writeStarts[max(len(c.writeStarts)+1-MaxWriteStartCount, 0):]), added)
	c.lastRetryAt = retried.ReceivedAt
	c.writes.lowerStart(added)
}

// HasRetriedWriteAfter reports whether the argument of some AddRetriedWrite was received after since.
func (c *ChangeLog) HasRetriedWriteAfter(since time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastRetryAt > since
}

// LowerStarts applies the History.WriteStarts of the leader.
func (c *ChangeLog) LowerStarts(starts []WriteStart) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, start := range starts {
		c.writes.lowerStart(start)
	}
}

func (l *keyLog) lowerStart(start WriteStart) {
	changes := l.current.changes
	recent := changes[max(len(changes)-maxStartSearchLength, 0):]
	found := slices.IndexFunc(recent, func(change loggedChange) bool { return change.requestHash == start.RequestHash })
	if found < 0 || recent[found].origin.isExact || recent[found].origin.StartedAt <= start.StartedBy {
		return
	}
	lowered := &recent[found]
	_, latestStarted := l.current.find(lowered.key.hash)
	bound := start.StartedBy
	// The latest start of a key is the bound of all its changes.
	for index := 0; latestStarted == lowered && index < len(changes); index++ {
		if other := &changes[index]; other != lowered && other.key == lowered.key {
			bound = max(bound, other.origin.StartedAt)
		}
	}
	if bound == start.StartedBy {
		lowered.requestHash = 0 // Another report could not lower it further.
	}
	lowered.origin.StartedAt = min(lowered.origin.StartedAt, bound)
}
