package simtest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

// setDiskSizes gives the disks of each machine the size that getSize returns for its index. Machines
// first start in the order of their indexes.
func setDiskSizes(options *simcluster.Options, getSize func(index int) int64) {
	configure, indexes := options.Configure, map[string]int{}
	options.Configure = func(config *node.Config) {
		if _, isKnown := indexes[config.Location.Address]; !isKnown {
			indexes[config.Location.Address] = len(indexes)
		}
		for index := range config.CapacityDisks {
			config.CapacityDisks[index].Size = getSize(indexes[config.Location.Address])
		}
		if configure != nil {
			configure(config)
		}
	}
}

// fillWithSlides writes slides of tileCount tiles until one is refused, and returns their names. It
// requires that the refusal comes only from 85% of rawBytes, with fewer than five nodes that have space.
func (r *trial) fillWithSlides(prefix string, tileCount int, rawBytes int64) (names []string) {
	var err error
	for err == nil {
		names = append(names, fmt.Sprint(prefix, len(names)))
		write := choose(r.random, r.observer.putTiles, r.observer.uploadTiles)
		err = write(background, r.newSlide(names[len(names)-1], tileCount)...)
		// The map follows the disks as it does at a real size.
		r.Sleep(100 * time.Millisecond)
	}
	availableCount := 0
	for _, machine := range r.Machines {
		if machine.Node.Chunks.GetStatus().FillPercent < chunkstore.FullPercent-5 {
			availableCount++
		}
	}
	current := r.GetStatus()
	percent := 100 * current.StoredBytes / rawBytes
	if !errors.Is(err, client.ErrFull) || percent < 85 || availableCount >= 5 {
		r.Fatalf("slides of %d tiles gave error %v at %d%% of the raw capacity, with %d nodes that have space", tileCount, err, percent, availableCount)
	}
	return names
}

// TestAnyMixtureFillsTheCluster fills uneven disks with small slides, and the gaps that deletes leave
// with large ones. It then repairs a node into such gaps.
func TestAnyMixtureFillsTheCluster(t *testing.T) {
	t.Parallel()
	const largestSize = 8 << 20
	for seed := range uint64(2) {
		random := rand.New(rand.NewPCG(seed, 0))
		// 3+2 can use all of these, because no node has more than a fifth.
		sizes, rawBytes := []int64{largestSize, largestSize, largestSize}, int64(3*largestSize)
		for rawBytes < 5*largestSize {
			sizes = append(sizes, (3+random.Int64N(3))<<20)
			rawBytes += sizes[len(sizes)-1]
		}
		options := simcluster.Options{NodeCount: len(sizes), ShardCount: 2, CapacityDiskCount: 1}
		setDiskSizes(&options, func(index int) int64 { return sizes[index] })
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			runScenario(t, options, func(r *trial) {
				deleteHalf := func(names []string) {
					for _, index := range r.random.Perm(len(names))[:(len(names)+1)/2] {
						r.Require(r.observer.deletePrefix(background, names[index]+"/"))
					}
					r.Sleep(20 * time.Second)
				}
				deleteHalf(r.fillWithSlides("small-", 20+r.random.IntN(20), rawBytes))
				deleteHalf(r.fillWithSlides("large-", 200+r.random.IntN(100), rawBytes))
				r.Machines[0].Kill()
				r.Machines[0].WipeCapacityDisks()
				r.Machines[0].Start()
				r.waitUntil(func() error {
					if current := r.GetStatus(); !current.IsFullyRedundant || current.CapacityBytesWritten["repair"] == 0 {
						return errors.New("the repair is not complete")
					}
					return nil
				})
			})
		})
	}
}

func TestFullClusterTakesWritesOnceDisksAreAdded(t *testing.T) {
	const nodeCount, diskSize = 7, 4 << 20
	runScenario(t, simcluster.Options{NodeCount: nodeCount, ShardCount: 2, CapacityDiskCount: 1, CapacitySize: diskSize}, func(r *trial) {
		r.fillWithSlides("first-", 100, nodeCount*diskSize)
		for _, machine := range r.Machines[:5] {
			machine.CapacityDisks = append(machine.CapacityDisks, device.NewMemoryDisk())
			machine.StartReload()
		}
		r.Sleep(10 * time.Second)
		for _, name := range r.fillWithSlides("second-", 100, (nodeCount+5)*diskSize) {
			r.Require(r.observer.deletePrefix(background, name+"/"))
		}
	})
}
