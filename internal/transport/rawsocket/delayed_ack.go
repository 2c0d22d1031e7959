package rawsocket

import (
	"time"

	"stripeseal/internal/base/sched"
)

// minACKTimeout is Linux's shortest timeout of a delayed acknowledgement, less a kernel tick.
const minACKTimeout = 30 * time.Millisecond

// ACKDelayer keeps a socket's acknowledgements delayed, so that they can ride on its next write. Linux acknowledges all
// input at once after one such delay has timed out, which takes a pause between two writes. The zero value is ready.
// See journal/decisions/shared-connections.md.
type ACKDelayer struct{ nextPauseAt time.Duration }

// PrepareWrite precedes each write to descriptor, in the same goroutine.
func (d *ACKDelayer) PrepareWrite(descriptor uintptr) {
	now := sched.Real{}.Now()
	if now >= d.nextPauseAt {
		delayACKs(descriptor)
	}
	d.nextPauseAt = now + minACKTimeout
}
