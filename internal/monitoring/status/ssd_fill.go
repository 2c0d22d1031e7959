package status

import (
	"cmp"
	"math"

	"stripeseal/internal/cluster/clustermap"
)

// SSDFill describes a shortage of space on a node's SSD.
type SSDFill string

const (
	// SSDNearlyFull means that the free space is below journal.Usage.MinFreeSize.
	SSDNearlyFull SSDFill = "nearly_full"
	// SSDFull means that the SSD may lack the space or the inodes for a start of its node.
	SSDFull SSDFill = "full"
)

func (n *Node) hasDataAndFullSSD() bool {
	return n.SSDFill == SSDFull && n.State == clustermap.NodeUp && !n.IsDrained
}

// checkFullSSDs counts a node with a full SSD as failed, because it may not return from a crash. Under
// writes its shards count it too, so this sets an upper bound and does not subtract.
func (s *Status) checkFullSSDs(v *view) {
	if fullCount := len(s.listNodeIDs((*Node).hasDataAndFullSSD)); fullCount > 0 {
		failedIDs := s.listNodeIDs(func(node *Node) bool {
			return node.State == clustermap.NodeDown || node.State == clustermap.NodeUp && !v.nodes[node.ID-1].isInService()
		})
		margin := min(spareVoterCount-len(failedIDs), s.findChunkMargin(v))
		s.SurvivableFailures = min(s.SurvivableFailures, max(margin-fullCount, 0))
	}
}

// findChunkMargin returns the least number of spare chunks. The shards count those of a node with a full SSD as
// present, and those of a node whose failure the map does not have yet.
func (s *Status) findChunkMargin(v *view) int {
	margin := math.MaxInt8
	for _, report := range v.shards {
		margin = min(margin, *cmp.Or(report.VerifiedChunkMargin, &report.SurvivableFailures))
	}
	return margin - len(s.listNodeIDs(func(node *Node) bool {
		report := v.nodes[node.ID-1]
		return node.State == clustermap.NodeUp && !node.hasDataAndFullSSD() && (!report.isInService() || report.StorageEpoch != node.StorageEpoch)
	}))
}

func (s *Status) addSSDFillWarnings() {
	if ids := s.listNodeIDs(func(node *Node) bool { return node.SSDFill == SSDFull }); len(ids) > 0 {
		s.addWarning("the SSD is full on %s, so a restart may not finish; free space or inodes on its file system", formatNodeIDs(ids))
	}
	if ids := s.listNodeIDs(func(node *Node) bool { return node.SSDFill == SSDNearlyFull }); len(ids) > 0 {
		s.addWarning("the SSD is nearly full on %s; free space on its file system, enlarge it or add nodes", formatNodeIDs(ids))
	}
}
