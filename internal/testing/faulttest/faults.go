package faulttest

import (
	"syscall"
	"time"

	"stripeseal/internal/monitoring/status"
)

// faultsByName has every fault. None destroys the data of more than two nodes between two times at
// which health is ok.
var faultsByName = map[string]func(*injector){
	"kill_one":            func(i *injector) { i.restartNodes(i.chooseNodes(1), 0) },
	"kill_two":            func(i *injector) { i.restartNodes(i.chooseNodes(2), 0) },
	"kill_all":            func(i *injector) { i.restartNodes(i.chooseNodes(len(i.cluster.Nodes)), 0) },
	"kill_three_or_more":  (*injector).killBeyondTolerance,
	"kill_and_pause":      (*injector).killAndPause,
	"pause_one":           func(i *injector) { i.pauseNodes(i.chooseNodes(1)) },
	"pause_two":           func(i *injector) { i.pauseNodes(i.chooseNodes(2)) },
	"pause_three":         func(i *injector) { i.pauseNodes(i.chooseNodes(3)) },
	"hang_ssd":            func(i *injector) { i.hangDevices(syscall.SIGUSR1, status.DeviceSSD) },
	"hang_capacity":       func(i *injector) { i.hangDevices(syscall.SIGUSR2, status.DeviceCapacity) },
	"slow_ssd":            func(i *injector) { i.slowDownDevice(syscall.SIGALRM) },
	"slow_capacity":       func(i *injector) { i.slowDownDevice(syscall.SIGVTALRM) },
	"slow_processor":      (*injector).limitProcessor,
	"destroy_ssd":         func(i *injector) { i.restartNodes(i.chooseNodes(2), ssd) },
	"destroy_capacity":    func(i *injector) { i.restartNodes(i.chooseNodes(2), capacityDisks) },
	"destroy_both":        func(i *injector) { i.restartNodes(i.chooseNodes(2), allDisks) },
	"restore_ssd":         func(i *injector) { i.restoreOldDisks(ssd) },
	"restore_capacity":    func(i *injector) { i.restoreOldDisks(capacityDisks) },
	"restore_both":        func(i *injector) { i.restoreOldDisks(allDisks) },
	"corrupt_journal":     func(i *injector) { i.corruptFiles(ssd, "journal") },
	"corrupt_index":       func(i *injector) { i.corruptFiles(ssd, "index/") },
	"corrupt_chunks":      func(i *injector) { i.corruptFiles(capacityDisks, "") },
	"corrupt_small_files": (*injector).corruptReplaceableFiles,
	"unreadable_index":    (*injector).makeIndexesUnreadable,
	"lose_one_then_two":   (*injector).loseOneThenTwo,
	"cold_start":          (*injector).startWithoutTwo,
	"rolling_restart":     (*injector).restartEachNode,
}

// waitDuringOutage leaves nodes down for up to 4 s, which exceeds the target for a stall.
func (i *injector) waitDuringOutage() { i.wait(0, 4*time.Second) }

// restartNodes kills nodes, destroys the given disks, and starts the nodes again.
func (i *injector) restartNodes(nodes []int, destroyed diskSet) {
	i.beginFault(nodes)
	i.killNodes(nodes)
	i.changeDisks(nodes, destroyed, destroyDisks)
	i.waitDuringOutage()
	i.startNodes(nodes)
	i.endFault()
}

func (i *injector) pauseNodes(nodes []int) {
	i.beginFault(nodes)
	i.signalNodes(nodes, syscall.SIGSTOP)
	i.waitDuringOutage()
	i.signalNodes(nodes, syscall.SIGCONT)
	i.endFault()
}

// killAndPause pauses a second node during the failover from the first.
func (i *injector) killAndPause() {
	nodes := i.chooseNodes(2)
	i.beginFault(nodes)
	i.killNodes(nodes[:1])
	i.wait(0, time.Second)
	i.signalNodes(nodes[1:], syscall.SIGSTOP)
	i.waitDuringOutage()
	i.startNodes(nodes[:1])
	i.wait(0, time.Second)
	i.signalNodes(nodes[1:], syscall.SIGCONT)
	i.endFault()
}

// killBeyondTolerance keeps nodes down for longer than maxTimeToError.
func (i *injector) killBeyondTolerance() {
	nodes := i.chooseNodes(3 + i.random.IntN(3))
	i.beginFault(nodes)
	i.killNodes(nodes)
	i.wait(maxTimeToError+time.Second, maxTimeToError+3*time.Second)
	i.startNodes(nodes)
	i.endFault()
}

// restoreOldDisks copies the disks of two paused nodes, lets them work, and restarts them on the copies.
func (i *injector) restoreOldDisks(disks diskSet) {
	nodes := i.chooseNodes(2)
	i.beginFault(nodes)
	i.backUpNodes(nodes, disks)
	i.wait(time.Second, 4*time.Second)
	i.killNodes(nodes)
	i.changeDisks(nodes, disks, restoreDisks)
	i.startNodes(nodes)
	i.endFault()
}

func (i *injector) backUpNodes(nodes []int, disks diskSet) {
	// A thread stops only when its current system call has returned.
	const stopDelay = 200 * time.Millisecond
	i.signalNodes(nodes, syscall.SIGSTOP)
	i.wait(stopDelay, stopDelay)
	i.changeDisks(nodes, disks, backUpDisks)
	i.signalNodes(nodes, syscall.SIGCONT)
}

// corruptFiles flips bytes in the files of two nodes whose paths contain pattern. The nodes must
// return unaided and serve for some time. Damage that nothing has read is still latent then, until
// the next scrub, and would make a later fault the third failure. So the disks are replaced.
func (i *injector) corruptFiles(disks diskSet, pattern string) {
	nodes := i.chooseNodes(2)
	i.beginFault(nodes)
	i.killNodes(nodes)
	i.forEachNode(nodes, func(index int) error {
		for _, root := range getDiskPaths(i.cluster.Nodes[index], disks) {
			paths, err := listFiles(root, pattern)
			if err != nil {
				return err
			}
			for _, path := range paths {
				if err := flipBytes(path, i.random); err != nil {
					return err
				}
			}
		}
		return nil
	})
	i.startNodes(nodes)
	i.waitUntil("health ok on corrupt disks", isHealthy)
	i.wait(2*time.Second, 5*time.Second)
	i.killNodes(nodes)
	i.changeDisks(nodes, disks, destroyDisks)
	i.startNodes(nodes)
	i.endFault()
}

// loseOneThenTwo keeps a node down until its data is rebuilt, and then destroys two more. The first
// node returns last, with the disks that it had.
func (i *injector) loseOneThenTwo() {
	first := i.chooseNodes(1)
	i.name = "lose_one"
	i.beginFault(first)
	i.killNodes(first)
	i.endFault()

	i.name = "lose_two_more"
	i.restartNodes(i.chooseNodes(2), allDisks)

	i.name = "return_after_repair"
	i.beginFault(first)
	i.startNodes(first)
	i.endFault()
}

// startWithoutTwo cuts the power everywhere and destroys two nodes. The others must serve without them.
func (i *injector) startWithoutTwo() {
	nodes := i.chooseNodes(len(i.cluster.Nodes))
	i.beginFault(nodes)
	i.killNodes(nodes)
	i.changeDisks(nodes[:2], allDisks, destroyDisks)
	i.startNodes(nodes[2:])
	i.waitUntil("service without two nodes", isServing)
	i.waitDuringOutage()
	i.startNodes(nodes[:2])
	i.endFault()
}

func isServing(current *status.Status) bool {
	return current.Health != status.HealthUnavailable && current.HasAllShards()
}

// restartEachNode records one fault for each node.
func (i *injector) restartEachNode() {
	for index := 0; index < len(i.cluster.Nodes) && i.err == nil; index++ {
		i.beginFault([]int{index})
		i.terminateNode(index)
		i.startNodes([]int{index})
		i.endFault()
	}
}
