// Package health judges each node by what its peers observe of it, against the other nodes.
//
// On every node, a Prober exchanges large messages with a few peers and keeps one Observation of each. Under load
// it also times small ones. Heartbeats carry the observations and the node's own Measurements to the control leader.
// A Survey of all observations finds the nodes that most of their peers accuse,
// while those peers reach the rest. The leader's Judge adds each node's History, and puts its verdict into the
// cluster map as the node's state and its clustermap.Demotion. All other packages act on the map.
package health

import (
	"fmt"
	"math/bits"
	"slices"

	"stripeseal/internal/cluster/clustermap"
)

const (
	// peerCount is the number of nodes that probe one node, and that it probes.
	peerCount = 8
	// minFlapCount is the number of outages from which a link or a node is flapping.
	minFlapCount = 3
	// minFlapFailureCount is the number of failed probes of a flapping link. With fewer, random loss on all links
	// of five nodes occasionally singles one out.
	minFlapFailureCount = 5
)

// These select the latest probes from Observation.Failures.
const (
	lastProbeMask = 1
	// failingMask covers more time than a restart that the control leader does not notice.
	failingMask = 1<<4 - 1
	recentMask  = 1<<8 - 1
	windowMask  = 1<<32 - 1
)

// Observation is what one node has seen of another.
type Observation struct {
	Node clustermap.NodeID `json:"node"`
	// Failures has one bit for each of the last 32 probes, the latest in bit 0. It is set if the probe failed.
	Failures uint32 `json:"failures,omitempty"`
	// Error describes the latest failure in Failures.
	Error string `json:"error,omitempty"`
	// LateCounts covers the last 64 rounds of latency probes.
	LateCounts LateCounts `json:"late_counts,omitzero"`
	// IsTimely means that LateCounts has a probe of minFaultLevel, but none from the last recentTime.
	IsTimely bool `json:"is_timely,omitempty"`
}

func (o Observation) isFailing() bool { return o.Failures&failingMask == failingMask }

func (o Observation) isFlapping() bool {
	outageCount := bits.OnesCount32(o.Failures &^ (o.Failures >> 1))
	return outageCount >= minFlapCount && bits.OnesCount32(o.Failures) >= minFlapFailureCount && o.Failures&recentMask != 0
}

// FindOwnFault returns a fault if the node that has made observations reaches none of its peers. That is no ground
// for a change of the map, since the peers may all have failed.
func FindOwnFault(observations []Observation) clustermap.Demotion {
	isWorking := func(o Observation) bool { return !o.isFailing() }
	if len(observations) < minAccuserCount || slices.ContainsFunc(observations, isWorking) {
		return clustermap.Demotion{}
	}
	evidence := fmt.Sprintf("its probes of all %d peers fail: %s", len(observations), observations[0].Error)
	return clustermap.Demotion{Fault: clustermap.FaultUnreachable, Evidence: evidence}
}

// ListPeers returns the nodes that probe the node with id, which also probes them. They are evenly spaced in ID
// order, so that few share its rack or its switch. A node that is down keeps its position.
func ListPeers(nodes []clustermap.Node, id clustermap.NodeID) (peers []clustermap.NodeID) {
	members := make([]clustermap.NodeID, 0, len(nodes))
	for index := range nodes {
		node := &nodes[index]
		isAbsent := node.State == clustermap.NodeRemoved || node.State == clustermap.NodeLost && !node.IsDemoted()
		if !isAbsent || node.ID == id {
			members = append(members, node.ID)
		}
	}
	position, count := slices.Index(members, id), len(members)
	if position < 0 {
		return nil
	}
	for step := range peerCount / 2 {
		offset := (1 + step*max(1, count/peerCount)) % count
		peers = append(peers, members[(position+offset)%count], members[(position+count-offset)%count])
	}
	return slices.DeleteFunc(clustermap.UniteNodes(peers), func(peer clustermap.NodeID) bool { return peer == id })
}
