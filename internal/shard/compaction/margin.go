package compaction

const (
	marginChunkCount = 16
	// The margin is at most 1/marginDivisor of what the seals of a turnover leave for compaction.
	marginDivisor = 3
	// maxDevicePercent bounds overduePercent together with the file system's own writes, which no counter has.
	maxDevicePercent = 198
)

// GetMargin returns the part of an Allowance that compaction must leave unspent. Compaction goes on until
// the highest estimate of any node is spent, and a failure then wastes whole stripes. Both errors are
// a few chunks for each node, which matters only if few stripes are stored. Small chunks need a margin for the file system.
func (b *ClusterBudget) GetMargin(chunkSize int) int64 {
	var logicalBytes, creditBytes int64
	for _, past := range b.ledger.intervals[:b.ledger.count] {
		logicalBytes += past.logicalBytes
		creditBytes += computeEarned(past.logicalBytes) - past.sealBytes
	}
	if creditBytes <= 0 {
		return 0
	}
	turnoverBytes := min(b.ledger.getWindowSize(b.liveBytes), logicalBytes)
	turnoverCredit := scale(creditBytes, turnoverBytes, logicalBytes)
	margin := min(marginChunkCount*int64(chunkSize), turnoverCredit/marginDivisor)
	if b.recentAbandonedBytes > 0 {
		// A node that was down has not seen the compaction of that time, and a crash loses its latest counts.
		margin *= 2
	}
	fileSystemMargin := int64(float64(turnoverBytes) * (overduePercent - maxDevicePercent/(1+b.fileSystemRatio)) / 100)
	return max(margin, min(fileSystemMargin, 2*turnoverCredit/marginDivisor))
}
