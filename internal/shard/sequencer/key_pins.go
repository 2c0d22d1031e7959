package sequencer

import (
	"maps"
	"time"
)

const (
	maxPinCount = 1024
	// A gateway renews a pin every minute. One that has expired stays until there are maxPinCount, because the child of a
	// split receives the renewals but still needs the history of its parent.
	pinDuration = 5 * time.Minute
)

// keyPin gives one key a summary of its own, so that the changes of its slide cannot refuse a long put. A failing delete
// with protocol.KeyPinPrefix makes a pin, because every replica of every release applies that without an effect.
type keyPin struct {
	summary   changeSummary
	renewedAt time.Duration
}

func (l *keyLog) pinKey(key loggedKey, now time.Duration) {
	if len(l.pins) == maxPinCount {
		maps.DeleteFunc(l.pins, func(_ uint64, pin *keyPin) bool { return now-pin.renewedAt > pinDuration })
	}
	if pin := l.pins[key.hash]; pin != nil {
		pin.renewedAt = now
	} else if len(l.pins) < maxPinCount {
		l.pins[key.hash] = &keyPin{l.getSummary(key), now}
	}
}

// updatePins adds dropped changes to the pins of their keys.
func (l *keyLog) updatePins(dropped []loggedChange) {
	for _, change := range dropped {
		if pin := l.pins[change.key.hash]; pin != nil {
			pin.summary = pin.summary.add(change)
		}
	}
}
