package shard

import (
	"cmp"
	"context"
	"errors"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/transport/rpc"
)

// ReconcileStep is one way in which shards are made to agree after a restore from checkpoints.
type ReconcileStep byte

const (
	stepAssertReferences ReconcileStep = iota
	stepDropStaleReferences
	stepRegisterLocalities
)

// ReconcileSteps must each have run on all shards before the next. The second is for leaders of version 2.1,
// which do not pass asserted references on.
var ReconcileSteps = [...]ReconcileStep{stepAssertReferences, stepAssertReferences, stepDropStaleReferences, stepRegisterLocalities}

// ErrStillSplitting means that a shard is still dropping the entries outside its range.
var ErrStillSplitting = errors.New("the shard has not finished a split")

const reconcileCallTimeout = 30 * time.Second

// reconcileRequest is the request of rpc.MethodReconcile.
type reconcileRequest struct {
	step  ReconcileStep
	start tile.RoutingKey
}

// Decode reads what Reconcile wrote.
func (r *reconcileRequest) Decode(reader *wire.Reader) {
	r.step, r.start = ReconcileStep(reader.Int(int(stepRegisterLocalities))), tile.RoutingKey(reader.Text())
}

// rawResponse is a response that is encoded already.
type rawResponse []byte

// Encode returns the response's slices.
func (r rawResponse) Encode() [][]byte { return [][]byte{r} }

// serveReconcile serves rpc.MethodReconcile. The response is whether the shard was ready, the start of the next
// request or nothing, and the buckets that stepRegisterLocalities has visited.
func (l *leader) serveReconcile(_ caller, request *reconcileRequest) (codec.Encodable, error) {
	if l.term.State.GetRangeState().Phase != state.PhaseActive {
		return rawResponse{0}, nil
	}
	var next tile.RoutingKey
	var buckets []string
	err := l.term.ReadConfirmed(func() (err error) {
		switch request.step {
		case stepAssertReferences:
			return l.jobs.Reclaimer.AssertReferences()
		case stepDropStaleReferences:
			return l.jobs.Reclaimer.DropStaleReferences()
		}
		next, buckets, err = l.catalog.RegisterExisting(request.start)
		return err
	})
	if l.term.State.GetRangeState().Phase != state.PhaseActive {
		return rawResponse{0}, nil
	}
	response := wire.AppendBytes([]byte{1}, next)
	for _, bucket := range buckets {
		response = wire.AppendBytes(response, bucket)
	}
	return rawResponse(response), err
}

// findSegments serves rpc.MethodFindSegments. The response tells for each ID the shard that holds the segment
// for this one, or 0.
func (l *leader) findSegments(_ caller, query *jobs.SegmentIDs) (codec.Encodable, error) {
	var response rawResponse
	err := l.term.ReadConfirmed(func() error {
		return l.jobs.VisitSegments(*query, func(_ int, found *state.Segment) {
			response = wire.AppendUvarint(response, cmp.Or(found, &state.Segment{}).OwnerShard)
		})
	})
	return response, err
}

// requireCheckpoint serves rpc.MethodRequireCheckpoint.
func (l *leader) requireCheckpoint(_ caller, request *jobs.CheckpointRequest) (codec.Encodable, error) {
	return l.jobs.Checkpointer.RequireCheckpoint(request)
}

// Reconcile runs a step on one shard. One of the steps calls visitBucket for each bucket that has tiles there. The caller must be a node.
// The first call has an empty start. After an error, the next one continues from the result.
func Reconcile(
	shards *router.Router, shard clustermap.ShardID, step ReconcileStep, start tile.RoutingKey, visitBucket func(bucket string),
) (tile.RoutingKey, error) {
	for {
		reader, err := shards.Call(context.Background(), shard, rpc.MethodReconcile, reconcileCallTimeout, wire.AppendBytes([]byte{byte(step)}, start))
		if err != nil {
			return start, err
		}
		if !reader.Bool() {
			return start, ErrStillSplitting
		}
		next := tile.RoutingKey(reader.Text())
		for reader.Len() > 0 && reader.Err() == nil {
			if bucket := reader.Text(); reader.Err() == nil {
				visitBucket(bucket)
			}
		}
		if next == "" || reader.Err() != nil {
			return start, reader.Err()
		}
		start = next
	}
}
