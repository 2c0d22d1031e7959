package chunkstore

import "stripeseal/internal/device"

// Capacity files are sparse, so their file system can fill before their slots do. Seals leave a tenth
// of it free, up to maxFileSystemReserveSize, and each higher ReserveLevel half as much as the previous.
// The remainder is for a journal on the same file system.
const (
	fileSystemReserveDivisor = 10
	maxFileSystemReserveSize = 256 << 20
)

// checkFileSystemSpace returns device.ErrNoSpace if a write of size bytes would leave less than the reserve for cause.
func (d *capacityDisk) checkFileSystemSpace(size int, cause device.Cause) error {
	if device.IsBlockDevice(d.file) {
		return nil
	}
	space, err := d.file.GetFileSystemSpace()
	reserveSize := min(space.Total/fileSystemReserveDivisor, maxFileSystemReserveSize) >> GetReserveLevel(cause)
	if err == nil && space.Free-int64(size) < reserveSize {
		return device.ErrNoSpace
	}
	return err
}
