package simnet

import "time"

const retransmissionTimeout = 200 * time.Millisecond

// NodeFaults are the faults of all links from and to one address, except the link to itself. The zero value has none.
type NodeFaults struct {
	// BytesPerSecond, if not 0, limits the bandwidth in each direction. Bodies queue behind each other.
	BytesPerSecond int
	// LossProbability is as in Faults.
	LossProbability float64
	// RetransmissionProbability delays a body by retransmissionTimeout, as TCP does after the loss of a packet.
	RetransmissionProbability float64
	// With a DownTime, the node is isolated for DownTime and then reachable for UpTime, repeatedly.
	DownTime, UpTime time.Duration
	// RefusesInbound fails calls to the node with rpc.ErrNotSent, and drops messages to it. The node's own calls
	// get their responses.
	RefusesInbound bool
	// MaxBodySize, if not 0, silently drops each larger message, request and response, as a wrong MTU does. The
	// call fails with rpc.ErrConnectionLost after rpc.SilenceTimeout.
	MaxBodySize int
}

// faultyNode is the state of one NodeFaults.
type faultyNode struct {
	NodeFaults
	isDown bool
	// The bodies that are queued in each direction have been transferred at these times.
	sendIdleAt, receiveIdleAt time.Duration
}

// SetNodeFaults replaces the faults of address. They outlast Heal and a restart of its process.
func (n *Network) SetNodeFaults(address string, faults NodeFaults) {
	previous := n.faultyNodes[address]
	delete(n.faultyNodes, address)
	if previous != nil && previous.isDown {
		n.releaseHeldPackets()
	}
	if faults != (NodeFaults{}) {
		n.faultyNodes[address] = &faultyNode{NodeFaults: faults}
	}
	if faults.DownTime > 0 {
		n.toggleReachability(address, n.faultyNodes[address])
	}
}

// toggleReachability schedules itself again, until the faults of address are replaced.
func (n *Network) toggleReachability(address string, node *faultyNode) {
	if n.faultyNodes[address] != node {
		return
	}
	duration := node.DownTime
	if node.isDown = !node.isDown; !node.isDown {
		duration = node.UpTime
		n.releaseHeldPackets()
	}
	n.world.After(duration, func() { n.toggleReachability(address, node) })
}

// hasFaultyEnd reports whether either end of path has faults that match.
func (n *Network) hasFaultyEnd(path link, matches func(*faultyNode) bool) bool {
	sender, receiver := n.faultyNodes[path.from], n.faultyNodes[path.to]
	return path.from != path.to && (sender != nil && matches(sender) || receiver != nil && matches(receiver))
}

func (n *Network) isRefused(path link) bool {
	receiver := n.faultyNodes[path.to]
	return receiver != nil && receiver.RefusesInbound && path.from != path.to
}

// LimitBodySize is NodeFaults.MaxBodySize for the links between two groups of addresses.
func (n *Network) LimitBodySize(left, right []string, maxBodySize int) {
	for _, leftAddress := range left {
		for _, rightAddress := range right {
			n.maxBodySizes[link{leftAddress, rightAddress}], n.maxBodySizes[link{rightAddress, leftAddress}] = maxBodySize, maxBodySize
		}
	}
}

func (n *Network) isOversized(path link, bodySize int) bool {
	if maxBodySize := n.maxBodySizes[path]; maxBodySize > 0 && bodySize > maxBodySize {
		return true
	}
	return n.hasFaultyEnd(path, func(node *faultyNode) bool { return node.MaxBodySize > 0 && bodySize > node.MaxBodySize })
}

func (n *Network) drawLoss(path link) bool {
	return n.drawFault(path, n.faults.LossProbability) ||
		n.hasFaultyEnd(path, func(node *faultyNode) bool { return n.drawFault(path, node.LossProbability) })
}

// reserveBandwidth queues a body at both ends of path, and returns the time until it has been transferred.
func (n *Network) reserveBandwidth(path link, bodySize int) time.Duration {
	now := n.world.Now()
	transferredAt := now
	enqueue := func(idleAt *time.Duration, bytesPerSecond int) {
		if bytesPerSecond > 0 && path.from != path.to {
			*idleAt = max(*idleAt, now) + time.Duration(bodySize)*time.Second/time.Duration(bytesPerSecond)
			transferredAt = max(transferredAt, *idleAt)
		}
	}
	if sender := n.faultyNodes[path.from]; sender != nil {
		enqueue(&sender.sendIdleAt, sender.BytesPerSecond)
	}
	if receiver := n.faultyNodes[path.to]; receiver != nil {
		enqueue(&receiver.receiveIdleAt, receiver.BytesPerSecond)
	}
	return transferredAt - now
}
