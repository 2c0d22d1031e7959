// Package processors keeps some of the Go scheduler's processors in reserve.
//
// While a processor is idle, the scheduler wakes a thread for nearly every goroutine that becomes ready. At a node's
// usual load that costs a quarter of its CPU time. A lower GOMAXPROCS avoids it, but one long computation or system call
// would then delay all requests, and GOMAXPROCS cannot be raised during a collection. A Reserve instead occupies the spare
// processors with goroutines that sleep in the kernel, and returns them as soon as the others fall behind.
// See journal/decisions/processor-reserve.md.
package processors

import (
	"sync/atomic"
	"time"
)

// MaxCount is the number of processors that a Reserve can hold.
const MaxCount = 3

// After a system call of minSlowCallTime, the next one of its kind is expected to take as long.
const minSlowCallTime = 100 * time.Microsecond

var (
	processStart   = time.Now()
	processReserve atomic.Pointer[Reserve]
	// slowCallCount is the number of running system calls that are expected to be slow.
	slowCallCount atomic.Int32
)

// BlockingCalls is the system calls of one kind, such as the reads of a file. A thread keeps its processor during
// such a call, so a slow one takes another from the process's Reserve beforehand. The zero value is ready.
type BlockingCalls struct{ isSlow atomic.Bool }

// Run returns the result of call.
func (b *BlockingCalls) Run(call func() error) error {
	reserve := processReserve.Load()
	if reserve == nil {
		return call()
	}
	if b.isSlow.Load() {
		slowCallCount.Add(1)
		defer slowCallCount.Add(-1)
		reserve.prepareSlowCall()
	}
	startedAt := time.Since(processStart)
	err := call()
	b.isSlow.Store(time.Since(processStart)-startedAt >= minSlowCallTime)
	return err
}
