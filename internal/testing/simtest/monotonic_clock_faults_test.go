package simtest

import (
	"stripeseal/internal/testing/sim"
	"stripeseal/internal/testing/simcluster"
)

const fastClockEvent = "sped up a monotonic clock"

// chooseProcess returns the process of a leader, of target or of a client.
func (n *round) chooseProcess(target *simcluster.Machine) *sim.Process {
	if n.drawBool(0.3) {
		return choose(n.random, n.callers...).process
	}
	return n.chooseLeader(target).Process
}

func (n *round) pauseVirtualMachine(target *simcluster.Machine) {
	process := n.chooseProcess(target)
	process.PauseWithClock()
	n.scheduleUndo("resume a virtual machine", process.Resume)
}

// slewClock changes the rate of a monotonic clock by up to twice the limit of an NTP daemon, until the process ends.
func (n *round) slewClock(target *simcluster.Machine) {
	rate := choose(n.random, 0.8, 0.99, 1.01, 1.2)
	if rate > 1 {
		n.coverage[fastClockEvent]++
	}
	if process := n.chooseProcess(target); rate == 1.01 {
		process.SlewClock(rate)
	} else {
		process.SetClockRate(rate)
	}
}
