package simtest

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/testing/simnet"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const scratchBucket = "scratch"

// dialWriter creates scratchBucket, and returns a client that has cached it, its leaders and fences.
func (r *trial) dialWriter(address string) *client.Client {
	r.T.Helper()
	r.Require(r.observer.client.CreateBucket(background, scratchBucket))
	writer := r.Dial(r.Main, address)
	_, err := writer.Put(background, scratchBucket, r.newTile("slide/0", 100))
	r.Require(errors.Join(err, writer.Delete(background, scratchBucket, "slide/0")))
	return writer
}

func (r *trial) requireRecreatedBucketIsEmpty(delay time.Duration) {
	r.T.Helper()
	r.Require(r.observer.client.CreateBucket(background, scratchBucket))
	r.Sleep(delay)
	r.Require(r.observer.client.DeleteBucket(background, scratchBucket))
}

func TestStaleClientCannotPutToADeletedBucket(t *testing.T) {
	runScenario(t, simcluster.Options{ShardCount: 3}, func(r *trial) {
		writer := r.dialWriter("writer:1")
		r.Require(r.observer.client.DeleteBucket(background, scratchBucket))
		if _, err := writer.Put(background, scratchBucket, r.newTile("slide/1", 100)); !errors.Is(err, client.ErrNoSuchBucket) {
			r.Fatalf("a put to a deleted bucket returned %v, expected ErrNoSuchBucket", err)
		}
		r.requireRecreatedBucketIsEmpty(0)
	})
}

func TestDelayedPutDoesNotReachARecreatedBucket(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		writer := r.dialWriter("writer:1")
		r.Network.SetExtraLatency("writer:1", time.Second)
		ctx, cancel := context.WithCancel(background)
		r.World.After(100*time.Millisecond, cancel)
		if _, err := writer.Put(ctx, scratchBucket, r.newTile("slide/1", 100)); !errors.Is(err, client.ErrUnknownOutcome) {
			r.Fatalf("the delayed put returned %v, expected an unknown outcome", err)
		}
		r.Require(r.observer.client.DeleteBucket(background, scratchBucket))
		r.requireRecreatedBucketIsEmpty(2 * time.Second)
	})
}

func TestPutAndDeleteBucketNeverBothSucceed(t *testing.T) {
	options := simcluster.Options{ShardCount: 2, Configure: func(config *node.Config) { config.SplitTileCount = 40 }}
	runScenario(t, options, func(r *trial) {
		for round := range 40 {
			writer := r.dialWriter(fmt.Sprintf("writer-%d:1", round))
			source := r.newTile(choose(r.random, "slide/1", fmt.Sprintf("new-%d/0", round)), 100)
			r.Network.SetFaults(simnet.Faults{LossProbability: choose(r.random, 0, 0, 0.05)})
			var putErr, deleteErr error
			r.runParallel(
				func() {
					r.Sleep(r.drawDuration(10 * time.Millisecond))
					_, putErr = writer.Put(background, scratchBucket, source)
				},
				func() { deleteErr = r.observer.client.DeleteBucket(background, scratchBucket) },
				func() { _ = r.observer.putTiles(background, r.newSlide(fmt.Sprint("splitting-", round), 5)...) },
			)
			r.Network.SetFaults(simnet.Faults{})
			switch {
			case putErr == nil && errors.Is(deleteErr, client.ErrBucketNotEmpty):
				r.coverage["the put won"]++
				r.Require(errors.Join(writer.Delete(background, scratchBucket, source.Key), writer.DeleteBucket(background, scratchBucket)))
			case deleteErr == nil && errors.Is(putErr, client.ErrNoSuchBucket):
				r.coverage["the deletion won"]++
			default:
				r.Fatalf("the put returned %v, and DeleteBucket %v", putErr, deleteErr)
			}
			r.requireRecreatedBucketIsEmpty(0)
		}
		r.waitForEvent("the put won")
		r.waitForEvent("the deletion won")
	})
}

func TestLeaderWithAnOldMapAcceptsNoPutToADeletedBucket(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 15, ShardCount: 3}, func(r *trial) {
		writer := r.dialWriter("writer:1")
		// The control group is on the first five machines, and the last shard on the last five.
		r.Network.Partition(listAddresses(r.Machines[:5]), listAddresses(r.Machines[11:]))
		r.Require(r.observer.client.DeleteBucket(background, scratchBucket))
		r.Machines[10].Kill()
		var tiles []client.Tile
		for index := range 20 {
			tiles = append(tiles, r.newTile(fmt.Sprintf("slide-%d/0", index), 100))
		}
		r.Main.Go(func() {
			r.Sleep(failoverTime)
			r.Network.Heal()
		})
		for _, result := range writer.PutBatch(background, scratchBucket, tiles) {
			if !errors.Is(result.Err, client.ErrNoSuchBucket) {
				r.Fatalf("a put to a deleted bucket returned %v, expected ErrNoSuchBucket", result.Err)
			}
		}
		r.Machines[10].Start()
	})
}

// changeBucket takes one step of a deletion.
func (r *trial) changeBucket(request protocol.BucketRequest) protocol.MapResponse {
	response, err := rpc.CallJSON[protocol.MapResponse](background, r.Admin, r.Machines[0].Address, rpc.MethodChangeBucket, time.Second, request)
	r.Require(err)
	return response
}

func TestAbandonedDeletionReopensTheBucket(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		writer := r.dialWriter("writer:1")
		closed := r.changeBucket(protocol.BucketRequest{Action: protocol.BucketClose, Name: scratchBucket}).Map.Buckets[scratchBucket]
		put := func() error {
			_, err := writer.Put(background, scratchBucket, r.newTile("slide/1", 100))
			return err
		}
		if err := put(); !errors.Is(err, client.ErrRefused) {
			r.Fatalf("a put to a closed bucket returned %v, expected a refusal", err)
		}
		r.waitUntil(put)
		late := r.changeBucket(protocol.BucketRequest{Action: protocol.BucketDelete, Name: scratchBucket, ClosedVersion: closed.ClosedVersion})
		if late.Outcome != protocol.OutcomeConditionFailed {
			r.Fatalf("the late deletion has outcome %d, expected a failed condition", late.Outcome)
		}
		r.Require(writer.Delete(background, scratchBucket, "slide/1"))
	})
}

// raceWithBucketDeletion requires that an acknowledged put stays readable. Its tiles are not in the record.
func (w *workload) raceWithBucketDeletion(ctx context.Context, sender *caller) {
	_ = sender.client.CreateBucket(ctx, scratchBucket)
	source := client.Tile{Key: fmt.Sprintf("slide-%d/%d", w.random.IntN(3), w.World.Now()), Data: []byte("content")}
	var putErr error
	sched.RunParallel(sender.process, 2, func(index int) {
		if index == 0 {
			_ = sender.client.DeleteBucket(ctx, scratchBucket)
		} else {
			sched.Sleep(sender.process, w.drawDuration(20*time.Millisecond))
			_, putErr = sender.client.Put(ctx, scratchBucket, source)
		}
	})
	if putErr == nil {
		_, bucketErr := sender.client.GetBucket(ctx, scratchBucket)
		if _, err := sender.client.Head(ctx, scratchBucket, source.Key); errors.Is(err, client.ErrNotFound) || errors.Is(bucketErr, client.ErrNoSuchBucket) {
			w.Fatalf("the acknowledged put of %q is lost: %v", source.Key, errors.Join(err, bucketErr))
		}
	}
	_ = sender.client.Delete(ctx, scratchBucket, source.Key)
}

func (r *trial) emptyScratchBucket() error {
	if _, err := r.observer.client.DeletePrefix(background, scratchBucket, "", time.Time{}); !errors.Is(err, client.ErrNoSuchBucket) {
		return err
	}
	return nil
}
