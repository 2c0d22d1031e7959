package localcluster

import (
	"errors"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// runWithTimerSlack calls start on a thread whose child processes inherit slack: the kernel may
// delay their timers by that much.
func runWithTimerSlack(slack time.Duration, start func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0); err != nil {
		return err
	}
	// Zero restores the thread's default.
	return errors.Join(start(), unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0))
}
