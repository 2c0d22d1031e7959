package faulttest

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/tools/localcluster"
)

// The faults of RunUpgrade in which no request may fail.
const (
	upgradeFaultName  = "upgrade"
	rollbackFaultName = "roll_back"
	finalizeFaultName = "finalize"
)

// ListMixedFaultNames returns the faults that the previous release is expected to survive too.
func ListMixedFaultNames() []string {
	return []string{
		"cold_start", "destroy_both", "destroy_capacity", "destroy_ssd", "kill_all", "kill_and_pause", "kill_one", "kill_three_or_more",
		"kill_two", "lose_one_then_two", "pause_one", "pause_three", "pause_two", "restore_both", "restore_capacity", "restore_ssd",
	}
}

// upgrader changes the binaries of a cluster's nodes.
type upgrader struct {
	*injector
	previousExecutable, nextExecutable string
	// previousLevel is the highest feature level of previousExecutable.
	previousLevel clustermap.Level
}

// RunUpgrade is RunFaults for a cluster that runs the previous release. It upgrades every node to
// executable, rolls every node back, and injects the faults into a mixture of both releases, which
// changes after each fault. It then finalizes the upgrade and injects the faults again. Each of the
// two series lasts for at least half of options.Duration.
func RunUpgrade(ctx context.Context, cluster *localcluster.Cluster, executable string, faultNames []string, options Options) (*Report, error) {
	return runInjector(ctx, cluster, faultNames, options, func(i *injector) {
		u := newUpgrader(i, executable)
		nodeCount := len(cluster.Nodes)
		u.upgradeNodes(u.random.Perm(nodeCount))
		u.rollBackNodes(u.random.Perm(nodeCount))
		u.upgradeNodes(u.chooseNodes(nodeCount / 2))
		u.injectFaults(faultNames, options.Duration/2, u.swapReleases)
		u.upgradeNodes(u.listNodes(u.previousExecutable))
		u.finalize(true)
		u.injectFaults(faultNames, options.Duration/2, func() {})
	})
}

func newUpgrader(i *injector, executable string) *upgrader {
	u := &upgrader{injector: i, previousExecutable: i.cluster.Options.Executable, nextExecutable: executable}
	u.waitUntil("a feature level", func(current *status.Status) bool {
		u.previousLevel = current.FeatureLevel
		return u.previousLevel > 0
	})
	return u
}

// listNodes returns the indexes of the nodes that run executable, in random order.
func (u *upgrader) listNodes(executable string) []int {
	return slices.DeleteFunc(u.random.Perm(len(u.executables)), func(index int) bool { return u.executables[index] != executable })
}

func (u *upgrader) upgradeNodes(nodes []int) {
	u.installRelease(upgradeFaultName, nodes, u.nextExecutable, clustermap.LatestLevel)
}

func (u *upgrader) rollBackNodes(nodes []int) {
	u.installRelease(rollbackFaultName, nodes, u.previousExecutable, u.previousLevel)
}

// installRelease restarts the nodes in turn, and requires that status then shows maxLevel for each.
func (u *upgrader) installRelease(name string, nodes []int, executable string, maxLevel clustermap.Level) {
	for _, index := range nodes {
		if u.err != nil {
			return
		}
		u.name = name
		u.beginFault([]int{index})
		u.terminateNode(index)
		u.executables[index] = executable
		u.startNodes([]int{index})
		u.endFault()
		u.waitUntil(fmt.Sprint("max_level ", maxLevel), func(current *status.Status) bool {
			return index < len(current.Nodes) && current.Nodes[index].MaxLevel == maxLevel
		})
	}
}

// swapReleases requires that the mixture cannot be finalized, and that the attempt prevents no rollback.
func (u *upgrader) swapReleases() {
	if u.previousLevel < clustermap.LatestLevel {
		u.finalize(false)
	}
	previous, next := u.listNodes(u.previousExecutable), u.listNodes(u.nextExecutable)
	u.upgradeNodes(previous[:min(1, len(previous))])
	u.rollBackNodes(next[:min(1, len(next))])
}

func (u *upgrader) requestFinalization() error {
	request := control.AdminRequest{Action: control.FinalizeUpgrade, Level: clustermap.LatestLevel}
	_, err := control.Administer(u.ctx, sched.Real{}, u.endpoint, u.target.Client.Addresses, request)
	return err
}

func (u *upgrader) finalize(isExpectedToSucceed bool) {
	if u.err != nil {
		return
	}
	u.name = finalizeFaultName
	u.beginFault(nil)
	expectedLevel := u.previousLevel
	if isExpectedToSucceed {
		expectedLevel = clustermap.LatestLevel
	}
	if err := u.requestFinalization(); isExpectedToSucceed {
		u.err = err
	} else if err == nil {
		u.err = errors.New("the upgrade was finalized while nodes run the previous release")
	}
	u.waitUntil(fmt.Sprint("feature_level ", expectedLevel), func(current *status.Status) bool { return current.FeatureLevel == expectedLevel })
	u.endFault()
}
