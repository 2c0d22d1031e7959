package node

import (
	"os"
	"os/signal"
	"syscall"
	"time"

	"stripeseal/internal/storage/device"
)

// signaledFaults is the signals that inject faults into one device.
type signaledFaults struct {
	disk                    device.Disk
	hangSignal, delaySignal os.Signal
	delay                   time.Duration
}

// startFaultSignals lets a test inject device faults without privileges, until SIGCONT. SIGUSR1 hangs the SSD and SIGALRM
// delays its I/O. SIGUSR2 and SIGVTALRM do so for the first capacity disk. It is only for a node with volatile_writes or throttle.
func startFaultSignals(config *Config) {
	devices := []signaledFaults{{config.SSD, syscall.SIGUSR1, syscall.SIGALRM, 20 * time.Millisecond}}
	if len(config.CapacityDisks) > 0 {
		devices = append(devices, signaledFaults{config.CapacityDisks[0].Disk, syscall.SIGUSR2, syscall.SIGVTALRM, 80 * time.Millisecond})
	}
	for _, faults := range devices {
		if directory, isOpen := faults.disk.(*device.Directory); isOpen {
			signals := make(chan os.Signal, 3)
			signal.Notify(signals, faults.hangSignal, faults.delaySignal, syscall.SIGCONT)
			go faults.handleSignals(directory, signals)
		}
	}
}

func (f signaledFaults) handleSignals(directory *device.Directory, signals <-chan os.Signal) {
	for received := range signals {
		switch received {
		case f.hangSignal:
			directory.InjectHang(true)
		case f.delaySignal:
			directory.InjectDelay(f.delay)
		default:
			directory.ClearFaults()
		}
	}
}
