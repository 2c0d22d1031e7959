package journal

import "stripeseal/internal/storage/device"

// Exists reports whether disk has any extent of a journal.
func Exists(disk device.Disk) (bool, error) {
	names, err := disk.List(extentPrefix)
	return len(names) > 0, err
}
