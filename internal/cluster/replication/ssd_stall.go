package replication

// detectStalledReads has the leaders hand over if the SSD finishes no read for slowSyncTicks. Without
// writes, measureSyncLag does not notice that it hangs.
func (h *Host) detectStalledReads(tick int64) {
	stalledCount := h.readStalls.CountStalledPolls(h.config.Disk)
	if stalledCount > 0 {
		h.noteActivity()
	}
	if stalledCount >= slowSyncTicks {
		raiseTo(&h.declineLeadershipTick, tick+slowDiskTicks)
		raiseTo(&h.slowSSDTick, tick+slowSyncTicks)
	}
}
