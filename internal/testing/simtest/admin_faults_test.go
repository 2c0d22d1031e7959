package simtest

import (
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

func (n *round) countUndrained(isCounted func(machine *simcluster.Machine) bool) (count int) {
	for _, machine := range n.Machines {
		if !n.getState(machine).mayBeDraining && isCounted(machine) {
			count++
		}
	}
	return count
}

// hasKnownID reports whether the ID in machine.Node is still that of machine.
func (n *round) hasKnownID(machine *simcluster.Machine) bool {
	return machine.Node != nil && (machine.IsRunning() || !n.getState(machine).hasNewAddress)
}

func (n *round) drainNode(target *simcluster.Machine) {
	n.startDrain(target, func(undrain control.AdminRequest) {
		if n.drawBool(0.3) {
			n.scheduleUndo("undrain "+target.Address, func() { _, _ = n.Administer(undrain) })
		}
	})
}

// startDrain calls onAccepted in the background, with the request that cancels the drain.
func (n *round) startDrain(target *simcluster.Machine, onAccepted func(undrain control.AdminRequest)) {
	if !n.hasKnownID(target) || n.countUndrained(func(*simcluster.Machine) bool { return true }) <= clustermap.VoterCount {
		return
	}
	n.getState(target).mayBeDraining = true
	request := control.AdminRequest{Action: control.DrainNode, Node: target.Node.Identity.NodeID}
	n.Main.Go(func() {
		if _, err := n.Administer(request); err == nil {
			n.coverage["drained a node"]++
			request.Action = control.UndrainNode
			onAccepted(request)
		}
	})
}

func (n *round) addNode(*simcluster.Machine) {
	n.AddMachine().Start()
	n.coverage["added a node"]++
}

// removeNode removes a node that may be running. It then returns empty, as a new node.
func (n *round) removeNode(target *simcluster.Machine) {
	if target = n.claimLoss(target); !n.hasKnownID(target) {
		return
	}
	n.logEvent("remove %s", target.Address)
	n.getState(target).mayBeRemoved = true
	if _, err := n.Administer(control.AdminRequest{Action: control.RemoveNode, Node: target.Node.Identity.NodeID}); err == nil {
		n.coverage["removed a node"]++
	}
}

// toggleDiskDrain reloads a node with its first capacity disk draining, or no longer draining.
func (n *round) toggleDiskDrain(target *simcluster.Machine) {
	if len(target.CapacityDisks) > 1 {
		target.IsFirstDiskDraining = !target.IsFirstDiskDraining
		target.StartReload()
	}
}

// swapDisk replaces a capacity disk of a node that serves with an empty one.
func (n *round) swapDisk(target *simcluster.Machine) {
	if target = n.claimLoss(target); target.IsRunning() && target.Node != nil {
		n.logEvent("swap a capacity disk of %s", target.Address)
		target.CapacityDisks[n.random.IntN(len(target.CapacityDisks))] = device.NewMemoryDisk()
		target.StartReload()
	}
}

// cancelDrainAfterSplit undrains a node once some of its chunks have moved, which outdates the layouts of shared segments.
func (n *round) cancelDrainAfterSplit(target *simcluster.Machine) {
	for deadline := n.World.Now() + maxFaultDuration; n.coverage["shard has split"] == 0 && n.World.Now() < deadline; {
		n.Sleep(100 * time.Millisecond)
	}
	hasSplit := n.coverage["shard has split"] > 0
	n.startDrain(target, func(undrain control.AdminRequest) {
		n.scheduleUndo("undrain "+target.Address, func() {
			if getError(n.Administer(undrain)) == nil && hasSplit {
				n.coverage["cancelled a drain after a split"]++
			}
		})
	})
}

// swapAddresses restarts two machines, each with its own disks at the address of the other.
func (n *round) swapAddresses(target *simcluster.Machine) {
	first, second := n.claimLoss(target), n.claimLoss(choose(n.random, n.Machines...))
	if first == second {
		return
	}
	n.logEvent("swap the addresses %s and %s", first.Address, second.Address)
	n.coverage["swapped two addresses"]++
	first.Address, second.Address = second.Address, first.Address
	mayBeDraining, mayBeRemoved := n.getState(first).mayBeDraining || n.getState(second).mayBeDraining, n.getState(first).mayBeRemoved || n.getState(second).mayBeRemoved
	for _, machine := range []*simcluster.Machine{first, second} {
		// If it is wiped, it may take the node ID of the other.
		state := n.getState(machine)
		state.hasNewAddress, state.mayBeDraining, state.mayBeRemoved = true, mayBeDraining, mayBeRemoved
		machine.KillProcess()
		n.scheduleStart(machine)
	}
}
