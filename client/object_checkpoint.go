package client

import (
	"context"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// A forced recovery can take the shard of a key and that of its pieces back to different checkpoints. An overwritten
// object has one of its contents after that, because of this order:
//
//  1. The new pieces are in a checkpoint.
//  2. The overwrite is committed, and reaches a checkpoint.
//  3. The old pieces are freed.
//
// The first wait has a timeout, so that failing checkpoints stop no write.

const (
	pieceCheckpointTimeout    = 3 * time.Second
	minCheckpointPollInterval = 25 * time.Millisecond
)

func (c *Client) queryUpload(ctx context.Context, upload uploadRef, kind protocol.UploadQueryKind) (_ protocol.UploadState, shard clustermap.ShardID, err error) {
	request := protocol.ScanRequest{Bucket: upload.bucket, HasLocations: true, Upload: protocol.UploadQuery{Kind: kind, Key: upload.key, UploadID: upload.id}}
	var response protocol.ScanResponse
	err = c.runWithMap(ctx, upload.bucket, func(clusterMap *clustermap.Map) error {
		shard = clusterMap.FindShard(request.Upload.GetRoutingKey(upload.bucket)).ID
		return c.callShard(ctx, shard, rpc.MethodScan, request.Encode(), &response)
	})
	return response.Upload, shard, err
}

// checkpointWait follows the checkpoint of a shard until it has the RequiredIndex of the shard's first answer.
type checkpointWait struct {
	client        *Client
	upload        uploadRef
	shard         clustermap.ShardID
	requiredIndex uint64
}

// isPending sends one query. A deleted key needs no checkpoint.
func (w *checkpointWait) isPending(ctx context.Context, kind protocol.UploadQueryKind) bool {
	state, shard, err := w.client.queryUpload(ctx, w.upload, kind)
	if err != nil {
		return IsTransient(err)
	}
	if shard != w.shard {
		w.shard, w.requiredIndex = shard, state.RequiredIndex
	}
	return state.CoveredIndex < w.requiredIndex && (state.KeyExists || kind != protocol.QueryOverwrites)
}

// waitWhilePending returns false after timeout.
func (w *checkpointWait) waitWhilePending(ctx context.Context, kind protocol.UploadQueryKind, timeout time.Duration) bool {
	scheduler := w.client.scheduler
	for startedAt := scheduler.Now(); scheduler.Now()-startedAt < timeout; {
		w.client.sleep(ctx, max((scheduler.Now()-startedAt)/4, minCheckpointPollInterval))
		if !w.isPending(ctx, kind) {
			return true
		}
	}
	return false
}

// waitForPieceCheckpoint is step 1.
func (c *Client) waitForPieceCheckpoint(ctx context.Context, upload uploadRef) {
	wait := checkpointWait{client: c, upload: upload}
	if wait.isPending(ctx, protocol.QueryPiecesAndCheckpoint) {
		wait.waitWhilePending(ctx, protocol.QueryPieces, pieceCheckpointTimeout)
	}
}
