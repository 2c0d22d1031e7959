package processors

import (
	"fmt"
	"os"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A processor is held again once the others have spare time, but not before minReleaseTime.
const minReleaseTime = 5 * time.Millisecond

// Reserve holds processors while the remaining ones keep up. A process has at most one.
type Reserve struct {
	// count and maxDelay are the arguments of Configure, and countRaised ends the wait for a count above 0.
	maxDelay    atomic.Int64
	count       atomic.Int32
	countRaised chan struct{}
	// The goroutine of the first holder also makes the checks, so that holder is the last to be released.
	holders [MaxCount]holder
	// releasedAt is the time of the last release, since processStart.
	releasedAt atomic.Int64

	// A probe is a write to the eventfd probeDescriptor. It is pending until the scheduler has run the reader.
	probeDescriptor int
	isProbePending  atomic.Bool
	running         [1]metrics.Sample
}

// NewReserve returns a Reserve that holds no processor yet. It lasts as long as the process.
func NewReserve() (*Reserve, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create an eventfd: %w", err)
	}
	probes, err := os.NewFile(uintptr(descriptor), "eventfd").SyscallConn()
	if err != nil {
		return nil, err
	}
	r := &Reserve{probeDescriptor: descriptor, countRaised: make(chan struct{}, 1)}
	r.running[0].Name = "/sched/goroutines/running:goroutines"
	go func() {
		// Each write is an edge for the poller, so the counter is never read. The file is never closed.
		_ = probes.Read(func(uintptr) bool {
			r.isProbePending.Store(false)
			return false
		})
	}()
	for index := 1; index < MaxCount; index++ {
		r.holders[index].started = make(chan struct{}, 1)
		go r.holders[index].run()
	}
	go r.run()
	processReserve.Store(r)
	return r, nil
}

// Configure sets the number of processors to hold: at most MaxCount, and less than GOMAXPROCS. One is released whenever
// a ready socket has waited for maxDelay, which costs two wakeups in each maxDelay to find out. It never blocks.
func (r *Reserve) Configure(count int, maxDelay time.Duration) {
	r.maxDelay.Store(int64(maxDelay))
	if previous := r.count.Swap(int32(count)); previous == 0 && count > 0 {
		notify(r.countRaised)
	}
}

func (r *Reserve) run() {
	for first := &r.holders[0]; ; {
		switch {
		case first.isHolding():
			for end, errno := time.Now().Add(time.Duration(r.maxDelay.Load())), unix.EINTR; errno == unix.EINTR; {
				errno = first.sleepWithProcessor(time.Until(end))
			}
		case r.count.Load() > 0:
			time.Sleep(minReleaseTime)
			r.isProbePending.Store(false)
		default:
			<-r.countRaised
		}
		switch heldCount, count := r.countHeld(), int(r.count.Load()); {
		case heldCount > count || heldCount > 0 && r.replaceProbe():
			r.releaseProcessor()
		case heldCount < count && r.hasSpareProcessor():
			r.holdProcessor()
		}
	}
}

func (r *Reserve) countHeld() (count int) {
	for index := range r.holders {
		if r.holders[index].isHolding() {
			count++
		}
	}
	return count
}

// replaceProbe sends a probe, and reports whether the previous one is still pending.
func (r *Reserve) replaceProbe() (isLate bool) {
	increment := uint64(1)
	isLate = r.isProbePending.Swap(true)
	// An eventfd refuses a write only when its 64-bit counter would overflow.
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(r.probeDescriptor), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
	return isLate
}

// hasSpareProcessor reports whether a processor would be idle at this instant even if one more were held.
func (r *Reserve) hasSpareProcessor() bool {
	if time.Since(processStart)-time.Duration(r.releasedAt.Load()) < minReleaseTime {
		return false
	}
	metrics.Read(r.running[:])
	busyCount := int(r.running[0].Value.Uint64()) + int(slowCallCount.Load())
	if r.holders[0].isHolding() {
		busyCount++ // Otherwise this goroutine is the next holder, and counts as running.
	}
	return busyCount < runtime.GOMAXPROCS(0)
}

func (r *Reserve) holdProcessor() {
	for index := range r.holders {
		if r.holders[index].start() {
			return
		}
	}
}

// releaseProcessor may be called by any goroutine.
func (r *Reserve) releaseProcessor() {
	r.releasedAt.Store(int64(time.Since(processStart)))
	for index := MaxCount - 1; index >= 0; index-- {
		if r.holders[index].stop() {
			return
		}
	}
}

// prepareSlowCall releases a processor, unless there is one released for each slow call.
func (r *Reserve) prepareSlowCall() {
	if r.countHeld() > int(r.count.Load()-slowCallCount.Load()) {
		r.releaseProcessor()
	}
}
