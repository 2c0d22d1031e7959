package status

import (
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/storage/stripe"
)

// minUsableShare is the usable part of the raw capacity below which a warning names it.
const minUsableShare = 0.95

// Capacity is the space of the capacity disks that have been reported.
type Capacity struct {
	// SizeBytes is that of the disks that take chunks. UsedBytes includes what drains have yet to move to them,
	// and the space that is reserved for checkpoints.
	SizeBytes, UsedBytes int64
}

func (c Capacity) getFillPercent() *float64 {
	if c.SizeBytes == 0 {
		return nil
	}
	return new(100 * float64(c.UsedBytes) / float64(c.SizeBytes))
}

// GetCapacity leaves out lost and removed nodes, even if they answer.
func (s *Status) GetCapacity() (capacity Capacity) {
	for _, node := range s.Nodes {
		if node.isLost() || node.State == clustermap.NodeRemoved {
			continue
		}
		for _, drive := range node.Devices {
			capacity.UsedBytes += drive.UsedBytes + drive.ReservedBytes
			if !node.IsDraining && drive.DrainingChunkCount == nil {
				capacity.SizeBytes += drive.SizeBytes
			}
		}
	}
	return capacity
}

func (s *Status) listMembers() []clustermap.Node {
	members := make([]clustermap.Node, len(s.Nodes))
	for index := range s.Nodes {
		members[index] = s.Nodes[index].Node
	}
	return members
}

// getUsableBytes returns the part of capacity that stripes can fill.
func (s *Status) getUsableBytes(capacity Capacity) int64 {
	return int64(float64(capacity.SizeBytes) * stripe.NewGroups(s.listMembers()).GetUsableShare())
}

// estimateCapacity is GetCapacity with the map's figures for the nodes that do not answer.
func (s *Status) estimateCapacity() Capacity {
	capacity := s.GetCapacity()
	for _, node := range s.Nodes {
		if !node.IsUnresponsive() || node.isLost() {
			continue
		}
		capacity.UsedBytes += node.CapacityBytes / 100 * int64(node.FillPercent)
		if !node.IsDraining {
			capacity.SizeBytes += node.CapacityBytes
		}
	}
	return capacity
}

func (s *Status) addCapacityWarnings() {
	capacity := s.GetCapacity()
	usedBytes, sizeBytes := capacity.UsedBytes, capacity.SizeBytes
	usableBytes := s.getUsableBytes(capacity)
	if float64(usableBytes) < minUsableShare*float64(sizeBytes) {
		s.addWarning("stripes can fill only %s of the capacity disks, because a node holds one chunk of each; spread the disks more evenly, or add large nodes", FormatPercent(usableBytes, sizeBytes))
	}
	if usableBytes > 0 && 100*float64(usedBytes)/float64(usableBytes) >= compaction.PressureFillPercent {
		s.addWarning("the capacity disks are %s full; %s; compaction may now exceed 2.0x", FormatPercent(usedBytes, usableBytes), s.formatSpaceRemedies())
	}
	if ids := s.listNodeIDs(func(node *Node) bool { return node.IsFileSystemFull && node.State == clustermap.NodeUp }); len(ids) > 0 {
		s.addWarning("the file systems of the capacity disks are full on %s; free space on them", formatNodeIDs(ids))
	}
}
