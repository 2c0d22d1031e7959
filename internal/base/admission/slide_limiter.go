package admission

import (
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
)

const (
	slideGroupCount = 256
	// A result that has taken over half of the target time ends the exemption of its group for up to slowResultTimeout.
	slowResultTimeout = time.Second
)

// SlideLimiter is a Limiter that exempts the slides whose requests are served promptly. A slide's requests share one
// leader, so those of a slow one would otherwise fill the limit, and all others would be refused.
type SlideLimiter struct {
	Limiter
	groups [slideGroupCount]groupState
}

// groupState is the requests of the slides with one hash.
type groupState struct {
	inFlightCount atomic.Int64
	// progressAt is the time of the last prompt result, or of a request that found the group idle.
	progressAt, slowUntil atomic.Int64
}

// GetGroup returns the group of the slide of key.
func (l *SlideLimiter) GetGroup(key string) SlideGroup {
	return SlideGroup{&l.Limiter, &l.groups[xxh3.HashString(tile.GetLocalityPrefix(key))%slideGroupCount]}
}

// SlideGroup is one group of a SlideLimiter.
type SlideGroup struct {
	limiter *Limiter
	group   *groupState
}

func (s SlideGroup) getPromptTime() time.Duration { return s.limiter.getTargetTime() / 2 }

// IsExempt reports whether a request is served although the limit is reached. None is under a strict limit, whose backlog
// waits in the kernel.
func (s SlideGroup) IsExempt(now time.Duration) bool {
	return s.limiter.IsFull() && !s.limiter.isStrict.Load() && int64(now) >= s.group.slowUntil.Load() &&
		(s.group.inFlightCount.Load() == 0 || now-time.Duration(s.group.progressAt.Load()) <= s.getPromptTime())
}

// StartRequest is Limiter.StartRequest.
func (s SlideGroup) StartRequest(now, queuedTime time.Duration) {
	if s.limiter.StartRequest(now, queuedTime); s.group.inFlightCount.Add(1) == 1 {
		s.group.progressAt.Store(int64(now))
	}
}

// FinishRequest is Limiter.FinishRequest.
func (s SlideGroup) FinishRequest(startedAt, now time.Duration, isSuccess bool) {
	if now-startedAt > s.getPromptTime() {
		s.group.slowUntil.Store(int64(now + slowResultTimeout))
	} else {
		s.group.progressAt.Store(int64(now))
		s.group.slowUntil.Store(0)
	}
	s.group.inFlightCount.Add(-1)
	s.limiter.FinishRequest(startedAt, now, isSuccess)
}
