package simtest

import (
	"context"
	"errors"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/simcluster"
)

// creations each return the request that removes what they have created.
var creations = map[string]func(ctx context.Context, gateway *client.Client) (remove func(context.Context) error, _ error){
	"upload": func(ctx context.Context, gateway *client.Client) (func(context.Context) error, error) {
		id, err := gateway.CreateUpload(ctx, simcluster.Bucket, uploadKey, client.Attributes{})
		return func(ctx context.Context) error { return gateway.AbortUpload(ctx, simcluster.Bucket, uploadKey, id) }, err
	},
	"bucket": func(ctx context.Context, gateway *client.Client) (func(context.Context) error, error) {
		return func(ctx context.Context) error { return gateway.DeleteBucket(ctx, scratchBucket) }, gateway.CreateBucket(ctx, scratchBucket)
	},
}

// runSlowSigner makes a creation with a clock that is slow by skew, and passes its removal to scenario.
func runSlowSigner(t *testing.T, creation string, skew time.Duration, scenario func(r *trial, remove func(router.Caller) error)) {
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		r.Sleep(skew + time.Minute)
		remove, err := creations[creation](router.WithCaller(background, r.newSignedCaller(skew)), r.Machines[1].Node.Client)
		r.Require(err)
		scenario(r, func(remote router.Caller) error { return remove(router.WithCaller(background, remote)) })
	})
}

func requireRemovalWithOneRetry(t *testing.T, creation string, skew time.Duration) {
	runSlowSigner(t, creation, skew, func(r *trial, remove func(router.Caller) error) {
		err := remove(r.newSignedCaller(skew))
		if errors.Is(err, client.ErrOverloaded) {
			err = remove(r.newSignedCaller(skew))
		}
		if err != nil {
			r.Fatalf("the removal returned %v, expected success", err)
		}
	})
}

func TestSlowSignerUndoesItsOwnRequestWithOneRetry(t *testing.T) {
	for creation := range creations {
		for _, skew := range []time.Duration{3 * time.Second, 40 * time.Second, time.Minute} {
			t.Run(creation+"/"+skew.String(), func(t *testing.T) { requireRemovalWithOneRetry(t, creation, skew) })
		}
	}
}

// closingCaller is a remoteCaller whose FIN arrives.
type closingCaller struct{ *remoteCaller }

func (c closingCaller) Confirm(since, timeout time.Duration) (time.Duration, error) {
	if c.hasLeft {
		return 0, errors.New("the caller has closed its connection")
	}
	return c.remoteCaller.Confirm(since, timeout)
}

func TestDelayOfARefusalEndsWithItsCaller(t *testing.T) {
	const skew, timeout = 40 * time.Second, 3 * time.Second
	runSlowSigner(t, "upload", skew, func(r *trial, remove func(router.Caller) error) {
		remote, startedAt := closingCaller{r.newSignedCaller(skew)}, r.World.Now()
		r.World.After(timeout, func() { remote.hasLeft = true })
		if err, elapsed := remove(remote), r.World.Now()-startedAt; !errors.Is(err, client.ErrRefused) || elapsed < timeout || elapsed > 2*timeout {
			r.Fatalf("the abort returned %v after %v, expected a refusal soon after %v", err, elapsed, timeout)
		}
	})
}

func TestFewRefusalsAreDelayedForLong(t *testing.T) {
	const skew, callCount, expectedCount = time.Minute, 10, 4
	runSlowSigner(t, "upload", skew, func(r *trial, remove func(router.Caller) error) {
		startedAt, delayedCount := r.World.Now(), 0
		sched.RunParallel(r.Main, callCount, func(int) {
			if err := remove(r.newSignedCaller(skew)); err != nil && r.World.Now()-startedAt > skew {
				delayedCount++
			}
		})
		if delayedCount != expectedCount {
			r.Fatalf("%d of %d refusals were delayed, expected %d", delayedCount, callCount, expectedCount)
		}
	})
}
