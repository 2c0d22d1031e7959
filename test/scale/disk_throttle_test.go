package scale

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"
)

// throttleFirstDisk hangs the first capacity disk of the first node for nine tenths of the time, until stop
// is called. An unthrottled drain takes about a second, and can finish between two polls of the status.
func (d *deployment) throttleFirstDisk() (stop func()) {
	const hangSignal = syscall.SIGUSR2
	// A restarted node inherits this disposition, so that hangSignal cannot kill it before it has a handler.
	signal.Ignore(hangSignal)
	process := d.processes[0].Process
	signalAndSleep := func(number syscall.Signal, duration time.Duration) {
		if err := process.Signal(number); err != nil && !errors.Is(err, os.ErrProcessDone) {
			d.Error(err)
		}
		time.Sleep(duration)
	}
	ctx, cancel := context.WithCancel(d.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for ctx.Err() == nil {
			signalAndSleep(hangSignal, 45*time.Millisecond)
			signalAndSleep(syscall.SIGCONT, 5*time.Millisecond)
		}
	})
	d.Cleanup(group.Wait)
	return func() {
		cancel()
		group.Wait()
	}
}
