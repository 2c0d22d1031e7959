package jobs

import (
	"errors"
	"math"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
)

// capacityModel tells the jobs how full the cluster is. Fill levels include the space that is reserved for
// checkpoints. Only the capacity disks refuse writes; see chunkstore.ReserveLevel.
type capacityModel struct {
	term   *leadership.Term
	runner *runner
}

// getReportedFillPercent returns the fill level of the usable capacity. It depends only on the map, so all shards
// agree on it. File systems that stop all seals put every shard under pressure, also one without puts: it may hold
// the dead bytes, or a part of each shared segment.
func (c capacityModel) getReportedFillPercent(clusterMap *clustermap.Map) int {
	usableShare := c.term.Stripes.GetGroups().GetUsableShare()
	fillPercent := int(math.Round(float64(clustermap.GetFillPercent(clusterMap.Nodes)) / usableShare))
	if areSealsBlockedByFileSystems(clusterMap.Nodes) {
		return max(fillPercent, compaction.PressureFillPercent)
	}
	return fillPercent
}

// getFillPercent is getReportedFillPercent, or 100 after a refused seal, because the map lags. It needs the runner's
// lock, as do isUnderPressure and isFull.
func (c capacityModel) getFillPercent(clusterMap *clustermap.Map) int {
	if errors.Is(c.runner.getSealError(), chunkstore.ErrFull) {
		return 100
	}
	return c.getReportedFillPercent(clusterMap)
}

// isUnderPressure reports whether free space takes priority over the write budget.
func (c capacityModel) isUnderPressure(clusterMap *clustermap.Map) bool {
	return c.getFillPercent(clusterMap) >= compaction.PressureFillPercent
}

// isFull reports whether only the reserves are free.
func (c capacityModel) isFull(clusterMap *clustermap.Map) bool {
	return c.getFillPercent(clusterMap) >= chunkstore.FullPercent
}

// admitsSeals is false if too few nodes have space for a stripe, whatever the mean fill level is.
func (c capacityModel) admitsSeals() bool {
	_, err := c.term.Stripes.ChooseGeometry(device.CauseSeal)
	return !errors.Is(err, chunkstore.ErrFull)
}

// getShardBytesPerPercent returns one shard's share of 1% of the raw capacity.
func getShardBytesPerPercent(clusterMap *clustermap.Map) int64 {
	nodes := clusterMap.Nodes
	rawBytes := int64(clustermap.GetMeanCapacity(nodes)) * int64(clustermap.CountStorageNodes(nodes))
	return rawBytes / 100 / int64(max(len(clusterMap.Shards), 1))
}

// areSealsBlockedByFileSystems reports whether some file systems are full, and too few other nodes have space for a
// stripe.
func areSealsBlockedByFileSystems(nodes []clustermap.Node) bool {
	hasFullFileSystem, usableCount := false, 0
	for index := range nodes {
		switch node := &nodes[index]; {
		case !isChunkDestination(node):
		case node.IsFileSystemFull:
			hasFullFileSystem = true
		case node.FillPercent < chunkstore.FullPercent:
			usableCount++
		}
	}
	return hasFullFileSystem && usableCount < clustermap.VoterCount
}

// listFullNodes returns the nodes that take no seals although the cluster is not nearly full, or else none.
func listFullNodes(nodes []clustermap.Node) (ids []clustermap.NodeID) {
	if clustermap.GetFillPercent(nodes) >= compaction.PressureFillPercent {
		return nil
	}
	hasFileSystemSpace := !areSealsBlockedByFileSystems(nodes)
	for index := range nodes {
		node := &nodes[index]
		if node.FillPercent >= chunkstore.FullPercent || node.IsFileSystemFull && hasFileSystemSpace {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

func isChunkDestination(node *clustermap.Node) bool {
	return node.State == clustermap.NodeUp && !node.IsDraining && !node.IsRebuilding && node.CanStoreChunks()
}

func isNearlyFull(node clustermap.Node) bool {
	return node.State == clustermap.NodeUp && node.FillPercent >= compaction.PressureFillPercent
}

func isInReserve(node clustermap.Node) bool {
	return isChunkDestination(&node) && node.FillPercent > chunkstore.FullPercent
}

func isFullForRepair(node clustermap.Node) bool {
	return isChunkDestination(&node) && node.FillPercent > (chunkstore.FullPercent+100)/2
}
