package device

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
)

const (
	// HangTimeout is the age of a device's oldest I/O at which the device is hung. It exceeds the 7 s
	// for which a hard disk retries a read. See journal/decisions/hung-devices.md.
	HangTimeout = 10 * time.Second
	// MaxHangDetectionTime is the longest time from the start of a hang to its report.
	MaxHangDetectionTime = HangTimeout + (probeTickCount+1)*watchdogInterval

	watchdogInterval = 2 * time.Second
	hangTickCount    = int(HangTimeout / watchdogInterval)
	probeTickCount   = 3
)

// ErrHung describes a device whose oldest I/O has exceeded HangTimeout.
var ErrHung = fmt.Errorf("hung: an I/O has not completed within %v", HangTimeout)

// pendingOperations counts the I/O in progress in two generations, so that an I/O needs neither a
// lock nor a clock. The generation advances only once the previous one has completed.
type pendingOperations struct {
	generation atomic.Uint64
	counts     [2]atomic.Int64
}

// begin returns the count that the caller decrements at the end of its I/O.
func (p *pendingOperations) begin() *atomic.Int64 {
	count := &p.counts[p.generation.Load()%2]
	count.Add(1)
	return count
}

func (p *pendingOperations) advanceGeneration() uint64 {
	if current := p.generation.Load(); p.counts[(current+1)%2].Load() == 0 {
		p.generation.CompareAndSwap(current, current+1)
	}
	return p.generation.Load()
}

// WatchdogConfig is the argument of StartWatchdog.
type WatchdogConfig struct {
	Scheduler sched.Scheduler
	// File is any open file of the device, of at least BlockSize bytes.
	File File
	// RunProbe, if not nil, calls probe while it keeps File open, and returns its error.
	RunProbe func(probe func() error) error
	// OnChange is called when the device hangs and when it resumes. It must not block.
	OnChange func(isHung bool)
	// Stopped ends the watchdog. It may be nil.
	Stopped *sched.Event
}

// Watchdog detects a device that neither completes an I/O nor returns an error. It probes the device,
// so that an idle one is detected too.
type Watchdog struct {
	config WatchdogConfig
	file   *meteredFile
	// stalledTickCount counts ticks instead of time, so that a pause of the process is not a hang.
	stalledTickCount atomic.Int64

	mutex sync.Mutex
	// probe is the latest probe, or nil.
	probe *probeResult
}

type probeResult struct {
	done sched.Event
	err  error
}

// StartWatchdog watches all I/O of the device that holds config.File.
func StartWatchdog(config WatchdogConfig) *Watchdog {
	if config.RunProbe == nil {
		config.RunProbe = func(probe func() error) error { return probe() }
	}
	if config.Stopped == nil {
		config.Stopped = &sched.Event{}
	}
	w := &Watchdog{config: config, file: config.File.(*meteredFile)}
	config.Scheduler.Go(w.run)
	return w
}

// IsHung does not block.
func (w *Watchdog) IsHung() bool { return w.stalledTickCount.Load() >= int64(hangTickCount) }

// Verify reports whether the device has no overdue I/O, and completes a probe within timeout.
func (w *Watchdog) Verify(timeout time.Duration) bool {
	probe := w.startProbe()
	return w.stalledTickCount.Load() == 0 && probe.done.Wait(context.Background(), w.config.Scheduler, timeout) && probe.err == nil
}

func (w *Watchdog) run() {
	pending := &w.file.disk.pending
	generation := pending.advanceGeneration()
	for tick := 1; !w.config.Stopped.Wait(context.Background(), w.config.Scheduler, watchdogInterval); tick++ {
		wasHung, previous := w.IsHung(), generation
		generation = pending.advanceGeneration()
		if generation == previous {
			w.stalledTickCount.Add(1)
		} else {
			w.stalledTickCount.Store(0)
		}
		if w.IsHung() != wasHung {
			w.config.OnChange(!wasHung)
		}
		if tick%probeTickCount == 0 {
			w.startProbe()
		}
	}
}

// startProbe returns the probe in progress, if there is one.
func (w *Watchdog) startProbe() *probeResult {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.probe == nil || w.probe.done.IsSet() {
		started := &probeResult{}
		w.probe = started
		w.config.Scheduler.Go(func() {
			started.err = w.config.RunProbe(w.file.probeDevice)
			started.done.Set()
		})
	}
	return w.probe
}
