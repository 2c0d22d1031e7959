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

const (
	// A processor is released if the scheduler polls no socket for checkInterval, or if a ready socket waits for
	// maxProbeAge checks behind others. A busy process gets a probe every probePeriod checks.
	checkInterval = time.Millisecond
	maxProbeAge   = 3
	probePeriod   = 4
	// It is held again once the others have spare time, but not before minReleaseTime.
	minReleaseTime = 5 * time.Millisecond
)

// Reserve holds processors while the remaining ones keep up. A process has at most one.
type Reserve struct {
	// count is the argument of SetCount, and countRaised ends the wait for one above 0.
	count       atomic.Int32
	countRaised chan struct{}
	// The goroutine of the first holder also makes the checks, so that holder is the last to be released.
	holders [MaxCount]holder
	// releasedAt is the time of the last release, since processStart.
	releasedAt atomic.Int64

	// A probe is a write to the eventfd probeDescriptor. It is pending until the scheduler has run the reader.
	probeDescriptor int
	isProbePending  atomic.Bool
	// probeAge is the number of checks since the last probe.
	probeAge int
	running  [1]metrics.Sample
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

// SetCount sets the number of processors to hold: at most MaxCount, and less than GOMAXPROCS. It never blocks.
func (r *Reserve) SetCount(count int) {
	if previous := r.count.Swap(int32(count)); previous == 0 && count > 0 {
		notify(r.countRaised)
	}
}

func (r *Reserve) run() {
	for first := &r.holders[0]; ; {
		switch {
		case first.isHolding():
			for end, errno := time.Now().Add(checkInterval), unix.EINTR; errno == unix.EINTR; {
				errno = first.sleepWithProcessor(time.Until(end))
			}
		case r.count.Load() > 0:
			time.Sleep(minReleaseTime)
			r.isProbePending.Store(false)
		default:
			<-r.countRaised
		}
		switch heldCount, count := r.countHeld(), int(r.count.Load()); {
		case heldCount > count || heldCount > 0 && r.checkLateness():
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

// checkLateness reports whether the pending probe is late, and sends the next one when it is due.
func (r *Reserve) checkLateness() bool {
	r.probeAge++
	isPolling, isPending := hasInput.Swap(false), r.isProbePending.Load()
	if !isPending && (!isPolling || r.probeAge >= probePeriod) {
		increment := uint64(1)
		r.probeAge = 0
		r.isProbePending.Store(true)
		// An eventfd refuses a write only when its 64-bit counter would overflow.
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(r.probeDescriptor), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
	}
	return isPending && (!isPolling || r.probeAge >= maxProbeAge)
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
