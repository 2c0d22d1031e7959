package simtest

import (
	"fmt"
	"testing"

	"stripeseal/client"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// The smallest stripe holds 48 KiB, and the journals hold under 24 KiB for each shard.
func TestJournalWithoutSpaceForAStripeOfEachShardSealsWithPadding(t *testing.T) {
	t.Parallel()
	runSeeds(t, 0, 0, func(t *testing.T, seed uint64) {
		if amplification := checkPutsIntoSmallJournals(t, seed, 128, 1<<20); amplification > 2.5 {
			t.Fatalf("the amplification is %.2fx, expected at most 2.5x", amplification)
		}
	})
}

func TestKnownBugPaddedSealsOfASmallJournalExceedTheAmplificationLimit(t *testing.T) {
	knownbug.ExpectFailure(t, amplificationFailurePattern, func(t *testing.T) {
		if amplification := checkPutsIntoSmallJournals(t, 0, 128, 1<<20); amplification > 2 {
			t.Fatalf("the amplification is %.2fx, expected at most 2.0x", amplification)
		}
	})
}

// The journals hold about 192 KiB for each shard, but not the 768 KiB that pay for segment.ChunkSyncCost.
func TestJournalPressureSealsStripesBelowTheUsualMinimum(t *testing.T) {
	t.Parallel()
	checkPutsIntoSmallJournals(t, 0, 12, 2<<20)
}

// No shard reaches 192 KiB before the journals are full.
func TestFullJournalSealsStillSmallerStripes(t *testing.T) {
	t.Parallel()
	checkPutsIntoSmallJournals(t, 0, 24, 2<<20)
}

func checkPutsIntoSmallJournals(t *testing.T, seed uint64, shardCount, chunkSize int) (amplification float64) {
	options := simcluster.Options{Seed: seed, NodeCount: 5, ShardCount: shardCount, Configure: func(config *node.Config) {
		config.JournalCapacity, config.JournalExtentSize = 2<<20, 32<<10
	}}
	options.Settings.ChunkSize = chunkSize
	runTrial(t, options, func(r *trial) {
		for index := range 1500 {
			_, err := r.observer.client.Put(background, simcluster.Bucket, client.Tile{Key: fmt.Sprint("slide-", index, "/tile"), Data: make([]byte, 8000)})
			r.Require(err)
		}
		amplification = r.GetStatus().CapacityAmplification
	})
	return amplification
}
