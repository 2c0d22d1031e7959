package simtest

import (
	"slices"
	"strings"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/testing/simnet"
)

// healAll ends all faults and waits for health ok. Some stopped machines stay down, so that their
// data is rebuilt and they return with old state in a later round.
func (n *round) healAll() {
	n.isOver = true
	n.logEvent("heal everything")
	n.Network.Heal()
	n.Network.SetFaults(simnet.Faults{})
	for _, sender := range n.callers {
		sender.process.Resume()
	}
	for _, machine := range n.Machines {
		n.Network.SetExtraLatency(machine.Address, 0)
		n.Network.SetNodeFaults(machine.Address, simnet.NodeFaults{})
		machine.Process.Resume()
		machine.Store.SetOverloaded(false)
		machine.Store.InjectError(nil)
		for _, disk := range machine.GetDisks() {
			disk.ClearFaults()
			disk.SetCapacity(0)
		}
	}
	// An operation that a fault has already failed may still stop its node.
	n.Sleep(10 * time.Millisecond)
	n.restartMachines()
	isHealthy := func(current *status.Status) bool {
		n.eraseRefusedDisks(current)
		n.eraseUnidentifiedDisks()
		return !n.reopenFailedDisks() && (current.Health == status.HealthOK || n.isFull && current.IsFullyRedundant)
	}
	n.WaitForStatus("health ok", 2*time.Minute, isHealthy)
	if slices.ContainsFunc(n.Machines, func(machine *simcluster.Machine) bool { return n.getState(machine).hasLatentDamage }) {
		if n.waitForScrub(); n.isFull {
			n.WaitForStatus("full redundancy", 2*time.Minute, isHealthy)
		} else {
			n.WaitUntilHealthy()
		}
	}
	for _, machine := range n.Machines {
		state := n.getState(machine)
		state.hasLostData, state.hasLatentDamage = false, false
		if machine.IsRunning() {
			state.corruptedDisks, state.hasLostSSD = nil, false
		}
	}
	n.logEvent("health is ok")
	n.destroyDrainedMachines()
	// A later overwrite would hide a loss.
	if n.drawBool(0.5) {
		n.readAll()
	}
}

// destroyDrainedMachines does not count as a loss.
func (n *round) destroyDrainedMachines() {
	for _, member := range n.GetStatus().Nodes {
		if machine := n.Machines[slices.Index(n.GetAddresses(), member.Address)]; member.IsDrained && member.IsReachable && machine.IsRunning() {
			n.logEvent("destroy the drained %s", machine.Address)
			machine.Destroy()
			machine.Start()
		}
	}
}

// eraseRefusedDisks does what a node asks of its operator if it has an empty SSD, and another machine has taken the ID in
// the labels of its capacity disks. The wipe of that SSD has already counted as a loss.
func (r *trial) eraseRefusedDisks(current *status.Status) {
	for _, machine := range r.Machines {
		if !machine.IsRunning() || machine.Node != nil || !r.getState(machine).hasNewAddress || len(machine.SetAside) > 0 {
			continue
		}
		if names, _ := machine.SSD.Clone().Attach(r.Main).List("journal"); len(names) > 0 {
			continue // Only a node that has joined has a journal.
		}
		ownerID := machine.FindDiskOwner()
		if slices.ContainsFunc(current.Nodes, func(member status.Node) bool {
			return member.ID == ownerID && member.IsReachable && member.Address != machine.Address
		}) {
			r.logEvent("erase the refused disks of %s", machine.Address)
			machine.Destroy()
			machine.Start()
		}
	}
}

// eraseUnidentifiedDisks does what a node asks of its operator if it has lost both the label of a disk and its SSD, which has
// already counted as a loss. With its SSD, or without an injected corruption, the node must identify the disk itself.
func (r *trial) eraseUnidentifiedDisks() {
	for _, machine := range r.Machines {
		state := r.getState(machine)
		if !state.hasLostSSD || !machine.IsRunning() || machine.Node == nil {
			continue
		}
		for index, disk := range machine.Node.Chunks.GetStatus().Disks {
			if strings.Contains(disk.Error, "its label is damaged") && slices.Contains(state.corruptedDisks, machine.CapacityDisks[index]) {
				r.logEvent("erase the unidentified disk %d of %s", index+1, machine.Address)
				machine.Kill()
				machine.CapacityDisks[index] = device.NewMemoryDisk()
				machine.Start()
			}
		}
	}
}

// reopenFailedDisks reloads or restarts each node with a capacity disk that is out of service, as an
// operator does after repairing it. It reports whether there was one, or may be one on a starting node.
func (n *round) reopenFailedDisks() (isFound bool) {
	isFailed := func(disk chunkstore.DiskStatus) bool { return disk.State == chunkstore.DiskFailed }
	for _, machine := range n.Machines {
		if machine.IsRunning() && machine.Node != nil && slices.ContainsFunc(machine.Node.Chunks.GetStatus().Disks, isFailed) {
			if isFound = true; n.drawBool(0.7) {
				n.logEvent("reload %s with its repaired disk", machine.Address)
				machine.StartReload()
			} else {
				n.logEvent("restart %s with its repaired disk", machine.Address)
				machine.Kill()
				machine.Start()
			}
		}
		isFound = isFound || machine.IsRunning() && machine.Node == nil
	}
	return isFound
}

// restartMachines also restarts the running machines that must read their damaged disks again.
func (n *round) restartMachines() {
	downCount := 0
	for _, machine := range n.chooseMachines(len(n.Machines)) {
		state := n.getState(machine)
		// A disk with an unreadable label stays out of service, and a node with an empty SSD waits for its replacement.
		for index, disk := range machine.CapacityDisks {
			if slices.Contains(state.unreadableLabelDisks, disk) {
				n.logEvent("replace disk %d of %s", index+1, machine.Address)
				machine.Kill()
				machine.CapacityDisks[index] = device.NewMemoryDisk()
			}
		}
		if machine.IsRunning() && state.hasLatentDamage {
			n.logEvent("restart %s", machine.Address)
			machine.Kill()
			machine.Start()
		}
		if machine.IsRunning() {
			continue
		}
		// A machine that stays down counts as one of the tolerated losses.
		lostCount := downCount
		for _, other := range n.Machines {
			if other != machine && n.getState(other).hasLostData {
				lostCount++
			}
		}
		if lostCount < maxLostMachineCount && !state.hasLatentDamage && !n.isFull && n.drawBool(0.6) &&
			n.countUndrained((*simcluster.Machine).IsRunning) >= clustermap.VoterCount {
			n.logEvent("%s stays down", machine.Address)
			downCount++
		} else {
			machine.Start()
		}
	}
}

// waitForScrub returns once every chunk that a damaged machine held has been verified.
func (n *round) waitForScrub() {
	const scrubBytesPerSecond = 1 << 20
	var storedBytes int64
	for _, machine := range n.Machines {
		for _, disk := range machine.CapacityDisks {
			storedBytes = max(storedBytes, disk.GetAllocatedSize())
		}
	}
	n.Sleep(scrubPeriod + 2*time.Duration(storedBytes)*time.Second/scrubBytesPerSecond)
}
