package jobs

import (
	"context"
	"math"
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
)

// chunkSet is some chunks of data segments. Its slices are in any order.
type chunkSet struct {
	// nodes stands for all their chunks.
	nodes []clustermap.NodeID
	// segments has one element for each other chunk, and partialNodes the nodes of these.
	segments     []chunkstore.SegmentID
	partialNodes []clustermap.NodeID
}

func (s chunkSet) countNodes() int { return len(s.nodes) + len(s.partialNodes) }

func (s chunkSet) countBySegment(placements *state.PlacementIndex) *state.ChunkCounts {
	return placements.CountChunks(s.nodes, s.segments)
}

// chunkDamage has the chunks of each health but chunkPresent.
type chunkDamage [chunkLost + 1]chunkSet

// selectChunks returns those that have one of healths.
func (d *chunkDamage) selectChunks(healths ...chunkHealth) (selected chunkSet) {
	for _, health := range healths {
		selected.nodes = append(selected.nodes, d[health].nodes...)
		selected.segments = append(selected.segments, d[health].segments...)
		selected.partialNodes = append(selected.partialNodes, d[health].partialNodes...)
	}
	return selected
}

// findDamage reads no segment. The caller holds the runner's lock, as for the other methods of this file.
func (c *chunkTracker) findDamage(clusterMap *clustermap.Map) *chunkDamage {
	damage, segments := &chunkDamage{}, c.state.GetSegments()
	for nodeID, chunks := range segments.VisitNodes {
		if chunks.DataCount == 0 {
			continue
		}
		node, known := clusterMap.GetNode(nodeID), c.findNodePresence(nodeID)
		nodeHealth := getChunkHealth(node, chunkPresence{storageEpoch: known.surveyedEpoch})
		if nodeHealth != chunkPresent {
			damage[nodeHealth].nodes = append(damage[nodeHealth].nodes, nodeID)
		}
		for id, presence := range known.exceptions {
			health := getChunkHealth(node, presence)
			holder, isKnown := segments.FindLoaded(id.Segment)
			if health <= nodeHealth || isKnown && (holder == nil || !holder.IsData()) || id.Write == id.Segment.WriteID && c.isBeingWritten(id) {
				continue
			}
			set := &damage[health]
			set.segments = append(set.segments, id.Segment)
			if !slices.Contains(set.partialNodes, nodeID) {
				set.partialNodes = append(set.partialNodes, nodeID)
			}
		}
	}
	return damage
}

// getMinMargin returns the fewest parity chunks that a data segment has left without missing, or math.MaxInt8 if there
// is none. Without the state.PlacementIndex it returns a lower bound.
func (c *chunkTracker) getMinMargin(missing chunkSet) int {
	segments := c.state.GetSegments()
	if placements := segments.GetPlacements(); placements != nil {
		return missing.countBySegment(placements).GetMinMargin()
	}
	nodeCounts := map[int]int{}
	for _, node := range slices.Concat(missing.nodes, missing.partialNodes) {
		nodeCounts[segments.GetRacks().GetRack(node)]++
	}
	margin := math.MaxInt8
	for shape := range segments.VisitShapes {
		missingCount := 0
		for _, count := range nodeCounts {
			missingCount += min(count, shape.LargestRackCount)
		}
		margin = min(margin, shape.ParityCount-min(missingCount, shape.GetWidth()))
	}
	return margin
}

// requirePlacements returns the state.PlacementIndex, or else nil and has it loaded soon.
func (c *chunkTracker) requirePlacements() *state.PlacementIndex {
	c.needsPlacements.Store(true)
	return c.state.GetSegments().GetPlacements()
}

func (c *chunkTracker) schedulePlacementLoad() {
	if !c.needsPlacements.Load() || c.state.GetSegments().GetPlacements() != nil || !c.runner.canStart(jobPlacementLoad) {
		return
	}
	c.runner.start(task{kind: jobPlacementLoad, run: func() error {
		c.node.placementLoadLock.Acquire(context.Background(), 1, sched.Forever)
		defer c.node.placementLoadLock.Release(1)
		if c.term.IsStopped() {
			return nil
		}
		return c.state.GetSegments().LoadPlacements()
	}})
}
