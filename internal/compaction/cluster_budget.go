package compaction

// sampleDivisor limits how often ClusterBudget measures segments: once for each 1/sampleDivisor of
// the stored bytes that is sealed.
const sampleDivisor = 64

// DiskTraffic describes the capacity disks of one node. The first two fields never decrease.
type DiskTraffic struct {
	SealBytes, CompactionBytes int64
	StoredBytes                int64
}

// SegmentTotals is the sum of the Candidate fields of the same names, over any sample of segments.
type SegmentTotals struct {
	TileBytes, LiveBytes, StoredBytes int64
}

// ClusterBudget estimates one node's part of the whole cluster's write budget. It needs no messages,
// because stripes are placed at random: the writes that a node receives are a sample of all writes.
//
// A shard's Ledger alone is not enough if a shard holds few slides. Its last turnover can then be
// long past, and all shards can spend old credit at once. See journal/compaction-policy.md.
type ClusterBudget struct {
	ledger Ledger
	// recorded is the traffic that the ledger has seen.
	recorded  DiskTraffic
	liveBytes int64
	isStarted bool
}

// Update accounts for traffic and returns the budget in bytes. After a start, all that is stored
// counts as just sealed.
func (b *ClusterBudget) Update(traffic DiskTraffic, measureSegments func() SegmentTotals) int64 {
	sealBytes := traffic.SealBytes - b.recorded.SealBytes
	if !b.isStarted {
		sealBytes = max(sealBytes, traffic.StoredBytes)
	}
	if sealBytes > traffic.StoredBytes/sampleDivisor {
		if totals := measureSegments(); totals.StoredBytes > 0 {
			b.liveBytes = scale(traffic.StoredBytes, min(totals.LiveBytes, totals.StoredBytes), totals.StoredBytes)
			b.ledger.RecordSeal(scale(sealBytes, min(totals.TileBytes, totals.StoredBytes), totals.StoredBytes), sealBytes, b.liveBytes)
			b.recorded.SealBytes, b.isStarted = traffic.SealBytes, true
		}
	}
	b.ledger.RecordCompaction(traffic.CompactionBytes - b.recorded.CompactionBytes)
	b.recorded.CompactionBytes = traffic.CompactionBytes
	// The first wave's allowance is left as a margin for the error of the estimate.
	return b.ledger.getWindowBudget(b.liveBytes)
}
