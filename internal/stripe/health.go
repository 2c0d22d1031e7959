package stripe

import (
	"errors"
	"sync"
	"time"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/device"
	"stripeseal/internal/sched"
)

const (
	// avoidanceTime is how long a node gets chunks only as a last resort after a bad write.
	avoidanceTime = 5 * time.Second

	minHedgeDelay = 60 * time.Millisecond
	// hedgeLatencyFactor times the mean latency of interactive reads is the hedge delay.
	hedgeLatencyFactor = 4
	// Each read of a chunk earns one credit, and each read that a hedge adds costs hedgeReadCost,
	// so that hedges add at most 10% to the load of busy disks, after a burst of maxHedgeDebt.
	hedgeReadCost = 10
	maxHedgeDebt  = 128 * hedgeReadCost
	// Likewise, duplicates of slow chunks add at most 2% to the chunks written, after a burst.
	hedgeWriteCost    = 50
	maxWriteHedgeDebt = 32 * hedgeWriteCost

	// probeHedgeDelay without an answer to a probe tells a silent node from one with busy disks.
	probeHedgeDelay = 100 * time.Millisecond
)

// nodeHealth is what this node has observed of another. It is ahead of the cluster map.
type nodeHealth struct {
	// isSilent is set by a failed or overdue request, and cleared by the next response.
	isSilent    bool
	respondedAt time.Duration
	// probedAt is when the last probe was sent, and isProbing means that it is unanswered.
	probedAt  time.Duration
	isProbing bool
	// reachedAt is when a probe was last answered.
	reachedAt time.Duration

	failingUntil, slowUntil time.Duration
	// fullUntil applies to every cause, and reservedUntil to device.CauseSeal. Both end with
	// fullEpoch, because a failed disk counts as full and its return changes the storage epoch.
	fullUntil, reservedUntil time.Duration
	fullEpoch                uint64
}

// writeRank orders the destinations of a chunk, best first.
type writeRank int

const (
	rankHealthy writeRank = iota
	rankSlow
	rankFailing
	rankIneligible
)

type health struct {
	scheduler sched.Scheduler

	mutex          sync.Mutex
	nodes          map[clustermap.NodeID]nodeHealth
	meanLatency    time.Duration
	hedgeDebt      int
	writeHedgeDebt int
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
			node.isSilent, node.failingUntil = true, now+avoidanceTime
			return
		}
		node.isSilent, node.respondedAt = false, now
	})
}

func (h *health) recordFull(full *clustermap.Node, cause device.Cause) {
	h.updateNode(full.ID, func(node *nodeHealth, now time.Duration) {
		node.reservedUntil, node.fullEpoch = now+avoidanceTime, full.StorageEpoch
		if cause != device.CauseSeal {
			node.fullUntil = node.reservedUntil
		}
	})
}

func (h *health) recordSlowWrite(id clustermap.NodeID) {
	h.updateNode(id, func(node *nodeHealth, now time.Duration) { node.slowUntil = now + avoidanceTime })
}

// recordOverdueRead marks a node as silent unless it has responded since sentAt.
func (h *health) recordOverdueRead(id clustermap.NodeID, sentAt time.Duration) {
	h.updateNode(id, func(node *nodeHealth, _ time.Duration) { node.isSilent = node.isSilent || node.respondedAt <= sentAt })
}

func (h *health) getWriteRank(node *clustermap.Node, cause device.Cause) writeRank {
	observed, now := h.getNode(node.ID), h.scheduler.Now()
	switch {
	case node.State != clustermap.NodeUp || node.IsDraining || node.FillPercent >= 100,
		node.StorageEpoch == observed.fullEpoch && (now < observed.fullUntil || cause == device.CauseSeal && now < observed.reservedUntil):
		return rankIneligible
	case now < observed.failingUntil:
		return rankFailing
	case now < observed.slowUntil:
		return rankSlow
	default:
		return rankHealthy
	}
}

// recordReadLatency adds a successful interactive read to the mean, and earns a hedge credit.
func (h *health) recordReadLatency(latency time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// The limit keeps one stalled disk from raising the hedge delay of all reads.
	latency = min(latency, max(minHedgeDelay, hedgeLatencyFactor*h.meanLatency))
	h.meanLatency += (latency - h.meanLatency) / 32
	h.hedgeDebt = max(h.hedgeDebt-1, 0)
}

func (h *health) getHedgeDelay() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return max(minHedgeDelay, hedgeLatencyFactor*h.meanLatency)
}

// takeHedgeCredit reports whether the budget allows readCount more reads, and charges them if so.
func (h *health) takeHedgeCredit(readCount int) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.hedgeDebt >= maxHedgeDebt {
		return false
	}
	h.hedgeDebt += readCount * hedgeReadCost
	return true
}

// earnWriteHedgeCredit is called for each stored chunk.
func (h *health) earnWriteHedgeCredit() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.writeHedgeDebt = max(h.writeHedgeDebt-1, 0)
}

// takeWriteHedgeCredit reports whether the budget allows a duplicate chunk, and charges it if so.
func (h *health) takeWriteHedgeCredit() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.writeHedgeDebt >= maxWriteHedgeDebt {
		return false
	}
	h.writeHedgeDebt += hedgeWriteCost
	return true
}

// measureSilence returns how long node has not answered a probe or any other request. It starts a
// probe unless one is running or recent, and never blocks.
func (s *store) measureSilence(node *clustermap.Node) (silence time.Duration) {
	needsProbe := false
	s.health.updateNode(node.ID, func(observed *nodeHealth, now time.Duration) {
		if observed.isProbing {
			silence = now - max(observed.probedAt, observed.respondedAt)
		} else if needsProbe = now-observed.probedAt >= probeHedgeDelay; needsProbe {
			observed.isProbing, observed.probedAt = true, now
		}
	})
	if needsProbe {
		s.Scheduler.Go(func() {
			// An answer says nothing about the node's disks, so it does not clear isSilent.
			err := s.probeNode(node)
			if err != nil {
				s.health.recordResult(node.ID, err)
			}
			s.health.updateNode(node.ID, func(observed *nodeHealth, now time.Duration) {
				if observed.isProbing = false; err == nil {
					observed.reachedAt = now
				}
			})
		})
	}
	return silence
}

// probeNode sends a request that needs no disk.
func (s *store) probeNode(node *clustermap.Node) error {
	_, _, err := s.Chunks.FindMissing(node.Address, nil)
	return err
}

// hasAnsweredSinceFailure reports whether the node has answered anything after its last failure.
func (n nodeHealth) hasAnsweredSinceFailure() bool {
	return max(n.respondedAt, n.reachedAt) > n.failingUntil-avoidanceTime
}
