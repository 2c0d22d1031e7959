package simtest

import (
	"maps"
	"slices"
	"time"

	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

// provokeCompaction deletes most tiles of every slide. It returns after a compaction has moved some of the others.
// Checkpoint writes usually fail meanwhile, so that the last checkpoint keeps their earlier locations.
func (r *randomRecovery) provokeCompaction(absent []*simcluster.Machine) {
	for range 3 {
		r.writeSlide(r.slideCount)
	}
	r.Sleep(checkpointTime)
	r.recordSeals(absent)
	r.Sleep(choose(r.random, checkpointTime, checkpoint.MaxDelay))
	var keys []string
	for _, key := range slices.Sorted(maps.Keys(r.versions)) {
		if r.random.IntN(10) < 7 {
			keys = append(keys, key)
		}
	}
	if r.areCheckpointsFailing = r.random.IntN(4) > 0; r.areCheckpointsFailing {
		r.checkpointsFailedAt = r.Main.WallTime()
	}
	compactedBytes := r.sumCompactionWrites()
	for index, result := range r.client.DeleteBatch(background, simcluster.Bucket, keys) {
		r.Require(result.Err)
		r.recordVersion(keys[index], nil)
	}
	for deadline := r.World.Now() + time.Minute; r.sumCompactionWrites() == compactedBytes && r.World.Now() < deadline; {
		r.Sleep(10 * time.Millisecond)
	}
	r.sleepRandomly(100*time.Millisecond, 2*time.Second, 2*time.Second, 5*time.Second)
	r.logEvent("compaction has written %d bytes; checkpoints fail: %t", r.sumCompactionWrites()-compactedBytes, r.areCheckpointsFailing)
	// A recovery finds a freed chunk again, unless a later seal has reused its slot.
	for range 6 {
		if r.writeSlide(r.slideCount); r.areCheckpointsFailing {
			r.sleepRandomly(10 * time.Second)
		}
	}
}

func (r *randomRecovery) sumCompactionWrites() (total int64) {
	for _, machine := range r.Machines {
		total += machine.CapacityDisks[0].GetCounters().Written[device.CauseCompaction]
	}
	return total
}
