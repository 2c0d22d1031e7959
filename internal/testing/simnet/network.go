// Package simnet implements rpc.Server and rpc.Transport in a sim.World, with injected faults.
package simnet

import (
	"time"

	"stripeseal/internal/testing/sim"
	"stripeseal/internal/transport/rpc"
)

const (
	minLatency = 50 * time.Microsecond
	maxLatency = 300 * time.Microsecond
)

// Faults are the random faults of all links. A process's traffic to itself has none.
type Faults struct {
	// LossProbability drops a message, a request or a response. The last two fail their call with
	// rpc.ErrConnectionLost.
	LossProbability float64
	// DuplicateProbability delivers a message a second time, up to MaxDelay later.
	DuplicateProbability float64
	// DelayProbability holds a message, a request or a response for up to MaxDelay. Half of the
	// calls with a held request fail at once with rpc.ErrConnectionLost, and the handler still runs.
	DelayProbability float64
	MaxDelay         time.Duration
}

// link is one direction between two addresses.
type link struct {
	from, to string
}

// Network connects the endpoints of one World.
type Network struct {
	world        *sim.World
	endpoints    map[string]*Endpoint
	faults       Faults
	isBlocked    map[link]bool
	maxBodySizes map[link]int
	isIsolated   map[string]bool
	baseLatency  time.Duration
	extraLatency map[string]time.Duration
	faultyNodes  map[string]*faultyNode
	// resetCounts counts the calls of ResetConnections. The link of an address to itself stands for all its links.
	resetCounts map[link]int
	// heldPackets retries the requests and responses that met a partition.
	heldPackets []func()
}

// New returns a Network without faults.
func New(world *sim.World) *Network {
	return &Network{
		world:        world,
		endpoints:    map[string]*Endpoint{},
		isBlocked:    map[link]bool{},
		maxBodySizes: map[link]int{},
		isIsolated:   map[string]bool{},
		extraLatency: map[string]time.Duration{},
		resetCounts:  map[link]int{},
		faultyNodes:  map[string]*faultyNode{},
	}
}

// Attach returns the endpoint of process at address, replacing an earlier one. An empty accessKey
// makes it a node; otherwise it can call only rpc.Public methods.
func (n *Network) Attach(process *sim.Process, address, accessKey string) *Endpoint {
	endpoint := &Endpoint{
		network:         n,
		process:         process,
		address:         address,
		accessKey:       accessKey,
		handlers:        map[rpc.Method]rpc.Handler{},
		inlineHandlers:  map[rpc.Method]rpc.InlineHandler{},
		messageHandlers: map[rpc.Method]rpc.MessageHandler{},
		lastArrival:     map[connectionKey]time.Duration{},
	}
	endpoint.Handle(rpc.MethodPing, func(rpc.Request) ([][]byte, error) { return nil, nil })
	n.endpoints[address] = endpoint
	return endpoint
}

// SetFaults replaces the random faults.
func (n *Network) SetFaults(faults Faults) { n.faults = faults }

// SetBaseLatency adds latency to each direction of all links.
func (n *Network) SetBaseLatency(latency time.Duration) { n.baseLatency = latency }

// SetExtraLatency adds latency to all traffic from and to address. Zero removes it.
func (n *Network) SetExtraLatency(address string, latency time.Duration) {
	n.extraLatency[address] = latency
}

// BlockLink cuts the traffic from one address to another, in that direction only.
func (n *Network) BlockLink(from, to string) { n.isBlocked[link{from, to}] = true }

// Partition cuts the traffic between two groups of addresses, in both directions.
func (n *Network) Partition(left, right []string) {
	for _, leftAddress := range left {
		for _, rightAddress := range right {
			n.BlockLink(leftAddress, rightAddress)
			n.BlockLink(rightAddress, leftAddress)
		}
	}
}

// Isolate cuts the traffic between address and every other address.
func (n *Network) Isolate(address string) { n.isIsolated[address] = true }

// Heal reverses BlockLink, Partition and Isolate. Requests and responses that were sent across a
// cut arrive now, except for a random half of those whose caller has given up. Messages are lost.
func (n *Network) Heal() {
	clear(n.isBlocked)
	clear(n.isIsolated)
	n.releaseHeldPackets()
}

func (n *Network) releaseHeldPackets() {
	for _, retry := range n.heldPackets {
		n.world.After(n.drawDuration(maxLatency), retry)
	}
	n.heldPackets = nil
}

func (n *Network) countResets(path link) int {
	if path.from == path.to {
		return 0
	}
	return n.resetCounts[path] + n.resetCounts[link{path.from, path.from}] + n.resetCounts[link{path.to, path.to}]
}

func (n *Network) isCut(path link) bool {
	return path.from != path.to && (n.isBlocked[path] || n.isIsolated[path.from] || n.isIsolated[path.to]) ||
		n.hasFaultyEnd(path, func(node *faultyNode) bool { return node.isDown })
}

func (n *Network) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(n.world.Rand.Int64N(int64(limit) + 1))
}

func (n *Network) drawLatency(path link) time.Duration {
	if path.from == path.to {
		return time.Microsecond
	}
	latency := n.baseLatency + minLatency + n.drawDuration(maxLatency-minLatency) + n.extraLatency[path.from] + n.extraLatency[path.to]
	if n.hasFaultyEnd(path, func(node *faultyNode) bool { return n.drawFault(path, node.RetransmissionProbability) }) {
		latency += retransmissionTimeout
	}
	return latency
}

func (n *Network) drawFault(path link, probability float64) bool {
	return probability > 0 && path.from != path.to && n.world.Rand.Float64() < probability
}

// transmit carries a request or a response of pending, and calls deliver on arrival.
func (n *Network) transmit(path link, pending *call, bodySize int, deliver func()) {
	latency := n.drawLatency(path)
	resetConnection := func() { pending.finish(nil, rpc.ErrConnectionLost) }
	if n.isOversized(path, bodySize) {
		n.world.After(rpc.SilenceTimeout, resetConnection)
		return
	}
	if n.drawLoss(path) {
		n.world.After(latency, resetConnection)
		return
	}
	if n.drawFault(path, n.faults.DelayProbability) {
		if n.drawFault(path, 0.5) {
			n.world.After(latency, resetConnection)
		}
		latency += n.drawDuration(n.faults.MaxDelay)
	}
	var arrive func()
	arrive = func() {
		if !n.isCut(path) {
			deliver()
			return
		}
		n.heldPackets = append(n.heldPackets, func() {
			if !pending.isFinished || n.drawFault(path, 0.5) {
				arrive()
			}
		})
	}
	n.world.After(latency+n.reserveBandwidth(path, bodySize), arrive)
}
