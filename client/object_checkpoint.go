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

	// A shard without checkpoint credit delays step 2 by minutes, and pieces earn credit only in their own shard. After
	// checkpointRequestDelay, pieces of minCheckpointRequestBytes therefore request it: 100 times the smallest checkpoint.
	checkpointRequestDelay    = 5 * time.Second
	minCheckpointRequestBytes = 1600 << 10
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

// waitForOverwriteCheckpoint is the wait for step 2. It returns false after timeout.
func (w *checkpointWait) waitForOverwriteCheckpoint(timeout time.Duration) bool {
	ctx := context.Background()
	if w.waitWhilePending(ctx, protocol.QueryOverwrites, min(timeout, checkpointRequestDelay)) {
		return true
	}
	if w.client.maps.GetMap().HasLevel(clustermap.Level4) && w.client.isWorthCheckpoint(ctx, w.upload) {
		_, _, _ = w.client.queryUpload(ctx, w.upload, protocol.QueryOverwritesAndCheckpoint) // The regular checkpoint ends the wait too.
	}
	return w.waitWhilePending(ctx, protocol.QueryOverwrites, timeout-checkpointRequestDelay)
}

// isWorthCheckpoint reports whether the pieces of upload have minCheckpointRequestBytes.
func (c *Client) isWorthCheckpoint(ctx context.Context, upload uploadRef) bool {
	totalSize := 0
	for page, err := range c.listPages(ctx, upload.getPieceBucket(), ListOptions{Prefix: upload.getDirectory(), Limit: 64}) {
		if err != nil {
			return false
		}
		for _, piece := range page.Tiles {
			if totalSize += piece.Size; totalSize >= minCheckpointRequestBytes {
				return true
			}
		}
	}
	return false
}
