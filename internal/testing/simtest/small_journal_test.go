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
func TestKnownBugJournalWithoutFreeSpaceForAStripeOfEachShardRefusesPuts(t *testing.T) {
	knownbug.ExpectFailure(t, "staging of shard [0-9]+ is full", func(t *testing.T) { checkPutsIntoSmallJournals(t, 128, 1<<20) })
}

// The journals hold about 192 KiB for each shard, but not the 768 KiB that pay for segment.ChunkSyncCost.
func TestJournalPressureSealsStripesBelowTheUsualMinimum(t *testing.T) {
	t.Parallel()
	checkPutsIntoSmallJournals(t, 12, 2<<20)
}

// No shard reaches 192 KiB before the journals are full.
func TestFullJournalSealsStillSmallerStripes(t *testing.T) {
	t.Parallel()
	checkPutsIntoSmallJournals(t, 24, 2<<20)
}

func checkPutsIntoSmallJournals(t *testing.T, shardCount, chunkSize int) {
	options := simcluster.Options{NodeCount: 5, ShardCount: shardCount, Configure: func(config *node.Config) {
		config.JournalCapacity, config.JournalExtentSize = 2<<20, 32<<10
	}}
	options.Settings.ChunkSize = chunkSize
	runTrial(t, options, func(r *trial) {
		for index := range 1500 {
			_, err := r.observer.client.Put(background, simcluster.Bucket, client.Tile{Key: fmt.Sprint("slide-", index, "/tile"), Data: make([]byte, 8000)})
			r.Require(err)
		}
	})
}
