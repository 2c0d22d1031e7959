package stripe

import (
	"errors"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/transport/rpc"
)

// In a partial partition, a node can be cut off from more holders of a stripe than it has parity
// chunks, while the control group sees them up. Its fetch then starts again, through another node.

const (
	// relayProbeCount random nodes are probed if none has answered during the fetch.
	relayProbeCount   = 8
	relayPollInterval = 10 * time.Millisecond
	// maxRelayCount limits the nodes through which one fetch tries to read.
	maxRelayCount = 5
)

// relayRoute is the node that reads the chunks at positions for a fetch.
type relayRoute struct {
	node      *clustermap.Node
	positions []int
	// triedNodes has node and the relays before it, which are cut off too.
	triedNodes []clustermap.NodeID
}

// isUnreachable reports whether err is a failure of the path to a node, and not its answer.
func isUnreachable(err error) bool {
	return errors.Is(err, rpc.ErrNotSent) || errors.Is(err, rpc.ErrConnectionLost)
}

// listUnreachable returns the positions on nodes that are up or demoted and do not answer, if the fetch needs them
// and they are enough for it.
func (f *fetch) listUnreachable() (positions []int) {
	if f.route != nil && len(f.route.triedNodes) == maxRelayCount || f.isComplete(f.getProgress()) {
		return nil
	}
	lostCount := 0
	for position := range f.isStarted {
		f.mutex.Lock()
		err := f.failures[position]
		f.mutex.Unlock()
		isPathFailure := isUnreachable(err) || f.isRelayed(position) && !errors.Is(err, chunkstore.ErrMissing) && !errors.Is(err, chunkstore.ErrBusy)
		isStopped := f.getSourceRank(position) == sourceDown && !f.clusterMap.IsDemoted(f.layout.Chunks[position].Node)
		switch {
		case isStopped, err != nil && !isPathFailure:
			lostCount++
		case err != nil, f.countUnresponsive([]int{position}) > 0:
			positions = append(positions, position)
		}
	}
	if lostCount > f.layout.ParityCount || lostCount+len(positions) <= f.layout.ParityCount {
		return nil
	}
	return positions
}

// findRoute returns nil unless the fetch needs a relay, and another node answers within timeout.
func (f *fetch) findRoute(timeout time.Duration) *relayRoute {
	s, nodes, positions := f.store, f.clusterMap.Nodes, f.listUnreachable()
	if len(positions) == 0 {
		return nil
	}
	var triedNodes []clustermap.NodeID
	if f.route != nil {
		triedNodes, positions = f.route.triedNodes, append(positions, f.route.positions...)
	}
	for deadline := s.Scheduler.Now() + timeout; ; sched.Sleep(s.Scheduler, relayPollInterval) {
		// A random start spreads the fetches over the relays.
		start := int(s.Scheduler.Random() % uint64(len(nodes)))
		for offset := range nodes {
			node := &nodes[(start+offset)%len(nodes)]
			if node.ID == s.NodeID || node.State != clustermap.NodeUp || slices.Contains(triedNodes, node.ID) {
				continue
			}
			observed := s.health.getNode(node.ID)
			if max(observed.respondedAt, observed.reachedAt) > f.startedAt && s.getUnresponsiveDuration(node) < probeHedgeDelay {
				return &relayRoute{node: node, positions: positions, triedNodes: append(triedNodes, node.ID)}
			}
			if offset < relayProbeCount {
				s.getUnresponsiveDuration(node)
			}
		}
		if s.Scheduler.Now() >= deadline {
			return nil
		}
	}
}

func (f *fetch) isRelayed(position int) bool {
	return f.route != nil && slices.Contains(f.route.positions, position)
}
