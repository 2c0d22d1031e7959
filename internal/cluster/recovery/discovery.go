package recovery

import (
	"fmt"
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/transport/rpc"
)

// probeNodes returns the zero value for each address that does not answer.
func probeNodes(scheduler sched.Scheduler, transport rpc.Transport, addresses []string) []control.NodeProbe {
	probes := make([]control.NodeProbe, len(addresses))
	sched.RunLimited(scheduler, len(addresses), callConcurrency, func(index int) {
		probes[index], _ = control.ProbeNode(transport, addresses[index]) // The plan names the nodes that do not answer.
	})
	return probes
}

// discoverNodes returns the running nodes at addresses and, transitively, at their Contacts, which an outdated map may lack.
// isComplete means that every address has answered.
func discoverNodes(scheduler sched.Scheduler, transport rpc.Transport, addresses []string) (found []control.NodeProbe, isComplete bool) {
	isProbed, isFound, isComplete := map[string]bool{}, map[string]bool{}, true
	for pending := addresses; len(pending) > 0; {
		var contacts []string
		for index, probe := range probeNodes(scheduler, transport, pending) {
			isProbed[pending[index]], isComplete = true, isComplete && probe.Incarnation != 0
			if probe.Incarnation != 0 && !isFound[probe.Address] {
				found, contacts, isFound[probe.Address] = append(found, probe), append(contacts, probe.Contacts...), true
			}
		}
		slices.Sort(contacts)
		pending = slices.DeleteFunc(slices.Compact(contacts), func(address string) bool { return isProbed[address] })
	}
	return found, isComplete
}

func (s *survey) isUnresponsive(id clustermap.NodeID) bool {
	return s.clusterMap.GetNode(id).State != clustermap.NodeRemoved && s.nodes[id-1].Incarnation == 0 && !s.nodes[id-1].isIDReassigned
}

// listUnresponsive returns the addresses of the nodes that are not removed and have not answered.
func (s *survey) listUnresponsive() (addresses []string) {
	for _, node := range s.clusterMap.Nodes {
		if s.isUnresponsive(node.ID) {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

// brokenLinkError means that observer reaches the node at address, which may be part of a quorum, and the coordinator does not.
type brokenLinkError struct {
	address     string
	observer    *clustermap.Node
	coordinator clustermap.NodeID
}

func (e *brokenLinkError) Error() string {
	return fmt.Sprintf("%s answers node %d, but not the survey of node %d, so its groups may have a quorum; "+
		"repair that link, or stop that node", e.address, e.observer.ID, e.coordinator)
}

// checkUnresponsiveNodes returns a brokenLinkError or nil.
func (s *survey) checkUnresponsiveNodes(coordinator clustermap.NodeID) error {
	unresponsive := s.listUnresponsive()
	for index, answer := range s.nodes {
		for _, address := range answer.ReachedAddresses {
			if slices.Contains(unresponsive, address) {
				return &brokenLinkError{address: address, observer: &s.clusterMap.Nodes[index], coordinator: coordinator}
			}
		}
	}
	return nil
}
