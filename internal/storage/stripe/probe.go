package stripe

import (
	"fmt"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
)

const (
	// probeHedgeDelay without an answer to a probe tells an unresponsive node from one with busy disks.
	probeHedgeDelay     = 100 * time.Millisecond
	firstProbePollDelay = 250 * time.Microsecond
)

// getUnresponsiveDuration returns how long node has not answered a probe or any other request. It starts a
// probe unless one is running or recent, and never blocks.
func (s *store) getUnresponsiveDuration(node *clustermap.Node) (silence time.Duration) {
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
			// An answer says nothing about the node's disks, so it does not clear isUnresponsive.
			err := s.probeNode(node)
			if err != nil {
				s.health.recordResult(node.ID, err)
			}
			s.health.updateNode(node.ID, func(observed *nodeHealth, now time.Duration) {
				if observed.isProbing = false; err == nil {
					observed.reachedAt, observed.probeLatency = now, now-observed.probedAt
					observed.endWriteRelay(now)
				}
			})
		})
	}
	return silence
}

// getFailureSilence returns the time without an answer to a probe that tells a failed node from a slow one. No time
// does while over maxAvoidedChunkCount nodes ignore probes.
func (h *health) getFailureSilence() (minSilence time.Duration, isDecisive bool) {
	now, silentCount := h.scheduler.Now(), 0
	h.mutex.Lock()
	defer h.mutex.Unlock()
	minSilence = probeHedgeDelay
	for _, node := range h.nodes {
		if node.isProbing && now-max(node.probedAt, node.respondedAt) >= minHedgeDelay {
			silentCount++
		}
		if now-node.reachedAt < avoidanceTime {
			minSilence = max(minSilence, 2*node.probeLatency)
		}
	}
	return minSilence, silentCount <= maxAvoidedChunkCount
}

// probeQuietNodes requires a recent answer from the destinations of a stripe that has no spare node.
// One unresponsive node would waste all its other chunks.
func (s *store) probeQuietNodes(writes []chunkWrite) error {
	startedAt := s.Scheduler.Now()
	for delay := firstProbePollDelay; ; delay = min(2*delay, writeCheckInterval) {
		isPending := false
		for _, write := range writes {
			observed := s.health.getNode(write.node.ID)
			if startedAt-max(observed.respondedAt, observed.reachedAt) < probeHedgeDelay {
				continue
			}
			isPending = true
			if s.getUnresponsiveDuration(write.node) >= maxWriteUnresponsiveDuration || observed.failingUntil-avoidanceTime > startedAt {
				return fmt.Errorf("%w: probe node %d: %w", ErrTooFewNodes, write.node.ID, errNodeUnresponsive)
			}
		}
		if !isPending {
			return nil
		}
		sched.Sleep(s.Scheduler, delay)
	}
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
