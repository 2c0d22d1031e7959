package jobs

import (
	"context"
	"fmt"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/transport/rpc"
)

const (
	checkpointWaitTimeout  = 10 * time.Second
	checkpointPollInterval = 250 * time.Millisecond
)

// CheckpointRequest is the request of MethodRequireCheckpoint.
type CheckpointRequest struct {
	// mapVersion, unless 0, asks only for a checkpoint of the map, of that version or later.
	mapVersion uint64
	// isAwaited means that a free, a purge or a legal hold in the sender waits for the checkpoint.
	isAwaited bool
}

// Decode reads what waitForCheckpoint wrote.
func (r *CheckpointRequest) Decode(reader *wire.Reader) {
	r.mapVersion = reader.Uvarint()
	r.isAwaited = reader.Bool()
}

type checkpointResponse struct {
	exists bool
	keys   tile.Range
}

// Encode returns the response's slices.
func (r *checkpointResponse) Encode() [][]byte {
	return [][]byte{wire.AppendBytes(wire.AppendBytes(wire.AppendBool(nil, r.exists), r.keys.Start), r.keys.End)}
}

// RequireCheckpoint serves MethodRequireCheckpoint. It makes a run due if the shard has no such checkpoint.
func (c *Checkpointer) RequireCheckpoint(request *CheckpointRequest) (codec.Encodable, error) {
	c.runner.lock()
	defer c.runner.unlock()
	manifest := c.state.GetCheckpointStatus().Manifest
	switch {
	case request.mapVersion > c.mapVersion:
		c.isMapRequested = true
		if request.isAwaited {
			c.mapWriteTime = 0
		}
	case request.mapVersion > 0:
		return &checkpointResponse{exists: true}, nil
	case !c.term.Maps.GetMap().IsRecoveryReported(c.term.ID, c.term.Number):
		// This shard may use segments that only the sender's last checkpoint keeps, until AssertReferences has run.
	case manifest.HasRecords():
		return &checkpointResponse{exists: true, keys: manifest.Keys}, nil
	case c.runner.countRunning(jobCheckpoint) == 0:
		c.isRequested, c.isAwaitedByParent = true, c.isAwaitedByParent || request.isAwaited
	}
	return &checkpointResponse{}, nil
}

// WaitForMap returns once the checkpoint of the cluster map has version or a later one.
func (c *Checkpointer) WaitForMap(version uint64) error {
	_, err := waitForCheckpoint(c.term, checkpoint.MapShard, CheckpointRequest{mapVersion: version, isAwaited: true}, checkpointWaitTimeout)
	return err
}

// waitForCheckpoint returns the range of another shard's checkpoint.
func waitForCheckpoint(term *leadership.Term, shard clustermap.ShardID, request CheckpointRequest, timeout time.Duration) (tile.Range, error) {
	body := wire.AppendBool(wire.AppendUvarint(nil, request.mapVersion), request.isAwaited)
	for deadline := term.Now() + timeout; term.Now() < deadline; {
		reader, err := term.Router.Call(context.Background(), shard, rpc.MethodRequireCheckpoint, splitCallTimeout, body)
		if err != nil {
			return tile.Range{}, fmt.Errorf("ask shard %d for a checkpoint: %w", shard, err)
		}
		if reader.Bool() {
			return tile.Range{Start: tile.RoutingKey(reader.Text()), End: tile.RoutingKey(reader.Text())}, reader.Err()
		}
		if err := term.Sleep(checkpointPollInterval); err != nil {
			return tile.Range{}, err
		}
	}
	return tile.Range{}, fmt.Errorf("shard %d has not written its checkpoint within %v", shard, timeout)
}
