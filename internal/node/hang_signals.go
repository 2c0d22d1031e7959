package node

import (
	"os"
	"os/signal"
	"syscall"

	"stripeseal/internal/storage/device"
)

// startHangSignals lets a fault test hang a device without privileges. SIGUSR1 hangs the SSD and
// SIGUSR2 the first capacity disk, until SIGCONT. It is only for a node with volatile_writes.
func startHangSignals(config *Config) {
	disks := map[os.Signal]device.Disk{syscall.SIGUSR1: config.SSD}
	if len(config.CapacityDisks) > 0 {
		disks[syscall.SIGUSR2] = config.CapacityDisks[0].Disk
	}
	signals := make(chan os.Signal, len(disks)+1)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGCONT)
	go func() {
		for received := range signals {
			for trigger, disk := range disks {
				if directory, isOpen := disk.(*device.Directory); isOpen && (received == trigger || received == syscall.SIGCONT) {
					directory.InjectHang(received == trigger)
				}
			}
		}
	}()
}
