package status

import "time"

// GetRatedBytes returns the traffic that counts against EnduranceBytes: writes for an SSD, and reads
// plus writes for a hard disk, whose workload rating covers both.
func (d *Device) GetRatedBytes() int64 {
	if d.Kind == DeviceSSD {
		return d.BytesWritten.GetTotal()
	}
	return d.BytesWritten.GetTotal() + d.BytesRead.GetTotal()
}

// projectLifeDays returns ProjectedLifeDays for counters that cover age.
func (d *Device) projectLifeDays(age time.Duration) float64 {
	ratedBytes := d.GetRatedBytes()
	if ratedBytes == 0 || ratedBytes >= d.EnduranceBytes {
		return 0
	}
	return age.Hours() / 24 * float64(d.EnduranceBytes-ratedBytes) / float64(ratedBytes)
}
