package sequencer

import (
	"time"

	"stripeseal/internal/shard/state"
	"stripeseal/internal/transport/protocol"
)

const (
	// A history remembers for this long, unless it reaches historyCapacity first. A write whose key
	// changes are forgotten is sent again; one whose result is forgotten may have an unknown outcome.
	changeDuration  = 10 * time.Second
	historyCapacity = state.ResultCapacity
	// ticketDuration is that of the histories that a TicketFence needs.
	ticketDuration = 30 * time.Minute
)

// history is a map that forgets its oldest entries, one generation at a time.
type history[K comparable, V any] struct {
	duration time.Duration
	// floor is the position through which entries may have been forgotten.
	floor protocol.Fence

	current     map[K]V
	currentEnd  protocol.Fence
	previous    map[K]V
	previousEnd protocol.Fence
	startedAt   time.Duration
}

// add records a value at position. Positions do not decrease.
func (h *history[K, V]) add(key K, value V, position protocol.Fence, now time.Duration) {
	if h.current == nil || len(h.current) >= historyCapacity || now-h.startedAt >= h.duration {
		if h.previous != nil {
			h.floor = h.previousEnd
		}
		h.previous, h.previousEnd = h.current, h.currentEnd
		h.current, h.startedAt = make(map[K]V, len(h.previous)), now
	}
	h.current[key], h.currentEnd = value, position
}

func (h *history[K, V]) find(key K) (V, bool) {
	value, isFound := h.current[key]
	if !isFound {
		value, isFound = h.previous[key]
	}
	return value, isFound
}

// covers reports whether the history has every entry that was added after fence.
func (h *history[K, V]) covers(fence protocol.Fence) bool { return !fence.IsBefore(h.floor) }
