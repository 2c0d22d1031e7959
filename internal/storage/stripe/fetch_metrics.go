package stripe

import "stripeseal/internal/base/latency"

// These are the reasons for which a fetch reads other chunks than its targets.
const (
	causeFailed     = "failed"
	causeSilent     = "silent"
	causeOverdue    = "overdue"
	causeSlow       = "slow"
	causeBackground = "background"
)

var (
	// rankCauses is indexed by sourceRank. Only an exhaustive fetch has no better cause than sourceUp.
	rankCauses = [...]string{sourceUp: "mismatch", sourceUnresponsive: "unresponsive", sourceDemoted: "demoted", sourceDown: "down"}
	// priorityCauses labels the reads of targets. It and chunkLatencies are indexed by chunkstore.Priority.
	priorityCauses = [...]string{"interactive", "bulk", causeBackground}
	chunkLatencies = [...]latency.Histogram{latency.ReadChunk, latency.ReadBulkChunk}
)
