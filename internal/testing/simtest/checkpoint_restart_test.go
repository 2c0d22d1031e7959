package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// A restarted replica does not know which records its checkpoint lacks, so its next run is a base.
func TestKnownBugRestartsRewriteALaggingCheckpoint(t *testing.T) {
	knownbug.ExpectFailure(t, amplificationFailurePattern, func(t *testing.T) {
		for seed := uint64(0); seed < 4 && !t.Failed(); seed++ {
			checkWearOfRestarts(t, seed)
		}
	})
}

func checkWearOfRestarts(t *testing.T, seed uint64) {
	options := simcluster.Options{Seed: seed, NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{ReclaimTime: time.Hour, ChunkSize: 128 << 10}}
	runTrial(t, options, func(r *trial) {
		before, mix := r.GetStatus(), steadyMix{tileCount: 2000, tileSize: 6000, metadataSize: 1100}
		r.putMixSlide(mix, 0)
		r.Sleep(checkpoint.MaxDelay + checkpointTime)
		mix.tileCount = 40
		for index, machine := range r.Machines {
			r.putMixSlide(mix, 1+index)
			r.Sleep(time.Second)
			machine.KillProcess()
			machine.Start()
			r.WaitUntilHealthy()
		}
		r.Sleep(checkpoint.MaxDelay + checkpointTime)
		r.requireAmplificationLimit(before)
	})
}
