package stripe

import (
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
)

// In a partial partition, a background stripe can need a node that is up and that this one cannot reach: in a small
// cluster, or within the rack limit. Its chunk then goes through another node. Without seals the journals would fill, and
// stop the puts of every shard that shares one.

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
	if !isUnreachable(err) {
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
		return s.retryWhileBusy(func() error { return send(s.Chunks.NewRelayed(relay.Address).BindNode(node)) })
	}
	return s.callNode(node.ID, func() error { return send(s.Chunks.BindNode(node)) })
}
