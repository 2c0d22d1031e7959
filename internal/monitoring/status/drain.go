package status

import (
	"fmt"
	"slices"

	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/storage/chunkstore"
)

// CheckDrainSpace returns an error if the other nodes would be nearly full after the drain of the node with id.
func (s *Status) CheckDrainSpace(id clustermap.NodeID) error {
	index := slices.IndexFunc(s.Nodes, func(node Node) bool { return node.ID == id })
	if index < 0 || s.Nodes[index].IsDraining || s.Nodes[index].isLost() || s.Nodes[index].State == clustermap.NodeRemoved {
		return nil
	}
	drained := Status{Nodes: slices.Clone(s.Nodes)}
	drained.Nodes[index].IsDraining = true
	// The control group refuses such a drain, and names the remedy.
	if clustermap.CountStorageNodes(drained.listMembers()) < clustermap.VoterCount {
		return nil
	}
	capacity := drained.estimateCapacity()
	usableBytes := drained.getUsableBytes(capacity)
	consequence := "and compaction may exceed 2.0x"
	switch percent := 100 * float64(capacity.UsedBytes) / float64(max(usableBytes, 1)); {
	case percent < compaction.PressureFillPercent:
		return nil
	case percent >= chunkstore.FullPercent:
		consequence = "so they would refuse puts, and the drain might not end"
	}
	return fmt.Errorf("without node %d the other capacity disks would be %s full, %s", id, FormatPercent(capacity.UsedBytes, usableBytes), consequence)
}

// formatDrainProgress describes what a draining node still holds.
func (n *Node) formatDrainProgress() string {
	progress := fmt.Sprintf("draining, %d replicas and %d chunks left", n.ReplicaCount, n.DrainingChunkCount)
	if usedBytes, _ := n.GetCapacityUsage(); usedBytes > 0 && n.DrainingChunkCount > 0 {
		progress += fmt.Sprintf(" (%v)", bytesize.Size(usedBytes))
	}
	return progress
}

// listDrainSteps returns the next step of each kind of drain.
func (s *Status) listDrainSteps() (steps []string) {
	if ids := s.listNodeIDs((*Node).hasUnfinishedDrain); len(ids) > 0 {
		step := fmt.Sprintf("Keep %s running until the drain ends; the notes show what is left. `stripeseal node undrain ID` cancels it.", formatNodeIDs(ids))
		if capacity := s.estimateCapacity(); capacity.UsedBytes > s.getUsableBytes(capacity)/100*chunkstore.FullPercent {
			step = fmt.Sprintf("The other nodes have no space for the chunks of %s. Run `stripeseal node undrain ID`, or %s.", formatNodeIDs(ids), s.formatSpaceRemedies())
		}
		steps = append(steps, step)
	}
	if ids := s.listNodeIDs(func(node *Node) bool { return node.IsDrained && node.State != clustermap.NodeRemoved }); len(ids) > 0 {
		steps = append(steps, fmt.Sprintf("The drain of %s has ended. Run `stripeseal node remove ID`.", formatNodeIDs(ids)))
	}
	isEmptyDisk := func(drive Device) bool { return drive.DrainingChunkCount != nil && *drive.DrainingChunkCount == 0 }
	if ids := s.listNodeIDs(func(node *Node) bool { return slices.ContainsFunc(node.Devices, isEmptyDisk) }); len(ids) > 0 {
		steps = append(steps, fmt.Sprintf("The drain of a disk of %s has ended. Delete its table from the configuration, and run `stripeseal node reload`.", formatNodeIDs(ids)))
	}
	return steps
}
