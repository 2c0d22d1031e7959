package simtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/simcluster"
)

func TestColdStartWithoutAnyTwoMachines(t *testing.T) {
	t.Parallel()
	const nodeCount = 7
	options := simcluster.Options{NodeCount: nodeCount, ShardCount: 3, Settings: clustermap.Settings{RepairDelay: 2 * time.Second}}
	for first := range nodeCount {
		for second := range first {
			t.Run(fmt.Sprintf("without-%d-and-%d", second+1, first+1), func(t *testing.T) {
				t.Parallel()
				runTrial(t, options, func(r *trial) {
					for index := range 4 {
						r.putSlide(fmt.Sprint("slide-", index), 40)
					}
					r.killAll()
					destroyed := []*simcluster.Machine{r.Machines[first], r.Machines[second]}
					startIfStopped(slices.DeleteFunc(slices.Clone(r.Machines), func(machine *simcluster.Machine) bool { return slices.Contains(destroyed, machine) })...)
					r.readAll()
					r.putSlide("resumed", 80)
					r.verifyCluster()
				})
			})
		}
	}
}
