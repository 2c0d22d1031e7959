package replication

import (
	"sync/atomic"

	"stripeseal/internal/base/admission"
)

// StagingCounts counts how a node's leaders have stored payloads since it started.
type StagingCounts struct {
	// BytesByCode has the proposed payload bytes by StagingCode.
	BytesByCode [maxDataCount + 1]int64
	// CopiedCount counts the coded payloads that were also sent whole, because a voter was late.
	CopiedCount int64
	// TruncationCount counts the elections that removed an uncommitted entry that nobody could decode.
	TruncationCount int64
	Traffic         TrafficCounts
	Avoidance       admission.AvoidanceCounts
}

type stagingCounters struct {
	bytesByDataCount             [maxDataCount + 1]atomic.Int64
	copiedCount, truncationCount atomic.Int64
	traffic                      trafficCounters
}

// GetStagingCounts returns the node's counters.
func (h *Host) GetStagingCounts() StagingCounts {
	counts := StagingCounts{CopiedCount: h.counters.copiedCount.Load(), TruncationCount: h.counters.truncationCount.Load()}
	for dataCount := range counts.BytesByCode {
		counts.BytesByCode[dataCount] = h.counters.bytesByDataCount[dataCount].Load()
	}
	counts.Traffic, counts.Avoidance = h.counters.traffic.getCounts(), h.config.Avoidance.GetCounts()
	return counts
}
