package device

// ReadStallDetector finds a device that has stopped completing reads, long before HangTimeout. It is not safe for concurrent use.
type ReadStallDetector struct {
	finishedCount int64
	stallCount    int
}

func (m *meter) getMeter() *meter { return m }

// CountStalledPolls returns the number of consecutive calls at which disk has had a pending read, without finishing one.
func (d *ReadStallDetector) CountStalledPolls(disk Disk) int {
	m := disk.(interface{ getMeter() *meter }).getMeter()
	startedCount, finishedCount := m.startedReadCount.Load(), m.finishedReadCount.Load()
	if d.stallCount++; finishedCount != d.finishedCount || finishedCount >= startedCount {
		d.finishedCount, d.stallCount = finishedCount, 0
	}
	return d.stallCount
}
