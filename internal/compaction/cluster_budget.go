package compaction

import (
	"math"
	"time"

	"stripeseal/internal/wire"
)

const (
	// sampleDivisor limits how often ClusterBudget measures segments: once for each 1/sampleDivisor of
	// the stored bytes that is sealed.
	sampleDivisor = 64
	// clusterPercent and overduePercent replace budgetPercent in an Allowance. The rest up to 200 is a
	// margin for the error of the estimate, which is largest if few stripes are stored.
	clusterPercent = 186
	overduePercent = 195
	// The load has stopped if a sample takes stoppedFactor times the mean, which covers about
	// meanSampleCount samples.
	stoppedFactor   = 8
	meanSampleCount = 16
)

// DiskTraffic describes the capacity disks of one node. The first four fields count from its start.
type DiskTraffic struct {
	SealBytes, CompactionBytes int64
	// AbandonedBytes is the chunks of stripes that were never committed.
	AbandonedBytes int64
	// RestagedBytes is the survivors that its leaders have returned to staging, to be sealed anywhere.
	RestagedBytes int64
	StoredBytes   int64
	// PutBytes changes whenever one of its replicas applies a put.
	PutBytes int64
}

// SegmentTotals is the sum of the Candidate fields of the same names, over any sample of segments.
type SegmentTotals struct {
	TileBytes, LiveBytes, StoredBytes int64
}

// Allowance is a part of what the cluster may write in its current turnover.
type Allowance struct {
	// Bytes is the limit of a job, and OverdueBytes that of an overdue self-paying one.
	Bytes, OverdueBytes int64
	// IsLoadStopped reports that seals have ceased, so that the turnover would never end.
	IsLoadStopped bool
}

// Adjust returns the allowance with adjust applied to both limits.
func (a Allowance) Adjust(adjust func(size int64) int64) Allowance {
	a.Bytes, a.OverdueBytes = adjust(a.Bytes), adjust(a.OverdueBytes)
	return a
}

// ClusterBudget estimates one node's part of the whole cluster's write budget. It needs no messages,
// because stripes are placed at random: the writes that a node receives are a sample of all writes.
//
// A shard's Ledger alone is not enough if a shard holds few slides. Its last turnover can then be
// long past, and all shards can spend old credit at once. See journal/compaction-policy.md.
//
// Its encoding is a Ledger and three varints: live bytes, stored bytes and the mean sample time.
type ClusterBudget struct {
	ledger Ledger
	// liveBytes and storedBytes are from the last sample.
	liveBytes, storedBytes int64
	meanSampleTime         time.Duration

	// sealedBytes and spentBytes are the traffic of this process that the ledger has seen.
	sealedBytes, spentBytes int64
	// loadSeenAt is the time of the last sample that was due to clients, and putBytes is
	// DiskTraffic.PutBytes from before the load stopped.
	loadSeenAt time.Duration
	putBytes   int64
	isStarted  bool
}

// Update accounts for traffic. isChanged reports that the encoding should be stored again. After a
// start, what is stored beyond the last sample counts as just sealed.
func (b *ClusterBudget) Update(traffic DiskTraffic, measureSegments func() SegmentTotals, reclaimTime, now time.Duration) (allowance Allowance, isChanged bool) {
	// An abandoned chunk earns nothing. Its cause is unknown, so that of a compaction is charged twice.
	sealedBytes := traffic.SealBytes - traffic.AbandonedBytes
	spentBytes := traffic.CompactionBytes + traffic.AbandonedBytes + computeEarned(traffic.RestagedBytes)
	if !b.isStarted {
		b.sealedBytes = min(0, sealedBytes+b.storedBytes-traffic.StoredBytes)
		b.loadSeenAt, b.isStarted = now, traffic.StoredBytes > 0
	}
	stopTime := max(reclaimTime/4, stoppedFactor*b.meanSampleTime)
	wasStopped := now-b.loadSeenAt >= stopTime
	// Seals of restaged survivors do not restart a load.
	hasLoad := !wasStopped || traffic.PutBytes != b.putBytes
	if !wasStopped {
		b.putBytes = traffic.PutBytes
	}
	if sampleBytes := sealedBytes - b.sealedBytes; sampleBytes > traffic.StoredBytes/sampleDivisor {
		if totals := measureSegments(); totals.StoredBytes > 0 {
			b.liveBytes, b.storedBytes = scale(traffic.StoredBytes, min(totals.LiveBytes, totals.StoredBytes), totals.StoredBytes), traffic.StoredBytes
			b.ledger.RecordSeal(scale(sampleBytes, min(totals.TileBytes, totals.StoredBytes), totals.StoredBytes), sampleBytes, b.liveBytes)
			b.sealedBytes, isChanged = sealedBytes, true
		}
	}
	if isChanged && hasLoad {
		b.meanSampleTime += (min(now-b.loadSeenAt, stopTime) - b.meanSampleTime) / meanSampleCount
		b.loadSeenAt = now
	}
	if spentBytes > b.spentBytes {
		b.ledger.RecordCompaction(spentBytes - b.spentBytes)
		b.spentBytes, isChanged = spentBytes, true
	}
	getLimit := func(percent int64) int64 {
		return b.ledger.getWindowBudget(b.liveBytes) + b.ledger.getWindowSize(b.liveBytes)*(percent-budgetPercent)/100
	}
	return Allowance{Bytes: getLimit(clusterPercent), OverdueBytes: getLimit(overduePercent), IsLoadStopped: now-b.loadSeenAt >= stopTime}, isChanged
}

// Append appends the encoding of the state that outlasts a process.
func (b *ClusterBudget) Append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(b.ledger.Append(buffer), b.liveBytes), b.storedBytes)
	return wire.AppendUvarint(buffer, int64(b.meanSampleTime))
}

// ReadClusterBudget reads what ClusterBudget.Append wrote.
func ReadClusterBudget(reader *wire.Reader) ClusterBudget {
	return ClusterBudget{
		ledger: ReadLedger(reader), liveBytes: readBytes(reader), storedBytes: readBytes(reader),
		meanSampleTime: time.Duration(reader.Int(math.MaxInt64 / stoppedFactor)),
	}
}
