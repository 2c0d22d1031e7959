package simtest

import (
	"slices"
	"time"

	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/testing/simnet"
	"stripeseal/internal/transport/rpc"
)

const (
	maxLostMachineCount = 2
	maxFaultDuration    = 5 * time.Second
	maxMessageDelay     = 3 * time.Second
	// markSaveTime is the time after which the peers of a node have durably recorded its mark.
	markSaveTime = 2500 * time.Millisecond
	scrubPeriod  = 3 * time.Second
)

// fault is one kind of failure or administrative change.
type fault struct {
	name   string
	weight int
	inject func(n *round, target *simcluster.Machine)
}

var allFaults = []fault{
	{"crash", 8, (*round).crashMachine},
	{"power loss", 2, (*round).cutPowerEverywhere},
	{"pause", 4, (*round).pauseMachine},
	{"partition", 6, (*round).partitionNetwork},
	{"quorum change", 3, (*round).changeQuorum},
	{"lossy network", 3, (*round).degradeNetwork},
	{"long delays", 1, (*round).delayMessagesForLong},
	{"slow node", 1, (*round).limitNodeBandwidth},
	{"lasting slowness", 2, (*round).slowDownNode},
	{"lossy node", 1, (*round).dropNodeMessages},
	{"flapping node", 1, (*round).flapNode},
	{"firewalled node", 1, (*round).refuseInboundConnections},
	{"wrong MTU", 1, (*round).dropLargeMessages},
	{"slow disk", 3, (*round).slowDisk},
	{"stalling SSD", 3, (*round).stallSSD},
	{"hung disk", 2, (*round).hangDisk},
	{"clock jump", 1, (*round).jumpClock},
	{"wrong leader clock", 3, (*round).misadjustLeaderClock},
	{"common clock step", 2, (*round).stepManyClocks},
	{"stopped clock", 3, (*round).pauseVirtualMachine},
	{"slewed clock", 1, (*round).slewClock},
	{"failed sync", 2, (*round).failSyncs},
	{"full file system", 2, (*round).fillFileSystem},
	{"dead disk", 2, (*round).breakDisk},
	{"wipe", 4, (*round).wipeDisks},
	{"double loss", 2, (*round).destroyVoters},
	{"rollback", 4, (*round).rollBackDisks},
	{"bit rot", 5, (*round).corruptDisk},
	{"bad sector", 2, (*round).addBadSector},
	{"damaged last write", 2, (*round).damageLastWrite},
	{"damaged files", 2, (*round).damageReplaceableFiles},
	{"drain", 1, (*round).drainNode},
	{"cancelled drain", 2, (*round).cancelDrainAfterSplit},
	{"reused address", 2, (*round).swapAddresses},
	{"graceful restart", 2, (*round).restartGracefully},
	{"disk drain", 2, (*round).toggleDiskDrain},
	{"disk swap", 2, (*round).swapDisk},
	{"deposed leader", 2, (*round).readFromDeposedLeader},
	{"crash loop", 2, (*round).crashRepeatedly},
	{"starvation", 2, (*round).starveMachine},
	{"long pause", 1, (*round).suspendForLong},
	{"overloaded index", 1, (*round).overloadIndex},
	{"failed index", 1, (*round).failIndex},
	{"remove node", 1, (*round).removeNode},
	{"add node", 1, (*round).addNode},
	{"rebalance", 2, (*round).rebalanceToAddedNodes},
}

// diskCopy is the disks of a machine at one time.
type diskCopy struct {
	ssd           *device.MemoryDisk
	store         *kv.Memory
	capacityDisks []*device.MemoryDisk
}

func (r *trial) copyDisks(machine *simcluster.Machine) diskCopy {
	copied := diskCopy{ssd: choose(r.random, machine.SSD.Clone, machine.SSD.CopyFiles)(), store: machine.Store.Clone()}
	copied.ssd.Crash(r.random)
	copied.store.Crash(r.random)
	for index, disk := range machine.CapacityDisks {
		copied.capacityDisks = append(copied.capacityDisks, disk.Clone())
		copied.capacityDisks[index].Crash(r.random)
	}
	return copied
}

// round is a period of overlapping faults, which starts and ends with health ok.
type round struct {
	*trial
	faults []fault
	// callers are the clients that network faults and pauses also affect.
	callers []*caller
	copies  map[*simcluster.Machine]diskCopy
	isOver  bool
}

func hasFault(faults []fault, name string) bool {
	return slices.ContainsFunc(faults, func(candidate fault) bool { return candidate.name == name })
}

func hasRollback(faults []fault) bool {
	return hasFault(faults, "rollback") || hasFault(faults, "quorum change")
}

func (r *trial) runRound(faults []fault, callers []*caller) {
	n := &round{trial: r, callers: callers, copies: map[*simcluster.Machine]diskCopy{}}
	for _, enabled := range faults {
		n.faults = append(n.faults, slices.Repeat([]fault{enabled}, enabled.weight)...)
	}
	if hasRollback(faults) {
		for _, machine := range r.Machines {
			n.copies[machine] = r.copyDisks(machine)
		}
		r.Sleep(markSaveTime)
	}
	maxGap := choose(r.random, 500*time.Millisecond, 2*time.Second)
	for range 2 + r.random.IntN(14) {
		target := n.waitForTarget(maxGap)
		injected := choose(r.random, n.faults...)
		r.logEvent("%s, target %s", injected.name, target.Address)
		r.coverage["injected a fault"]++
		injected.inject(n, target)
		r.countWrongClocks()
	}
	r.Sleep(r.drawDuration(maxFaultDuration))
	n.healAll()
}

// waitForTarget often returns a machine that is in the middle of a write, a flush or a call.
func (n *round) waitForTarget(maxGap time.Duration) *simcluster.Machine {
	if n.drawBool(0.4) {
		n.Sleep(n.drawDuration(maxGap))
		return choose(n.random, n.Machines...)
	}
	kind, skippedCount := simcluster.StepKind(n.random.IntN(int(simcluster.StepKindCount)+2)), n.random.IntN(8)
	step, isFound := n.waitForStep(maxGap, func(step simcluster.Step) bool {
		// Bulk calls carry chunks, snapshots, payload copies and the records of a split.
		if step.Kind == kind || kind >= simcluster.StepKindCount && step.Method&rpc.Bulk != 0 {
			skippedCount--
		}
		return skippedCount < 0
	})
	n.Sleep(n.drawDuration(5 * time.Millisecond))
	if !isFound {
		return choose(n.random, n.Machines...)
	}
	return step.Machine
}

// scheduleUndo calls undo after a random time, unless the round is over.
func (n *round) scheduleUndo(name string, undo func()) {
	delay := n.drawDuration(maxFaultDuration)
	n.Main.Go(func() {
		if n.Sleep(delay); !n.isOver {
			n.logEvent("%s", name)
			undo()
		}
	})
}

func (n *round) scheduleStart(machine *simcluster.Machine) {
	n.scheduleUndo("start "+machine.Address, func() { startIfStopped(machine) })
}

// claimLoss returns a machine that may lose data: target, or else one that has lost data already.
func (n *round) claimLoss(target *simcluster.Machine) *simcluster.Machine {
	lost := slices.DeleteFunc(slices.Clone(n.Machines), func(machine *simcluster.Machine) bool { return !n.getState(machine).hasLostData })
	if len(lost) == maxLostMachineCount && !slices.Contains(lost, target) {
		target = choose(n.random, lost...)
	}
	n.getState(target).hasLostData = true
	return target
}

func (n *round) crashMachine(target *simcluster.Machine) {
	choose(n.random, target.Kill, target.Kill, target.KillProcess)()
	if n.drawBool(0.85) {
		n.scheduleStart(target)
	}
}

func (n *round) cutPowerEverywhere(*simcluster.Machine) {
	n.killAll()
	for _, machine := range n.Machines {
		n.scheduleStart(machine)
	}
}

func (n *round) pauseMachine(target *simcluster.Machine) {
	if voters := n.findShard(); voters != nil && n.drawBool(0.5) {
		// A leader that resumes behind a partition does not learn that it has been deposed.
		target = voters[0]
		if n.drawBool(0.5) {
			n.isolateMachines(target)
		}
	}
	process, name := target.Process, target.Address
	if n.drawBool(0.2) {
		process, name = choose(n.random, n.callers...).process, "a client"
	}
	process.Pause()
	n.scheduleUndo("resume "+name, process.Resume)
}

func (n *round) partitionNetwork(target *simcluster.Machine) {
	// The clients are on neither side, so that they reach a leader that has been deposed.
	left := []string{target.Address}
	left = append(left, listAddresses(n.chooseMachines(choose(n.random, 0, 0, 1, 2, len(n.Machines)/2)))...)
	right := slices.DeleteFunc(n.GetAddresses(), func(address string) bool { return slices.Contains(left, address) })
	if n.drawBool(0.3) {
		right = append(right, "caller-1:1", "caller-3:1", gatewayAddress)
	}
	outboundShare, inboundShare := choose(n.random, 1, 1, 1, 0.5, 0), choose(n.random, 1, 1, 1, 0.5, 0)
	n.logEvent("block %.0f%% of the links from and %.0f%% of those to %v", 100*outboundShare, 100*inboundShare, left)
	for _, leftAddress := range left {
		for _, rightAddress := range right {
			if n.drawBool(outboundShare) {
				n.Network.BlockLink(leftAddress, rightAddress)
			}
			if n.drawBool(inboundShare) {
				n.Network.BlockLink(rightAddress, leftAddress)
			}
		}
	}
	n.scheduleUndo("heal the partitions", n.Network.Heal)
}

// changeQuorum lets only three voters of a shard commit. One of them then fails, and returns on the
// side of the two voters that lack those entries.
func (n *round) changeQuorum(*simcluster.Machine) {
	voters := n.findShard()
	if voters == nil {
		return
	}
	n.isolateMachines(voters[3:]...)
	n.Sleep(time.Second + n.drawDuration(time.Second))
	choose(n.random, n.crashMachine, n.wipeDisks, n.rollBackDisks, n.rollBackDisks)(voters[2])
	n.Network.Heal()
	n.isolateMachines(voters[:2]...)
	startIfStopped(voters[2])
	n.Sleep(choose(n.random, 0, failoverTime))
	n.scheduleUndo("heal the partitions", n.Network.Heal)
}

func (n *round) degradeNetwork(target *simcluster.Machine) {
	if n.drawBool(0.3) {
		n.Network.SetExtraLatency(target.Address, n.drawDuration(300*time.Millisecond))
		n.scheduleUndo("remove the latency of "+target.Address, func() { n.Network.SetExtraLatency(target.Address, 0) })
		return
	}
	drawProbability := func() float64 { return choose(n.random, 0, 0.01, 0.05, 0.3) }
	faults := simnet.Faults{
		LossProbability: drawProbability(), DuplicateProbability: drawProbability(), DelayProbability: drawProbability(), MaxDelay: n.drawDuration(maxMessageDelay),
	}
	n.logEvent("%+v", faults)
	n.Network.SetFaults(faults)
	n.scheduleUndo("end the message faults", func() { n.Network.SetFaults(simnet.Faults{}) })
}

// delayMessagesForLong delivers some messages after the histories and timers that concern them have expired.
func (n *round) delayMessagesForLong(*simcluster.Machine) {
	maxDelay := choose(n.random, 15*time.Second, 40*time.Second, 70*time.Second)
	n.Network.SetFaults(simnet.Faults{DelayProbability: choose(n.random, 0.01, 0.1), DuplicateProbability: 0.05, MaxDelay: maxDelay})
	n.Sleep(n.drawDuration(2 * time.Second))
	n.Network.SetFaults(simnet.Faults{})
	n.lastDeliveryAt = max(n.lastDeliveryAt, n.World.Now()+maxDelay)
}

func (n *round) slowDisk(target *simcluster.Machine) {
	disk := choose(n.random, target.GetDisks()...)
	disk.InjectDelay(n.drawDuration(time.Second))
	n.scheduleUndo("remove the disk delay of "+target.Address, func() { disk.InjectDelay(0) })
}

func (n *round) jumpClock(target *simcluster.Machine) {
	n.claimWrongClock(target).Process.WallClockOffset = choose(n.random, time.Second, time.Hour, 400*24*time.Hour) * choose[time.Duration](n.random, -1, 1)
}

// scheduleDiskRepair removes the faults of a disk, and starts its node if they have stopped it.
func (n *round) scheduleDiskRepair(target *simcluster.Machine, disk *device.MemoryDisk) {
	n.scheduleUndo("repair the disk of "+target.Address, func() {
		disk.ClearFaults()
		target.StartReload()
		startIfStopped(target)
	})
}

func (n *round) failSyncs(target *simcluster.Machine) {
	disk := choose(n.random, target.GetDisks()...)
	disk.InjectError(choose(n.random, device.OperationSync, device.OperationWrite), errInjected)
	n.scheduleDiskRepair(target, disk)
}

func (n *round) fillFileSystem(target *simcluster.Machine) {
	diskIndex, isCreationFailing := n.random.IntN(len(target.GetDisks())), n.drawBool(0.3)
	for _, machine := range append(n.chooseMachines(choose(n.random, 0, 2, len(n.Machines))), target) {
		disk := machine.GetDisks()[diskIndex]
		if isCreationFailing {
			disk.InjectError(device.OperationCreate, device.ErrNoSpace)
		} else {
			disk.SetCapacity(disk.GetAllocatedSize() + 1 + n.random.Int64N(64<<10))
		}
		n.scheduleUndo("free space on "+machine.Address, func() {
			disk.InjectError(device.OperationCreate, nil)
			disk.SetCapacity(0)
		})
	}
}

func (n *round) breakDisk(target *simcluster.Machine) {
	target = n.claimLoss(target)
	disk := choose(n.random, target.GetDisks()...)
	n.logEvent("break disk %d of %s", slices.Index(target.GetDisks(), disk), target.Address)
	for _, operation := range []device.Operation{device.OperationRead, device.OperationWrite, device.OperationSync, device.OperationCreate} {
		disk.InjectError(operation, errInjected)
	}
	n.scheduleDiskRepair(target, disk)
}

func (n *round) wipeDisks(target *simcluster.Machine) {
	n.wipePart(n.claimLoss(target), choose(n.random, "machine", "SSD", "index", "capacity disk"))
}

func (n *round) wipePart(target *simcluster.Machine, part string) {
	target.Kill()
	n.logEvent("wipe the %s of %s", part, target.Address)
	switch state := n.getState(target); part {
	case "machine":
		target.Destroy()
		state.hasLatentDamage, state.mayWipeSSD = false, false
	case "SSD":
		target.WipeSSD()
		state.mayWipeSSD, state.hasLostSSD = false, true
	case "index":
		target.Store, state.mayWipeSSD, state.hasLatentDamage = kv.NewMemory(), true, true
	default:
		target.CapacityDisks[n.random.IntN(len(target.CapacityDisks))] = device.NewMemoryDisk()
	}
	if n.drawBool(0.7) {
		n.scheduleStart(target)
	}
}

// destroyVoters destroys the leader of a shard and another of its voters.
func (n *round) destroyVoters(*simcluster.Machine) {
	voters := n.findShard()
	for _, voter := range voters[:min(len(voters), maxLostMachineCount)] {
		n.wipePart(n.claimLoss(voter), "machine")
	}
}

// rollBackDisks restores the copy from the start of the round.
func (n *round) rollBackDisks(target *simcluster.Machine) {
	target = n.claimLoss(target)
	copied, isCopied := n.copies[target]
	if !isCopied {
		return
	}
	delete(n.copies, target)
	target.Kill()
	part, state := choose(n.random, "machine", "machine", "SSD", "capacity disks"), n.getState(target)
	n.logEvent("roll back the %s of %s", part, target.Address)
	if part != "capacity disks" {
		target.SSD, target.Store, state.mayWipeSSD = copied.ssd, copied.store, true
	}
	if part != "SSD" {
		target.CapacityDisks = copied.capacityDisks
	}
	state.hasLatentDamage = true
	n.scheduleStart(target)
}

func (n *round) corruptDisk(target *simcluster.Machine) {
	target = n.claimLoss(target)
	disk, state := choose(n.random, target.SSD, choose(n.random, target.CapacityDisks...)), n.getState(target)
	n.logEvent("corrupt disk %d of %s", slices.Index(target.GetDisks(), disk), target.Address)
	// Most bytes of a disk are unused, so most faults hit the start of a tile, or a key.
	used := disk.FindBytes(choose(n.random, contentMarker, []byte(simcluster.Bucket)))
	isAimed := len(used) > 0 && n.drawBool(0.7)
	for range choose(n.random, 1, 3, 20) {
		if isAimed {
			found := choose(n.random, used...)
			disk.CorruptBytes(found.Name, found.Offset, 1)
		} else {
			disk.CorruptRandomByte(n.random)
		}
	}
	state.corruptedDisks = append(state.corruptedDisks, disk)
	state.hasLatentDamage, state.mayWipeSSD = true, state.mayWipeSSD || disk == target.SSD
}

// addBadSector makes one allocated block unreadable, often the first, which has the label of a capacity disk.
func (n *round) addBadSector(target *simcluster.Machine) {
	target = n.claimLoss(target)
	disk, state := choose(n.random, target.GetDisks()...), n.getState(target)
	var locations []device.Location
	for location := range disk.IterateBlocks() {
		locations = append(locations, location)
	}
	if len(locations) == 0 {
		return
	}
	location := locations[0]
	if n.drawBool(0.8) {
		location = choose(n.random, locations...)
	}
	n.logEvent("bad sector at %v of disk %d of %s", location, slices.Index(target.GetDisks(), disk), target.Address)
	disk.AddBadSector(location)
	if location == (device.Location{Name: simcluster.CapacityFileName}) {
		state.unreadableLabelDisks = append(state.unreadableLabelDisks, disk)
	}
	state.hasLatentDamage, state.mayWipeSSD = true, state.mayWipeSSD || disk == target.SSD
}
