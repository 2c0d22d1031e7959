package simtest

import (
	"time"

	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/testing/simnet"
)

// impairNode leaves a node neither dead nor healthy, at times for longer than its detection and the repair delay take.
func (n *round) impairNode(target *simcluster.Machine, faults simnet.NodeFaults) {
	address := n.chooseLeader(target).Address
	n.logEvent("%s has %+v", address, faults)
	n.Network.SetNodeFaults(address, faults)
	n.Sleep(choose(n.random, 0, 0, 0, 15*time.Second))
	n.scheduleUndo("repair the network of "+address, func() { n.Network.SetNodeFaults(address, simnet.NodeFaults{}) })
}

func (n *round) limitNodeBandwidth(target *simcluster.Machine) {
	n.impairNode(target, simnet.NodeFaults{BytesPerSecond: choose(n.random, 128<<10, 1<<20)})
}

func (n *round) dropNodeMessages(target *simcluster.Machine) {
	n.impairNode(target, simnet.NodeFaults{LossProbability: choose(n.random, 0.02, 0.1, 0.5)})
}

func (n *round) flapNode(target *simcluster.Machine) {
	n.impairNode(target, simnet.NodeFaults{
		DownTime: choose(n.random, 300*time.Millisecond, time.Second, 3*time.Second),
		UpTime:   choose(n.random, 100*time.Millisecond, time.Second),
	})
}

func (n *round) refuseInboundConnections(target *simcluster.Machine) {
	n.impairNode(target, simnet.NodeFaults{RefusesInbound: true})
}

func (n *round) dropLargeMessages(target *simcluster.Machine) {
	n.impairNode(target, simnet.NodeFaults{MaxBodySize: choose(n.random, 1400, 8900)})
}
