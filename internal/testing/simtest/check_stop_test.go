package simtest

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

func getMachineIndex(config *node.Config) int {
	var number int
	_, _ = fmt.Sscanf(config.Location.Address, "node-%d:", &number) // Every address has this form.
	return number - 1
}

// assignRack puts each rackSize consecutive machines in a rack.
func assignRack(config *node.Config, rackSize int) {
	config.Location.Rack = fmt.Sprint("rack-", getMachineIndex(config)/rackSize)
}

// configureRacks also makes shards split early.
func configureRacks(rackSize int) func(*node.Config) {
	return func(config *node.Config) {
		assignRack(config, rackSize)
		config.SplitTileCount = 200
	}
}

func (r *trial) checkStop(ids []clustermap.NodeID, racks ...string) (status.StopVerdict, error) {
	r.WaitUntilHealthy()
	return status.CheckStop(background, r.Main, r.Admin, r.GetAddresses(), ids, racks)
}

// The nodes are stopped only after more stripes and splits, which a slow rack tries to misplace.
func TestNodesThatAreSafeToStopAreNotNeeded(t *testing.T) {
	t.Parallel()
	const rackSize, rackCount = 4, 7
	first, last := getSeedRange(t)
	sched.RunLimited(sched.Real{}, int(last-first)/24+1, runtime.GOMAXPROCS(0), func(index int) {
		options := simcluster.Options{Seed: first + uint64(index), NodeCount: rackCount * rackSize, ShardCount: 4, Configure: configureRacks(rackSize)}
		runSubtest(t, fmt.Sprint("seed-", options.Seed), func(t *testing.T) {
			runTrial(t, options, func(r *trial) {
				for round := range 3 {
					var verdict status.StopVerdict
					var err error
					if round == 1 {
						r.waitUntil(func() error {
							var ids []clustermap.NodeID
							for _, machine := range r.chooseMachines(3 + r.random.IntN(2)) {
								ids = append(ids, clustermap.NodeID(1+slices.Index(r.Machines, machine)))
							}
							verdict, err = r.checkStop(ids)
							return err
						})
					} else if verdict, err = r.checkStop(nil, fmt.Sprint("rack-", r.random.IntN(rackCount))); err != nil || !r.GetStatus().SurvivesRackLoss {
						r.Fatalf("a rack is not safe to stop: %v", err)
					}
					slowRack := r.Machines[r.random.IntN(rackCount)*rackSize:][:rackSize]
					for _, machine := range slowRack {
						machine.CapacityDisks[0].InjectDelay(time.Second)
					}
					for slide := range 3 {
						r.Require(r.observer.uploadTiles(background, r.newSlide(fmt.Sprint("before-", round, "-", slide), 200)...))
					}
					for _, machine := range slowRack {
						machine.CapacityDisks[0].ClearFaults()
					}
					r.logEvent("stop the nodes %v", verdict.Nodes)
					for _, id := range verdict.Nodes {
						r.Machines[id-1].Kill()
					}
					r.Sleep(2 * failoverTime)
					r.Require(r.observer.uploadTiles(background, r.newSlide(fmt.Sprint("during-", round), 200)...))
					r.readAll()
					startIfStopped(r.Machines...)
				}
				r.checkHistory()
			})
		})
	})
}

// Stripes of 3+2 from before the growth depend on any three of the first five nodes.
func TestNodesWithOlderStripesAreNotSafeToStop(t *testing.T) {
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: configureRacks(3)}, func(r *trial) {
		r.Require(r.observer.uploadTiles(background, r.newSlide("old", 100)...))
		for range 19 {
			r.AddMachine().Start()
			r.Sleep(time.Second)
		}
		r.waitUntil(func() error {
			if _, err := r.checkStop(nil, "rack-0"); err == nil {
				r.Fatalf("the rack with three chunks of a 3+2 stripe is safe to stop")
			} else if err.Error() != "a segment of shard 1 has more chunks on them than parity chunks" {
				return err
			}
			_, err := r.checkStop(nil, "rack-1")
			return err
		})
		if r.GetStatus().SurvivesRackLoss {
			r.Fatalf("the status claims that any rack can be lost")
		}
	})
}
