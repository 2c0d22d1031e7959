package clustermap

import "time"

// Generation counts the forced recoveries of a group. Every term, replica ID and, for the control
// group, map version of a generation is above those of all earlier generations.
type Generation uint32

const (
	// MaxGeneration keeps terms below 2^40, because shards use the higher bits for the depth of a split.
	MaxGeneration Generation = 1<<8 - 1

	generationShift = 32
)

// GetGeneration returns the generation of a term or of a map version.
func GetGeneration(termOrVersion uint64) Generation {
	return Generation(termOrVersion >> generationShift)
}

// GetStart returns the first term and the first map version of the generation.
func (g Generation) GetStart() uint64 { return uint64(g)<<generationShift + 1 }

// Recovery records the last forced recovery of a group.
type Recovery struct {
	Generation Generation `json:"generation"`
	// IntactUntil is about when the surviving state last received changes, or zero if that is unknown.
	IntactUntil time.Time `json:"intact_until,omitzero"`
	// IsFromCheckpoint means that no replica had survived. A zero IntactUntil then means that there was no checkpoint either.
	IsFromCheckpoint bool `json:"is_from_checkpoint,omitempty"`
	// IsReported means that the operator has had the report of what may be lost.
	IsReported bool `json:"is_reported,omitempty"`
	// ReportedAt is when IsReported was set. It needs Level3.
	ReportedAt time.Time `json:"reported_at,omitzero"`
}

// ObjectCheck is the search for large objects whose pieces a forced recovery has undone. It is zero once none is left.
type ObjectCheck struct {
	// RecoveryVersion is the map version that has recorded the last recovery of a shard.
	RecoveryVersion uint64 `json:"recovery_version"`
	// IncompleteCount is the live objects that lack a piece. It is 0 until the search has ended.
	IncompleteCount int `json:"incomplete_count,omitempty"`
}

// IsPending reports whether the search has not ended.
func (c ObjectCheck) IsPending() bool { return c.RecoveryVersion != 0 && c.IncompleteCount == 0 }

// IsRecoveryReported is false if leaderTerm follows a forced recovery of shard that has not been reported.
func (m *Map) IsRecoveryReported(shard ShardID, leaderTerm uint64) bool {
	generation := GetGeneration(leaderTerm)
	if generation == 0 {
		return true
	}
	record := m.GetShard(shard)
	return record != nil && record.Recovery.IsReported && record.Recovery.Generation >= generation
}

// IsShardUndone reports whether a reported recovery of the control group has undone the split that created the
// shard which wrote a chunk in writeTerm. A shard that is created later has at least the control group's generation.
func (m *Map) IsShardUndone(shard ShardID, writeTerm uint64) bool {
	return m.GetShard(shard) == nil && m.Control.Recovery.IsReported && GetGeneration(writeTerm) < m.Control.Recovery.Generation
}

// MayBeUndoneShard reports whether a recovery may have undone the split that created shard in generation. The map then
// lacks that ID, or has it for a child that was bootstrapped in a later generation.
func (m *Map) MayBeUndoneShard(shard ShardID, generation Generation) bool {
	record := m.GetShard(shard)
	if record == nil {
		return generation < m.Control.Recovery.Generation
	}
	return (record.Parent != 0 || len(record.BootstrapNodes) > 0) && generation < record.Recovery.Generation
}
