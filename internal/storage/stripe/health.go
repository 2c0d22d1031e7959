package stripe

import (
	"errors"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
)

// avoidanceTime is how long a node gets chunks only as a last resort after a bad write.
const avoidanceTime = 5 * time.Second

// nodeHealth is what this node has observed of another. It is ahead of the cluster map.
type nodeHealth struct {
	// isUnresponsive is set by a failed or overdue request, and cleared by the next response.
	isUnresponsive bool
	respondedAt    time.Duration
	// probedAt is when the last probe was sent, and isProbing means that it is unanswered.
	probedAt  time.Duration
	isProbing bool
	// reachedAt is when a probe was last answered.
	reachedAt time.Duration
	// probeLatency is the round trip of that probe.
	probeLatency time.Duration
	// writeRelay is 0, or the node through which chunks go until the next direct answer.
	writeRelay clustermap.NodeID
	// writeLostAt is when the last direct chunk write failed as unreachable, or 0 if it did not.
	writeLostAt time.Duration
	// Until relayRequiredUntil, a direct answer does not show that chunks pass.
	relayRequiredUntil time.Duration

	failingUntil, slowUntil time.Duration
	// rankedEpoch is the node's StorageEpoch at the last getWriteRank, or 0.
	rankedEpoch uint64
	// fullUntil is indexed by reserve level. It ends with fullEpoch, because a failed disk counts as
	// full and its return changes the storage epoch. It stays above 0 until a later write succeeds.
	fullUntil [chunkstore.ReserveLevelCount]time.Duration
	fullEpoch uint64
	// fullFillPercent is the node's FillPercent in the map at its last refusal.
	fullFillPercent int
}

// writeRank orders the destinations of a chunk, best first.
type writeRank int

const (
	rankHealthy writeRank = iota
	rankSlow
	rankDemoted
	rankFailing
	rankIneligible
)

type health struct {
	scheduler   sched.Scheduler
	writeHedges hedgeBudget

	mutex sync.Mutex
	nodes map[clustermap.NodeID]nodeHealth
}

func (h *health) updateNode(id clustermap.NodeID, update func(node *nodeHealth, now time.Duration)) {
	now := h.scheduler.Now()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	node := h.nodes[id]
	update(&node, now)
	h.nodes[id] = node
}

func (h *health) getNode(id clustermap.NodeID) nodeHealth {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.nodes[id]
}

// recordResult notes the outcome of any request to a node.
func (h *health) recordResult(id clustermap.NodeID, err error) {
	h.updateNode(id, func(node *nodeHealth, now time.Duration) {
		switch {
		case errors.Is(err, chunkstore.ErrBusy):
			node.slowUntil = now + avoidanceTime
		case err != nil && !errors.Is(err, chunkstore.ErrMissing) && !errors.Is(err, chunkstore.ErrFull):
			node.isUnresponsive, node.failingUntil = true, now+avoidanceTime
			return
		}
		node.isUnresponsive, node.respondedAt = false, now
		node.endWriteRelay(now)
	})
}

// recordFull does not extend a running avoidance of a lower reserve level. Refused checkpoints would
// otherwise postpone the seal that finds free space, and puts would be refused meanwhile.
func (h *health) recordFull(full *clustermap.Node, cause device.Cause) {
	refusedLevel := chunkstore.GetReserveLevel(cause)
	h.updateNode(full.ID, func(node *nodeHealth, now time.Duration) {
		for level := range refusedLevel + 1 {
			if level == refusedLevel || now >= node.fullUntil[level] || full.StorageEpoch != node.fullEpoch {
				node.fullUntil[level] = now + avoidanceTime
			}
		}
		node.fullEpoch, node.fullFillPercent = full.StorageEpoch, full.FillPercent
	})
}

// recordFree ends the avoidance of a full node, because the freed chunk may have caused its refusal.
func (h *health) recordFree(id clustermap.NodeID) {
	h.updateNode(id, func(node *nodeHealth, now time.Duration) {
		for level, until := range node.fullUntil {
			node.fullUntil[level] = min(until, now)
		}
	})
}

// clearFullState notes a stored chunk. A write that was concurrent with a refusal proves no space.
func (h *health) clearFullState(target *clustermap.Node, cause device.Cause) {
	h.updateNode(target.ID, func(node *nodeHealth, now time.Duration) {
		for level := chunkstore.GetReserveLevel(cause); level < chunkstore.ReserveLevelCount; level++ {
			if now >= node.fullUntil[level] || target.StorageEpoch != node.fullEpoch {
				node.fullUntil[level] = 0
			}
		}
	})
}

// wasFull reports whether node has refused a chunk as full, and has since neither stored one nor
// reported more free space. Below nearlyFullPercent the cause was not the space that it reports.
func (h *health) wasFull(node *clustermap.Node, cause device.Cause) bool {
	observed := h.getNode(node.ID)
	hasMoreSpace := observed.fullFillPercent >= nearlyFullPercent && node.FillPercent < observed.fullFillPercent
	return observed.fullUntil[chunkstore.GetReserveLevel(cause)] > 0 && !hasMoreSpace
}

func (h *health) recordSlowWrite(id clustermap.NodeID) {
	h.updateNode(id, func(node *nodeHealth, now time.Duration) { node.slowUntil = now + avoidanceTime })
}

// recordOverdueRead marks a node as unresponsive unless it has responded since sentAt.
func (h *health) recordOverdueRead(id clustermap.NodeID, sentAt time.Duration) {
	h.updateNode(id, func(node *nodeHealth, _ time.Duration) {
		node.isUnresponsive = node.isUnresponsive || node.respondedAt <= sentAt
	})
}

// observeEpoch is getNode, but a new storage epoch ends failingUntil. A restarted node would otherwise
// get no chunks because of the requests that failed while it was stopped.
func (h *health) observeEpoch(node *clustermap.Node) nodeHealth {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	observed := h.nodes[node.ID]
	if observed.rankedEpoch != node.StorageEpoch {
		if observed.rankedEpoch != 0 {
			observed.failingUntil = 0
		}
		observed.rankedEpoch = node.StorageEpoch
		h.nodes[node.ID] = observed
	}
	return observed
}

func (h *health) getWriteRank(node *clustermap.Node, cause device.Cause) writeRank {
	observed, now := h.observeEpoch(node), h.scheduler.Now()
	switch {
	case node.State != clustermap.NodeUp || node.IsDraining || node.FillPercent >= 100,
		node.FillPercent >= chunkstore.FullPercent && chunkstore.GetReserveLevel(cause) == chunkstore.ReserveNone,
		node.StorageEpoch == observed.fullEpoch && node.FillPercent >= observed.fullFillPercent && now < observed.fullUntil[chunkstore.GetReserveLevel(cause)]:
		return rankIneligible
	case now < observed.failingUntil:
		return rankFailing
	case node.HasSlowChunks():
		return rankDemoted
	case now < observed.slowUntil:
		return rankSlow
	default:
		return rankHealthy
	}
}
