package processors

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The operations of futex(2), for the memory of one process.
const (
	futexWait = 128
	futexWake = 129
)

// The values of holder.state.
const (
	stateReleased = iota
	stateHolding
)

// holder is a goroutine that occupies one processor without using CPU time.
type holder struct {
	// state is the futex on which the goroutine sleeps.
	state   atomic.Uint32
	started chan struct{}
}

func (h *holder) isHolding() bool { return h.state.Load() == stateHolding }

// start returns false if h is holding already.
func (h *holder) start() bool {
	if !h.state.CompareAndSwap(stateReleased, stateHolding) {
		return false
	}
	notify(h.started)
	return true
}

// stop returns false unless h was holding.
func (h *holder) stop() bool {
	if !h.state.CompareAndSwap(stateHolding, stateReleased) {
		return false
	}
	_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&h.state)), futexWake, 1) // The address is valid.
	return true
}

func (h *holder) run() {
	// The timeout matters only with GODEBUG=asyncpreemptoff=1, where no signal ends the sleep for a collection.
	const timeout = 50 * time.Millisecond
	for range h.started {
		for h.isHolding() {
			h.sleepWithProcessor(timeout)
		}
	}
}

// sleepWithProcessor sleeps while h is holding, until timeout or a signal. The scheduler does not see a raw system call, so
// the goroutine keeps its processor. The runtime's preemption signal ends the sleep, and the stack check of the next call
// then yields, so the function must not be inlined.
//
//go:noinline
func (h *holder) sleepWithProcessor(timeout time.Duration) unix.Errno {
	limit := unix.NsecToTimespec(int64(max(timeout, 0)))
	_, _, errno := unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&h.state)), futexWait, stateHolding, uintptr(unsafe.Pointer(&limit)), 0, 0)
	return errno
}

func notify(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
