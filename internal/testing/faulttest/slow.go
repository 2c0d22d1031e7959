package faulttest

import (
	"syscall"
	"time"
)

// slowFaultDuration covers the verdict on a slow node, and its handover.
const slowFaultDuration = 8 * time.Second

// slowDownDevice delays the I/O of one device with signal, which needs volatile writes.
func (i *injector) slowDownDevice(signal syscall.Signal) {
	nodes := i.chooseNodes(1)
	i.beginFault(nodes)
	i.signalNodes(nodes, signal)
	i.wait(slowFaultDuration, slowFaultDuration)
	i.signalNodes(nodes, syscall.SIGCONT)
	i.endFault()
}

// limitProcessor lets one node run for 10 ms of every 100 ms.
func (i *injector) limitProcessor() {
	const pauseTime, runTime = 90 * time.Millisecond, 10 * time.Millisecond
	nodes := i.chooseNodes(1)
	i.beginFault(nodes)
	for range slowFaultDuration / (pauseTime + runTime) {
		i.signalNodes(nodes, syscall.SIGSTOP)
		i.wait(pauseTime, pauseTime)
		i.signalNodes(nodes, syscall.SIGCONT)
		i.wait(runTime, runTime)
	}
	i.endFault()
}
