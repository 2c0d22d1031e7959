package stripe

import (
	"time"

	"stripeseal/internal/clustermap"
)

// probeHedgeDelay without an answer to a probe tells a silent node from one with busy disks.
const probeHedgeDelay = 100 * time.Millisecond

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
