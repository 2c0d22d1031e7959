package stripe

import (
	"errors"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
)

// In a partial partition, a background stripe can need a node that is up and that this one cannot reach: in a small
// cluster, or within the rack limit. Its chunk then goes through another node. Without seals the journals would fill, and
// stop the puts of every shard that shares one.

// A link with a wrong MTU passes probes and loses chunks. It is avoided for requiredRelayTime.
const requiredRelayTime = time.Minute

// endWriteRelay follows a direct answer.
func (n *nodeHealth) endWriteRelay(now time.Duration) {
	if now >= n.relayRequiredUntil {
		n.writeRelay = 0
	}
}

func (s *store) requiresWriteRelay(node *clustermap.Node) bool {
	return s.Scheduler.Now() < s.health.getNode(node.ID).relayRequiredUntil
}

// recordDirectWrite requires a relay after the loss of a chunk that was sent although the previous one was lost, because
// the node had answered in between. before is the node's state when the chunk was sent.
func (h *health) recordDirectWrite(id clustermap.NodeID, before nodeHealth, err error) {
	h.updateNode(id, func(node *nodeHealth, now time.Duration) {
		if !isUnreachable(err) {
			node.writeLostAt = 0
			return
		}
		if node.writeLostAt = now; before.writeLostAt > 0 && max(before.respondedAt, before.reachedAt) > before.writeLostAt {
			node.relayRequiredUntil = now + requiredRelayTime
		}
	})
}

// connectForWrite probes node. If there is no direct path, it looks for a relay, which callWriteDestination uses afterwards.
func (s *store) connectForWrite(node *clustermap.Node) error {
	if relay := s.getWriteRelay(node); relay != nil {
		s.getUnresponsiveDuration(node) // The answer to its direct probe ends the use of the relay.
		if s.probeThroughRelay(node, relay) {
			return nil
		}
		s.setWriteRelay(node, 0)
	}
	err := s.callNode(node.ID, func() error { return s.probeNode(node) })
	if !isUnreachable(err) && !s.requiresWriteRelay(node) {
		return err
	}
	// Each stripe tries one relay, so that a node which has really failed delays it by only one more probe.
	if relay := s.chooseWriteRelay(node); relay != nil && s.probeThroughRelay(node, relay) {
		s.setWriteRelay(node, relay.ID)
		return nil
	}
	return err
}

// chooseWriteRelay returns a random node that has not failed lately, or nil.
func (s *store) chooseWriteRelay(target *clustermap.Node) *clustermap.Node {
	var candidates []*clustermap.Node
	nodes := s.getMap().Nodes
	for index := range nodes {
		if node := &nodes[index]; node.State == clustermap.NodeUp && node.ID != s.NodeID && node.ID != target.ID && s.health.getNode(node.ID).hasAnsweredSinceFailure() {
			candidates = append(candidates, node)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	return candidates[s.Scheduler.Random()%uint64(len(candidates))]
}

func (s *store) probeThroughRelay(node, relay *clustermap.Node) bool {
	_, _, err := s.Chunks.NewRelayed(relay.Address).BindNode(node).FindMissing(node.Address, nil)
	return err == nil
}

func (s *store) setWriteRelay(node *clustermap.Node, relay clustermap.NodeID) {
	s.health.updateNode(node.ID, func(observed *nodeHealth, _ time.Duration) { observed.writeRelay = relay })
}

// getWriteRelay returns nil if chunks go to node directly.
func (s *store) getWriteRelay(node *clustermap.Node) *clustermap.Node {
	if id := s.health.getNode(node.ID).writeRelay; id != 0 {
		return s.getMap().GetNode(id)
	}
	return nil
}

// callWriteDestination is callNode for a chunk write. The result of a relayed one says nothing about the direct path.
func (s *store) callWriteDestination(node *clustermap.Node, send func(destination chunkstore.Client) error) error {
	if relay := s.getWriteRelay(node); relay != nil {
		err := s.retryWhileBusy(func() error { return send(s.Chunks.NewRelayed(relay.Address).BindNode(node)) })
		if err != nil && !errors.Is(err, chunkstore.ErrFull) && !errors.Is(err, chunkstore.ErrBusy) {
			s.setWriteRelay(node, 0) // The relay's links may lose chunks too.
		}
		return err
	}
	before := s.health.getNode(node.ID)
	err := s.callNode(node.ID, func() error { return send(s.Chunks.BindNode(node)) })
	s.health.recordDirectWrite(node.ID, before, err)
	return err
}
