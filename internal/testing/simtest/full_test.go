package simtest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

// fillUntilRefused writes slides with the prefix "filler-" until the cluster reports that it is full.
func (r *trial) fillUntilRefused() {
	r.T.Helper()
	const maxSlideCount = 400
	for index := range maxSlideCount {
		write := choose(r.random, r.observer.putTiles, r.observer.uploadTiles)
		if err := write(background, r.newSlide(fmt.Sprint("filler-", index), 40)...); errors.Is(err, client.ErrFull) {
			return
		}
	}
	r.Fatalf("the cluster is not full after %d slides", maxSlideCount)
}

// TestFullClusterRecoversDespiteFaults runs one seed for every eight of TestRandomFaults.
func TestFullClusterRecoversDespiteFaults(t *testing.T) { runFullCluster(t, 0) }

func TestFullUnevenClusterRecoversDespiteFaults(t *testing.T) { runFullCluster(t, 3) }

// A lost disk is replaced by an empty one. Its segments must be repaired before the deletes.
func TestFullClusterRecoversFromLostDisks(t *testing.T) { runFullCluster(t, 0, "wipe", "double loss") }

// runFullCluster adds smallNodeCount nodes with an eighth to a half of the others' capacity.
func runFullCluster(t *testing.T, smallNodeCount int, addedFaultNames ...string) {
	t.Parallel()
	faultNames := append([]string{"crash", "power loss", "pause", "partition", "lossy network", "slow disk", "crash loop", "starvation"}, addedFaultNames...)
	faults := slices.DeleteFunc(slices.Clone(allFaults), func(candidate fault) bool {
		return !slices.Contains(faultNames, candidate.name)
	})
	first, last := getSeedRange(t)
	sched.RunLimited(sched.Real{}, int(last-first)/8+1, runtime.GOMAXPROCS(0), func(index int) {
		seed := first + uint64(index)
		options, description := drawOptions(seed, faults, rand.New(rand.NewPCG(seed, 0)))
		options.NodeCount, options.CapacityDiskCount, options.CapacitySize = min(options.NodeCount, 7), 1, 4<<20
		largeNodeCount := options.NodeCount
		options.NodeCount += smallNodeCount
		setDiskSizes(&options, func(index int) int64 { return options.CapacitySize >> max(index+1-largeNodeCount, 0) })
		runSubtest(t, fmt.Sprint("seed-", seed), func(t *testing.T) {
			runTrial(t, options, func(r *trial) {
				r.logEvent("%s", description)
				r.isFull = true
				r.fillUntilRefused()
				load := r.startWorkload()
				r.runRound(faults, load.callers)
				load.stop()
				r.readAll()
				r.Require(r.observer.deleteTiles(background, r.chooseKeys("", 0.7)...))
				// Staging can hold more than these small disks, so the rest may still not fit at 3+2.
				for r.GetStatus().LiveBytes*5/3 > int64(largeNodeCount)*options.CapacitySize*8/10 {
					r.Require(r.observer.deleteTiles(background, r.chooseKeys("", 0.3)...))
				}
				r.waitUntil(func() error { return r.observer.putTiles(background, r.newSlide("resumed", 40)...) })
				r.Require(r.observer.deletePrefix(background, "filler-"))
				r.Sleep(maxMessageDelay + 5*time.Second)
				r.verifyCluster()
			})
		})
	})
}

func TestSealThatCannotBePlacedWritesNoChunk(t *testing.T) {
	t.Parallel()
	for name, limitSpace := range map[string]func(r *trial){
		"slots": func(*trial) {},
		// The slot tables of these nodes still have space.
		"file_systems": func(r *trial) {
			for _, machine := range r.Machines[:3] {
				machine.CapacityDisks[0].SetCapacity(1 << 20)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Options{ShardCount: 2, CapacitySize: 4 << 20}, func(r *trial) {
				limitSpace(r)
				r.fillUntilRefused()
				r.fillUntilRefused()
				r.Sleep(20 * time.Second)
				before := r.GetStatus().CapacityBytesWritten.GetTotal()
				r.Sleep(time.Minute)
				if written := r.GetStatus().CapacityBytesWritten.GetTotal() - before; written != 0 {
					r.Fatalf("the full cluster has written %d bytes to its capacity disks in a minute", written)
				}
				for _, machine := range r.Machines {
					machine.CapacityDisks[0].SetCapacity(0)
				}
				r.Require(r.observer.deletePrefix(background, "filler-"))
				r.waitUntil(func() error { return r.observer.uploadTiles(background, r.newSlide("resumed", 100)...) })
			})
		})
	}
}

// The journals are full of one shard's tiles. The other shard has tried no seal, but gives the same cause.
func TestFullJournalsWithoutFiveNodesNameTheCause(t *testing.T) {
	options := simcluster.Options{NodeCount: 5, ShardCount: 2, Configure: func(config *node.Config) {
		config.JournalCapacity, config.JournalExtentSize = 4<<20, 32<<10
	}}
	runScenario(t, options, func(r *trial) {
		current, absent := r.Machines[0].Node.Agent.GetMap(), r.Machines[4]
		findShard := func(key string) clustermap.ShardID {
			return current.FindShard(tile.NewRoutingKey(simcluster.Bucket, key)).ID
		}
		other := "other/0"
		for index := 0; findShard(other) == findShard("filler/0"); index++ {
			other = fmt.Sprintf("other-%d/0", index)
		}
		absent.Kill()
		for index := 0; r.observer.putTiles(background, r.newTile(fmt.Sprint("filler/", index), 64<<10)) == nil; index++ {
			continue
		}
		var err error
		for err == nil {
			err = r.observer.putTiles(background, r.newTile(other, 256<<10))
		}
		if !isSealRefusal(err) {
			r.Fatalf("a put returned %v, expected a refusal that names the missing nodes", err)
		}
		absent.Start()
	})
}
