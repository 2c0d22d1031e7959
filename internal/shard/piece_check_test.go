package shard_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
)

func TestUploadChecksKeepTheOverloadOfTheirFence(t *testing.T) {
	simcluster.Run(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(c *simcluster.Cluster) {
		c.Initialize()
		leader := (&model{Cluster: c}).waitForShardLeader(1)
		for _, machine := range c.Machines {
			machine.Store.SetOverloaded(true)
		}
		query := protocol.UploadQuery{Kind: protocol.QueryCommit, Key: "slide.tiff", UploadID: strings.Repeat("0", tile.UploadIDLength)}
		var queryErr, deleteErr error
		leader.Process.Go(func() { _, queryErr = leader.Node.Shards.QueryAfterRemoval(1, 1, simcluster.Bucket, query) })
		leader.Process.Go(func() {
			deleteErr = leader.Node.Shards.CheckClientPieceDelete(simcluster.Bucket+tile.PiecesSuffix, tile.NewUploadKey(query.Key, query.UploadID)+"/")
		})
		c.Sleep(30 * time.Second)
		for _, err := range []error{queryErr, deleteErr} {
			if failure, hasStatus := errors.AsType[*protocol.Error](err); !hasStatus || failure.Status != protocol.StatusOverloaded {
				t.Errorf("the error is %#v, expected StatusOverloaded", err)
			}
		}
	})
}
