package compaction

import (
	"math"
	"time"

	"stripeseal/internal/base/wire"
)

const (
	// sampleDivisor limits how often ClusterBudget measures segments: once for each 1/sampleDivisor of
	// the stored bytes that is sealed.
	sampleDivisor = 64
	// clusterPercent and overduePercent replace budgetPercent in an Allowance. The rest up to 200 is a
	// margin for the error of the estimate, which is largest if few stripes are stored.
	clusterPercent = 184
	overduePercent = 190
	// From mostlySpentPercent, the stripes in flight are limited to what could be lost within maxPercent.
	mostlySpentPercent = 180
	maxPercent         = 194
	// Abandoned chunks are recent until seals of abandonedDivisor times their size have followed, or one turnover.
	abandonedDivisor = 16
	// While the budget lasts, seals are not limited for abandoned chunks of up to 1/toleratedDivisor of the
	// stored bytes, such as a few hedges.
	toleratedDivisor = 50
	// The load has stopped if a sample takes stoppedFactor times the mean, which covers about
	// meanSampleCount samples.
	stoppedFactor   = 8
	meanSampleCount = 16
)

// DiskTraffic describes the capacity disks of one node.
type DiskTraffic struct {
	// SealBytes, CompactionBytes and ForcedBytes survive restarts. The other counters start with the process.
	SealBytes, CompactionBytes int64
	// ForcedBytes is the writes that no budget can refuse: those of pressure, purges and rebalances.
	ForcedBytes int64
	// ClientReadBytes is what has been read for clients.
	ClientReadBytes int64
	// AbandonedBytes is the chunks of stripes that were never committed.
	AbandonedBytes int64
	// RestagedBytes is the survivors that its leaders have returned to staging, to be sealed anywhere.
	RestagedBytes int64
	// LeveledBytes is the chunks that its leaders have moved. The nodes that receive them have earned no budget.
	LeveledBytes int64
	StoredBytes  int64
	// PutBytes changes whenever one of its replicas applies a put.
	PutBytes int64
}

// SegmentTotals is the sum of the Candidate fields of the same names, over any sample of segments.
type SegmentTotals struct {
	TileBytes, LiveBytes, StoredBytes int64
	// FileSystemBytes is what a file system may have written beside StoredBytes.
	FileSystemBytes int64
}

// Allowance is a part of what the cluster may write in its current turnover.
type Allowance struct {
	// Bytes is the limit of a job, and OverdueBytes that of an overdue self-paying one.
	Bytes, OverdueBytes int64
	// IsLoadStopped reports that seals have ceased, so that the turnover would never end.
	IsLoadStopped bool
	// UncommittedBytes is the limit of the stripes that are being sealed, all of which a failure can
	// waste. It applies only if IsSealLimited, so that a new cluster needs no credit to start.
	UncommittedBytes int64
	IsSealLimited    bool
	// IsAfterFailure means that the limit is due to recently abandoned stripes.
	IsAfterFailure bool
}

// Adjust returns the allowance with adjust applied to all limits.
func (a Allowance) Adjust(adjust func(size int64) int64) Allowance {
	a.Bytes, a.OverdueBytes, a.UncommittedBytes = adjust(a.Bytes), adjust(a.OverdueBytes), adjust(a.UncommittedBytes)
	return a
}

// AdmitsSeals reports whether seals of logicalBytes may be in flight.
func (a Allowance) AdmitsSeals(logicalBytes int64) bool {
	return !a.IsSealLimited || computeEarned(logicalBytes) <= a.UncommittedBytes
}

// ClusterBudget estimates one node's part of the whole cluster's write budget. It needs no messages,
// because stripes are placed at random: the writes that a node receives are a sample of all writes.
//
// A shard's Ledger alone is not enough if a shard holds few slides. Its last turnover can then be
// long past, and all shards can spend old credit at once. See journal/decisions/compaction-policy.md.
//
// Its encoding is a Ledger and four varints: live bytes, the mean sample time, and the seal and
// compaction bytes that the ledger has seen.
type ClusterBudget struct {
	ledger Ledger
	// totalLedger also has DiskTraffic.ForcedBytes. It limits only Allowance.Bytes, because the space bound needs all
	// of ledger for self-paying segments. Earlier releases would reject it in the encoding, so it has its own.
	totalLedger    Ledger
	liveBytes      int64
	meanSampleTime time.Duration
	// recorded is the traffic that the ledger has seen. Its PutBytes is from before the load stopped.
	recorded DiskTraffic
	// loadSeenAt is the time of the last sample that was due to clients.
	loadSeenAt time.Duration
	isStarted  bool
	// recentAbandonedBytes decreases with later seals. See abandonedDivisor.
	recentAbandonedBytes int64
	// fileSystemRatio is SegmentTotals.FileSystemBytes for each stored byte, in the last sample.
	fileSystemRatio float64
}

// Update accounts for traffic. isChanged reports that the encoding should be stored again.
func (b *ClusterBudget) Update(traffic DiskTraffic, measureSegments func() SegmentTotals, reclaimTime, now time.Duration) (allowance Allowance, isChanged bool) {
	if b.loadSeenAt == 0 {
		// A restart loses the count of abandoned chunks, and may itself have abandoned some.
		b.loadSeenAt, b.recentAbandonedBytes = now, traffic.StoredBytes/abandonedDivisor
	}
	stopTime := b.getStopTime(reclaimTime)
	if now-b.loadSeenAt < stopTime {
		b.recorded.PutBytes = traffic.PutBytes
	}
	if !b.isStarted {
		b.start(traffic, measureSegments)
	}
	if !b.isStarted {
		return Allowance{IsLoadStopped: now-b.loadSeenAt >= stopTime, IsSealLimited: traffic.AbandonedBytes > 0, IsAfterFailure: traffic.AbandonedBytes > 0}, false
	}
	// An abandoned chunk earns nothing. Its cause is unknown, so that of a compaction is charged twice.
	abandonedBytes := traffic.AbandonedBytes - b.recorded.AbandonedBytes
	b.recorded.SealBytes += abandonedBytes
	if sealBytes := traffic.SealBytes - b.recorded.SealBytes; sealBytes > traffic.StoredBytes/sampleDivisor {
		if totals := measureSegments(); totals.StoredBytes > 0 {
			b.recordSeal(sealBytes, traffic.StoredBytes, totals)
			b.recorded.SealBytes, isChanged = traffic.SealBytes, true
			b.recentAbandonedBytes = max(b.recentAbandonedBytes-sealBytes/abandonedDivisor, 0)
		}
	}
	if abandonedBytes > 0 {
		b.recentAbandonedBytes = min(b.recentAbandonedBytes+abandonedBytes, traffic.StoredBytes/abandonedDivisor+1)
	}
	// Seals of restaged survivors do not restart a load that has stopped.
	if isChanged && (now-b.loadSeenAt < stopTime || traffic.PutBytes != b.recorded.PutBytes) {
		b.meanSampleTime += (min(now-b.loadSeenAt, stopTime) - b.meanSampleTime) / meanSampleCount
		b.loadSeenAt = now
	}
	spentBytes := traffic.CompactionBytes - b.recorded.CompactionBytes + abandonedBytes + computeEarned(traffic.RestagedBytes-b.recorded.RestagedBytes)
	spentBytes += traffic.LeveledBytes - b.recorded.LeveledBytes
	b.recorded.LeveledBytes = traffic.LeveledBytes
	b.recordCompaction(max(spentBytes, 0))
	// Forced writes take what optional compaction would get, and leave no debt.
	if forcedBytes := min(traffic.ForcedBytes-b.recorded.ForcedBytes, b.getLedgerLimit(&b.totalLedger, overduePercent)); forcedBytes > 0 {
		b.totalLedger.RecordCompaction(forcedBytes)
		isChanged = true
	}
	b.recorded.ForcedBytes = traffic.ForcedBytes
	b.recorded.CompactionBytes, b.recorded.AbandonedBytes, b.recorded.RestagedBytes = traffic.CompactionBytes, traffic.AbandonedBytes, traffic.RestagedBytes

	allowance = Allowance{Bytes: b.getLimit(clusterPercent), OverdueBytes: b.getLimit(overduePercent), IsLoadStopped: now-b.loadSeenAt >= stopTime}
	allowance.Bytes = min(allowance.Bytes, b.getLedgerLimit(&b.totalLedger, clusterPercent))
	// Once compaction has spent most of the budget, even a first failure must fit into the rest.
	allowance.UncommittedBytes, allowance.IsSealLimited = b.getLimit(maxPercent), b.getLimit(mostlySpentPercent) < 0 && b.ledger.exceedsInLastTurnover(mostlySpentPercent, b.liveBytes)
	// After a failure, the margin is for further ones, which are counted only some seconds later.
	if limit := b.getLimit(budgetPercent); b.recentAbandonedBytes > traffic.StoredBytes/toleratedDivisor || b.recentAbandonedBytes > 0 && limit < 0 {
		allowance.OverdueBytes, allowance.UncommittedBytes, allowance.IsSealLimited = limit, limit, true
		allowance.IsAfterFailure = true
	}
	return allowance, isChanged || spentBytes > 0
}

// getLimit returns the bytes that would bring the last turnover to percent.
func (b *ClusterBudget) getLimit(percent int64) int64 { return b.getLedgerLimit(&b.ledger, percent) }

func (b *ClusterBudget) getLedgerLimit(ledger *Ledger, percent int64) int64 {
	return ledger.getWindowBudget(b.liveBytes) + ledger.getWindowSize(b.liveBytes)*(percent-budgetPercent)/100
}

func (b *ClusterBudget) recordCompaction(writtenBytes int64) {
	b.ledger.RecordCompaction(writtenBytes)
	b.totalLedger.RecordCompaction(writtenBytes)
}

// start accounts for the traffic between the stored encoding and this process, with its compaction as
// late as possible.
// Without an encoding, at least what is stored has been sealed.
func (b *ClusterBudget) start(traffic DiskTraffic, measureSegments func() SegmentTotals) {
	if traffic.StoredBytes == 0 {
		return
	}
	totals := measureSegments()
	if totals.StoredBytes == 0 {
		return
	}
	sealBytes, compactionBytes := traffic.SealBytes-b.recorded.SealBytes, traffic.CompactionBytes-b.recorded.CompactionBytes
	if b.ledger.count == 0 {
		sealBytes = max(sealBytes, traffic.StoredBytes)
	}
	// No burst can have been larger than the budget of one turnover.
	tileBytes := scale(traffic.StoredBytes, min(totals.TileBytes, totals.StoredBytes), totals.StoredBytes)
	burstBytes := max(min(compactionBytes, computeEarned(tileBytes)-traffic.StoredBytes), 0)
	for range sampleDivisor {
		b.recordSeal(max(sealBytes, 0)/sampleDivisor, traffic.StoredBytes, totals)
		b.recordCompaction(max(compactionBytes-burstBytes, 0) / sampleDivisor)
	}
	b.recordCompaction(burstBytes)
	b.recorded.ForcedBytes = traffic.ForcedBytes
	b.recorded.SealBytes, b.recorded.CompactionBytes, b.isStarted = traffic.SealBytes, traffic.CompactionBytes, true
}

func (b *ClusterBudget) recordSeal(sealBytes, storedBytes int64, totals SegmentTotals) {
	b.fileSystemRatio = float64(totals.FileSystemBytes) / float64(totals.StoredBytes)
	b.liveBytes = scale(storedBytes, min(totals.LiveBytes, totals.StoredBytes), totals.StoredBytes)
	logicalBytes := scale(sealBytes, min(totals.TileBytes, totals.StoredBytes), totals.StoredBytes)
	b.ledger.RecordSeal(logicalBytes, sealBytes, b.liveBytes)
	b.totalLedger.RecordSeal(logicalBytes, sealBytes, b.liveBytes)
}

// Append appends the encoding of the state that outlasts a process.
func (b *ClusterBudget) Append(buffer []byte) []byte {
	buffer = b.ledger.Append(buffer)
	for _, value := range [...]int64{b.liveBytes, int64(b.meanSampleTime), b.recorded.SealBytes, b.recorded.CompactionBytes} {
		buffer = wire.AppendUvarint(buffer, value)
	}
	return buffer
}

// ReadClusterBudget reads what ClusterBudget.Append wrote.
func ReadClusterBudget(reader *wire.Reader) ClusterBudget {
	ledger := ReadLedger(reader)
	return ClusterBudget{
		ledger: ledger, totalLedger: ledger, liveBytes: readBytes(reader), meanSampleTime: time.Duration(reader.Int(math.MaxInt64 / stoppedFactor)),
		recorded: DiskTraffic{SealBytes: readBytes(reader), CompactionBytes: readBytes(reader)},
	}
}

// AppendTotalLedger appends the encoding of the Ledger that includes forced writes.
func (b *ClusterBudget) AppendTotalLedger(buffer []byte) []byte { return b.totalLedger.Append(buffer) }

// ReadTotalLedger reads what AppendTotalLedger wrote.
func (b *ClusterBudget) ReadTotalLedger(reader *wire.Reader) { b.totalLedger = ReadLedger(reader) }
