package device

import (
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// timers has the syscall.RawConn of each unused timerfd. The collector closes those that it drops.
var timers sync.Pool

// sleepPrecisely avoids Go's timers, which an idle process rounds up to a millisecond, and nanosleep,
// which keeps its Go processor: four throttled disks would hold four of them.
func sleepPrecisely(duration time.Duration) {
	deadline := time.Now().Add(duration)
	if timer, err := takeTimer(); err == nil {
		_ = timer.Read(func(descriptor uintptr) (isDone bool) {
			remaining := time.Until(deadline)
			if remaining <= 0 {
				return true
			}
			setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(remaining))}
			_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
			return errno != 0
		})
		timers.Put(timer)
	}
	time.Sleep(time.Until(deadline)) // Time remains only after an error.
}

func takeTimer() (syscall.RawConn, error) {
	if timer, isReused := timers.Get().(syscall.RawConn); isReused {
		return timer, nil
	}
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), "timerfd").SyscallConn()
}
