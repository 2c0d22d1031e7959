package simtest

import (
	"time"

	"stripeseal/internal/testing/simcluster"
)

// chooseLeader returns the leader of a random shard half of the time, and else target.
func (n *round) chooseLeader(target *simcluster.Machine) *simcluster.Machine {
	if voters := n.findShard(); voters != nil && n.drawBool(0.5) {
		return voters[0]
	}
	return target
}

// crashRepeatedly interrupts the recovery from each crash with the next one.
func (n *round) crashRepeatedly(target *simcluster.Machine) {
	for range 2 + n.random.IntN(4) {
		choose(n.random, target.Kill, target.KillProcess)()
		target.Start()
		skippedCount := n.random.IntN(choose(n.random, 10, 100))
		n.waitForStep(time.Second, func(step simcluster.Step) bool {
			if step.Machine == target {
				skippedCount--
			}
			return skippedCount < 0
		})
	}
}

// starveMachine lets a process run only briefly, between pauses that are about as long as a timeout.
func (n *round) starveMachine(target *simcluster.Machine) {
	process, isStarved := n.chooseLeader(target).Process, true
	n.scheduleUndo("end the starvation", func() { isStarved = false })
	n.Main.Go(func() {
		for isStarved && !n.isOver {
			process.Pause()
			n.Sleep(n.drawDuration(time.Second))
			process.Resume()
			n.Sleep(n.drawDuration(20 * time.Millisecond))
		}
	})
}

// suspendForLong keeps a node or a client away for longer than histories and orphan delays last.
func (n *round) suspendForLong(target *simcluster.Machine) {
	process := n.chooseLeader(target).Process
	if n.drawBool(0.3) {
		process = choose(n.random, n.callers...).process
	}
	process.Pause()
	n.Sleep(choose(n.random, 13*time.Second, 13*time.Second, 25*time.Second, 65*time.Second))
	process.Resume()
}

// overloadIndex lasts beyond maxUnreportedRefusalTime in half of the calls.
func (n *round) overloadIndex(target *simcluster.Machine) {
	store := n.chooseLeader(target).Store
	store.SetOverloaded(true)
	n.Sleep(choose(n.random, 0, 3*maxUnreportedRefusalTime))
	n.scheduleUndo("end the overload of an index", func() { store.SetOverloaded(false) })
}

func (n *round) failIndex(target *simcluster.Machine) {
	store := target.Store
	store.InjectError(errInjected)
	n.scheduleUndo("repair the index of "+target.Address, func() {
		store.InjectError(nil)
		startIfStopped(target)
	})
}

// restartGracefully hands over the node's leaderships first, as SIGTERM does.
func (n *round) restartGracefully(target *simcluster.Machine) {
	target = n.chooseLeader(target)
	process, running := target.Process, target.Node
	if running == nil {
		return
	}
	process.Go(func() { running.Host.HandOver(time.Second) })
	if n.Sleep(n.drawDuration(time.Second)); target.Process == process {
		target.KillProcess()
		n.scheduleStart(target)
	}
}

// readFromDeposedLeader resumes a leader behind a partition, and reads through a client that has not
// seen its successor.
func (n *round) readFromDeposedLeader(*simcluster.Machine) {
	voters, keys := n.findShard(), n.chooseKeys("hot/", 1)
	if voters == nil {
		return
	}
	process := voters[0].Process
	_, _ = n.idleReader.getTiles(background, keys...)
	n.isolateMachines(voters[0])
	process.Pause()
	n.Sleep(failoverTime)
	process.Resume()
	n.scheduleUndo("heal the partitions", n.Network.Heal)
	_, _ = n.idleReader.getTiles(background, keys...)
}
