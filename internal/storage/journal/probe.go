package journal

import "stripeseal/internal/storage/device"

// OpenProbeFile returns a file for the device.Watchdog of a disk on which a journal is open.
func OpenProbeFile(disk device.Disk) (device.File, error) { return disk.Open(manifestName) }
