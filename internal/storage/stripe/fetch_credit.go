package stripe

import (
	"stripeseal/internal/base/admission"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
)

// This file limits the reads by which a client's fetch avoids a live node. See journal/decisions/read-hedging.md.

// nodesPerFreeDemotion bounds the decodes around demoted nodes that need no credit. Their cost is then that of one
// failed node, or at most a sixth of a large cluster's reads, whatever the load.
const nodesPerFreeDemotion = 100

// earnCredit records a chunk read of length bytes that no decode has caused, and the tiles served since the last one.
func (s *store) earnCredit(length int) {
	tileCount := s.hitCount.Load() + s.missCount.Load()
	s.Avoidance.EarnCredit(1+int(max(tileCount-s.creditedTileCount.Swap(tileCount), 0)), length)
}

// takeCredit reports whether the fetch may make readCount further reads.
func (f *fetch) takeCredit(readCount int) bool {
	kind := admission.AvoidByDecode
	if f.priority == chunkstore.PriorityBulk {
		kind = admission.AvoidByBulkDecode
	}
	return f.store.Avoidance.TakeCredit(kind, readCount*(admission.RequestCost+f.length), f.store.Scheduler.Now())
}

// isTargetStopped reports whether the node of a client's target has probably failed, before its connection does. It
// starts the probe that decides this.
func (f *fetch) isTargetStopped() bool {
	node := f.clusterMap.GetNode(f.layout.Chunks[f.targets[0]].Node)
	if node == nil {
		return false
	}
	if observed := f.store.health.getNode(node.ID); max(observed.respondedAt, observed.reachedAt) > f.startedAt {
		return false
	}
	minSilence, isDecisive := f.store.health.getFailureSilence()
	return isDecisive && f.store.getUnresponsiveDuration(node) >= minSilence
}

// isDemotionRare reports whether so few live nodes have slow chunks that a client's fetch may treat them as failed.
// Any cluster serves maxAvoidedChunkCount failed nodes, so as many are rare unless the others are overloaded.
func (f *fetch) isDemotionRare() bool {
	clusterMap, slowCount := f.clusterMap, 0
	for index := range clusterMap.Nodes {
		if node := &clusterMap.Nodes[index]; node.State == clustermap.NodeUp && node.HasSlowChunks() {
			slowCount++
		}
	}
	return slowCount <= max(1, len(clusterMap.Nodes)/nodesPerFreeDemotion) ||
		slowCount <= maxAvoidedChunkCount && f.store.latencies.areNormalNodesPrompt()
}
