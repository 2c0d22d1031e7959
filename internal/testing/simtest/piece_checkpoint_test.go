package simtest

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// shardPartRejector is partRejector for the checkpoints of one shard.
type shardPartRejector struct {
	rpc.Transport
	shard *clustermap.ShardID
}

func (r shardPartRejector) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	isActive := method == rpc.MethodWriteChunk && chunkstore.ReadChunkID(wire.NewReader(body[0][1:])).Segment.Shard == *r.shard
	return partRejector{r.Transport, &isActive}.Call(ctx, address, method, timeout, body...)
}

// The overwrite is committed after its wait has timed out, and only the key's shard writes a checkpoint.
func TestLargeObjectWithoutACheckpointOfItsPiecesIsListedAfterTheLossOfEverySSD(t *testing.T) {
	var failingShard clustermap.ShardID
	options := simcluster.Options{NodeCount: 5, ShardCount: 3, Settings: longRepairDelay}
	options.Configure = func(config *node.Config) { config.Transport = shardPartRejector{config.Transport, &failingShard} }
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.Require(getError(s.client.PutObject(background, simcluster.Bucket, newLargeObject("first"))))
		s.waitForCheckpoints()
		findShard := func(kind protocol.UploadQueryKind, id string) clustermap.ShardID {
			return s.findNewestMap().FindShard((&protocol.UploadQuery{Kind: kind, Key: largeObjectKey, UploadID: id}).GetRoutingKey(simcluster.Bucket)).ID
		}
		var id string
		for id == "" || findShard(protocol.QueryPieces, id) == findShard(protocol.QueryCommit, id) {
			created, err := s.client.CreateUpload(background, simcluster.Bucket, largeObjectKey, client.Attributes{})
			s.Require(err)
			id = created
		}
		failingShard = findShard(protocol.QueryPieces, id)
		part, err := s.client.UploadPart(background, simcluster.Bucket, id, 1, newLargeObject("later"))
		s.Require(err)
		_, err = s.client.CompleteUpload(background, simcluster.Bucket, largeObjectKey, id, []client.Part{part}, client.Attributes{}, client.Condition{})
		if !errors.Is(err, client.ErrRefused) {
			s.Require(err)
		}
		s.Sleep(checkpointTime)
		loseSSDs(s.Machines)
		failingShard = 0
		s.requireRecovery(true, "its checkpoint")
		err = s.readLargeObject()
		if listed := s.listUnreadable(); err == nil || errors.Is(err, client.ErrNotFound) || !slices.Contains(listed, largeObjectKey) {
			s.Fatalf("the read returned %v and the listed keys are %q, expected a failure and the object", err, listed)
		}
		s.Require(getError(s.client.PutObject(background, simcluster.Bucket, newLargeObject("large"))))
		s.requireLargeObject()
	})
}
