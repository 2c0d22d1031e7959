package control

import (
	"math"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// In a large cluster, the control group and the change log have separate voters, and leaders without other shards.

// minorChangeInterval is the least age of the last change of nodes before one that is not urgent.
const minorChangeInterval = 3 * time.Second

// chooseControlHome returns home, unless a group that starts there would share voters with one at logHome. The result is
// then the opposite node on the ring.
func chooseControlHome(records []nodeRecord, home, logHome clustermap.NodeID) clustermap.NodeID {
	getDistance := func(id clustermap.NodeID) uint64 {
		difference := records[id-1].RingPosition - records[logHome-1].RingPosition
		return min(difference, -difference)
	}
	if getDistance(home) >= math.MaxUint64/uint64(len(records))*clustermap.VoterCount {
		return home
	}
	for index := range records {
		if record := &records[index]; record.IsInNormalService() && !record.IsDraining && getDistance(record.ID) > getDistance(home) {
			home = record.ID
		}
	}
	return home
}

// isUrgentChange is false if requests would not suffer from a delay of the change from previous to next.
func isUrgentChange(previous *clustermap.Node, next clustermap.Node) bool {
	next.SheddingEvidence, next.CheckpointQuotaBytes = previous.SheddingEvidence, previous.CheckpointQuotaBytes
	if max(previous.FillPercent, next.FillPercent) < exactFillPercent {
		next.FillPercent = previous.FillPercent
	}
	if previous.IsSlow() && (next.IsSlow() || !next.IsDemoted()) {
		next.Demotion = previous.Demotion
	}
	if previous.SlowDisk != "" {
		next.SlowDisk = previous.SlowDisk
	}
	return next != *previous
}

// changeBatcher makes the minor changes of a large cluster's nodes share versions.
type changeBatcher struct{ nextBatchAt time.Duration }

// admitChanges reports whether changes are committed now. Otherwise a later round of the monitor plans them again.
func (b *changeBatcher) admitChanges(current *state, changes *delta, now time.Duration) bool {
	isUrgent := func(record nodeRecord) bool { return isUrgentChange(current.GetNode(record.ID), record.Node) }
	if changes.isEmpty() || now < b.nextBatchAt && current.IsLarge() && !slices.ContainsFunc(changes.Nodes, isUrgent) {
		return false
	}
	b.nextBatchAt = now + minorChangeInterval
	return true
}

// listRecipients returns, at the index of each node's ID, whether the versions after from are pushed to it. The other nodes
// get them within heartbeatInterval, without a further message.
func (s *state) listRecipients(from uint64) []bool {
	isSmall, isRecipient := !s.IsLarge(), make([]bool, len(s.Nodes)+1)
	hasChanged := func(id clustermap.NodeID) bool { return s.nodeRecords[id-1].HealthVersion > from }
	for index := range s.Nodes {
		isRecipient[index+1] = isSmall || hasChanged(s.Nodes[index].ID)
	}
	for index := range s.shardRecords {
		if record := &s.shardRecords[index]; record.Version > from || slices.ContainsFunc(record.Nodes, hasChanged) {
			for _, id := range record.Nodes {
				isRecipient[id] = true
			}
		}
	}
	return isRecipient
}
