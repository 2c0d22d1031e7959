package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/simcluster"
)

// The chunks of a drained or lost node do not fit the other nodes, and take their reserve. Scattered deletes must
// then make the space.
func TestFullClusterShrinksAfterScatteredDeletes(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, 4, func(t *testing.T, seed uint64) {
		const nodeCount, diskSize = 7, 6 << 20
		isDrain, limitsFileSystems := seed%2 == 0, seed/2%2 == 0
		options := simcluster.Options{
			Seed: seed, NodeCount: nodeCount, ShardCount: 3, CapacitySize: diskSize,
			Settings: clustermap.Settings{ChunkSize: 32 << 10, ReclaimTime: 20 * time.Second, RepairDelay: time.Second},
		}
		if limitsFileSystems {
			options.CapacitySize = 10 * diskSize
		}
		runTrial(t, options, func(r *trial) {
			for _, machine := range r.Machines {
				if limitsFileSystems {
					machine.CapacityDisks[0].SetCapacity(diskSize)
				}
			}
			shape := choose(r.random, recordShape{tileSize: 6000, nameLength: 16}, recordShape{tileSize: 4000, nameLength: 400})
			r.logEvent("drain: %t, limited file systems: %t, %+v", isDrain, limitsFileSystems, shape)
			fill := func() { r.fillWithRecords([]recordShape{shape, shape, shape}, nodeCount*diskSize) }
			fill()
			removed := r.Machines[nodeCount-1]
			if isDrain {
				// A drain is refused while the map has exactly five nodes that take seals, so these must become full too.
				r.waitUntil(func() error {
					err := getError(r.Administer(control.AdminRequest{Action: control.DrainNode, Node: nodeCount}))
					if err != nil {
						r.logEvent("%v", err)
						fill()
					}
					return err
				})
			} else {
				removed.Destroy()
			}
			r.Sleep(30 * time.Second)
			r.Require(r.observer.deleteTiles(background, r.chooseKeys("", 0.5)...))
			r.WaitForStatus("no chunk on the removed node", 5*time.Minute, func(current *status.Status) bool {
				return current.IsFullyRedundant && (!isDrain || removed.Node.Chunks.GetStatus().Disks[0].ChunkCount == 0)
			})
			r.readAll()
			r.checkHistory()
		})
	})
}
