package node

import (
	"context"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

const (
	// The file of recent counters is not synced. It outlasts the process, but not a power failure.
	recentCounterFileName = "recent-counters"
	// It is written after recentSaveInterval, or five times as late while the devices move less than
	// busyByteRate a second.
	recentSaveInterval = 20 * time.Millisecond
	busyByteRate       = 32 << 20
)

// runRecentCounterWriter puts the counters in the page cache whenever written is notified, so that
// SIGKILL loses the counts of at most one interval. See journal/decisions/devices.md.
func runRecentCounterWriter(ssd *device.Directory, written sched.Signal, drives *driveList) {
	savedBytes, savedAt := int64(0), time.Now()
	for written.Wait(context.Background(), sched.Forever) {
		// The counterWriter reports an SSD that cannot be written.
		_ = ssd.OverwriteFile(recentCounterFileName, drives.encodeCounters())
		currentBytes, interval := (&counterFile{Devices: drives.getCounters()}).sumBytes(), recentSaveInterval
		if float64(currentBytes-savedBytes) < busyByteRate*time.Since(savedAt).Seconds() {
			interval *= 5
		}
		savedBytes, savedAt = currentBytes, time.Now()
		time.Sleep(interval)
	}
}
