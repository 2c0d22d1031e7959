package simtest

import (
	"fmt"
	"testing"

	"stripeseal/client"
	"stripeseal/internal/knownbug"
	"stripeseal/internal/node"
	"stripeseal/internal/simcluster"
)

// The smallest stripe holds 192 KiB, and the journals hold under 100 KiB for each shard.
func TestKnownBugJournalWithoutRoomForAStripeOfEachShardRefusesPuts(t *testing.T) {
	knownbug.ExpectFailure(t, "staging of shard [0-9]+ is full", func(t *testing.T) {
		options := simcluster.Options{NodeCount: 5, ShardCount: 64, Configure: func(config *node.Config) {
			config.JournalCapacity, config.JournalExtentSize = 2<<20, 32<<10
		}}
		options.Settings.ChunkSize = 1 << 20
		runTrial(t, options, func(r *trial) {
			for index := range 1500 {
				_, err := r.observer.client.Put(background, simcluster.Bucket, client.Tile{Key: fmt.Sprint("slide-", index, "/tile"), Data: make([]byte, 8000)})
				r.Require(err)
			}
		})
	})
}
