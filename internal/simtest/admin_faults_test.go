package simtest

import (
	"stripeseal/internal/clustermap"
	"stripeseal/internal/control"
	"stripeseal/internal/device"
	"stripeseal/internal/simcluster"
)

func (n *round) countUndrained(isCounted func(machine *simcluster.Machine) bool) (count int) {
	for _, machine := range n.Machines {
		if !n.getState(machine).mayBeDraining && isCounted(machine) {
			count++
		}
	}
	return count
}

func (n *round) drainNode(target *simcluster.Machine) {
	if target.Node == nil || n.countUndrained(func(*simcluster.Machine) bool { return true }) <= clustermap.VoterCount {
		return
	}
	n.getState(target).mayBeDraining = true
	request := control.AdminRequest{Action: control.DrainNode, Node: target.Node.Identity.NodeID}
	n.Main.Go(func() {
		if _, err := n.Administer(request); err == nil {
			n.coverage["drained a node"]++
			if request.Action = control.UndrainNode; n.drawBool(0.3) {
				n.scheduleUndo("undrain "+target.Address, func() { _, _ = n.Administer(request) })
			}
		}
	})
}

func (n *round) addNode(*simcluster.Machine) {
	n.AddMachine().Start()
	n.coverage["added a node"]++
}

// removeNode removes a node that may be running. It then returns empty, as a new node.
func (n *round) removeNode(target *simcluster.Machine) {
	if target = n.claimLoss(target); target.Node == nil {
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
