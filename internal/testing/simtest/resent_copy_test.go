package simtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

// newNonceCall returns the context of a request with a fresh signature and the given nonce.
func (r *trial) newNonceCall(nonce uint32) context.Context {
	remote := r.newSignedCaller(time.Millisecond)
	remote.timing.SignedAt, remote.timing.SignatureHash, remote.timing.IsSignatureUnique = r.Main.WallTime().Unix(), nonce, true
	return router.WithCaller(background, remote)
}

func putZeroObject(ctx context.Context, gateway *client.Client, size int, condition client.Condition) error {
	source := client.Object{Key: "slide/0", Content: bytes.NewReader(make([]byte, size)), ExpectedSize: size, Condition: condition}
	return getError(gateway.PutObject(ctx, simcluster.Bucket, source))
}

func (r *trial) requireErrorIs(name string, err, expected error) {
	if !errors.Is(err, expected) {
		r.Fatalf("%s returned %v, expected %v", name, err, expected)
	}
}

func TestImmediateCopyWithANonceIsDetected(t *testing.T) {
	for _, isLarge := range []bool{false, true} {
		runResendTrial(t, func(r *trial, gateway *client.Client, _ func() context.Context) {
			size, ifAbsent := 100, client.Condition{IfAbsent: true}
			if isLarge {
				size += gateway.GetMaxTileSize()
			}
			r.Require(putZeroObject(r.newNonceCall(1), gateway, size, ifAbsent))
			r.requireErrorIs("the copy of a conditional put", putZeroObject(r.newNonceCall(1), gateway, size, ifAbsent), client.ErrUnknownOutcome)
			r.requireErrorIs("another conditional put", putZeroObject(r.newNonceCall(2), gateway, size, ifAbsent), client.ErrConditionFailed)

			r.Require(putZeroObject(r.newNonceCall(3), gateway, size, client.Condition{}))
			r.Require(gateway.Delete(r.newNonceCall(4), simcluster.Bucket, "slide/0"))
			r.requireErrorIs("the copy of a put", putZeroObject(r.newNonceCall(3), gateway, size, client.Condition{}), client.ErrUnknownOutcome)
			r.requireErrorIs("Head after that copy", r.observer.headTile(background, "slide/0"), client.ErrNotFound)

			r.Require(putZeroObject(r.newNonceCall(5), gateway, size, client.Condition{}))
			r.requireErrorIs("the copy of a delete", gateway.Delete(r.newNonceCall(4), simcluster.Bucket, "slide/0"), client.ErrUnknownOutcome)
			r.Require(r.observer.headTile(background, "slide/0"))
		})
	}
}

func TestConcurrentCopiesWithANonceDoNotFailTheirCondition(t *testing.T) {
	runResendTrial(t, func(r *trial, gateway *client.Client, _ func() context.Context) {
		results := make([]error, 4)
		sched.RunParallel(r.Main, len(results), func(index int) {
			results[index] = putZeroObject(r.newNonceCall(1), gateway, 100, client.Condition{IfAbsent: true})
		})
		if err := errors.Join(results...); errors.Is(err, client.ErrConditionFailed) {
			r.Fatalf("the copies of one put returned %v, expected no ErrConditionFailed", err)
		}
		r.Require(r.observer.headTile(background, "slide/0"))
	})
}

func TestLateCopyOfALargePutIsDetectedWithAnyClockAndSuccessor(t *testing.T) {
	for name, scenario := range map[string]struct {
		clockError time.Duration
		isReplaced bool
	}{"signer ahead": {clockError: 5 * time.Second}, "replaced": {isReplaced: true}} {
		t.Run(name, func(t *testing.T) {
			runResendTrial(t, func(r *trial, gateway *client.Client, _ func() context.Context) {
				signedAt := r.Main.WallTime().Add(scenario.clockError)
				sendCopy := func() error {
					remote := r.newSignedCaller(r.Main.WallTime().Sub(signedAt) + time.Millisecond)
					remote.timing.SignedAt, remote.timing.SignatureHash = signedAt.Unix(), 1
					return putZeroObject(router.WithCaller(background, remote), gateway, 3*gateway.GetMaxTileSize(), client.Condition{IfAbsent: true})
				}
				r.Require(sendCopy())
				if scenario.isReplaced {
					r.Require(r.observer.putTiles(background, r.newTile("slide/0", 100)))
				}
				r.Sleep(8 * time.Second)
				r.requireErrorIs("the second copy", sendCopy(), client.ErrUnknownOutcome)
			})
		})
	}
}

// The delays let a change read the tile while the other is accepted but not applied, among other orders.
func TestOnlyOneRacingAttributeChangePassesItsModificationLimit(t *testing.T) {
	runResendTrial(t, func(r *trial, gateway *client.Client, _ func() context.Context) {
		gateways := []*client.Client{gateway, r.Dial(r.Main, "gateway:2")}
		for round := range 40 {
			stored, err := gateway.Put(background, simcluster.Bucket, r.newTile("slide/0", 100))
			r.Require(err)
			r.Sleep(10 * time.Millisecond)
			results := make([]error, len(gateways))
			sched.RunParallel(r.Main, len(gateways), func(index int) {
				r.Sleep(time.Duration(index*round) * 100 * time.Microsecond)
				ctx := router.WithWriteOptions(background, &router.WriteOptions{ModificationLimit: stored.ModifiedAt.UnixMilli()})
				results[index] = getError(gateways[index].SetAttributes(ctx, simcluster.Bucket, "slide/0", client.Attributes{Expires: fmt.Sprint(index)}, client.Condition{}))
			})
			if results[0] != nil && results[1] != nil || !errors.Is(errors.Join(results...), client.ErrConditionFailed) {
				r.Fatalf("the changes of round %d returned %v, expected one success and one ErrConditionFailed", round, results)
			}
		}
	})
}

// The source of a CopyObject can change between two copies of the request.
func TestCopyWithANonceIsDetectedWithOtherContent(t *testing.T) {
	runResendTrial(t, func(r *trial, gateway *client.Client, _ func() context.Context) {
		r.Require(errors.Join(putZeroObject(r.newSDKAttempt("a", 1), gateway, 100, client.Condition{}), r.observer.deleteTiles(background, "slide/0")))
		r.requireErrorIs("the second copy", putZeroObject(r.newSDKAttempt("a", 1), gateway, 200, client.Condition{}), client.ErrUnknownOutcome)
	})
}

func TestCopyWithANonceIsDetectedAfterASplit(t *testing.T) {
	options := simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: func(config *node.Config) { config.SplitTileCount = 60 }}
	runTrial(t, options, func(r *trial) {
		const keyCount = 12
		gateway, nonce := r.Dial(r.Main, "gateway:1"), uint32(0)
		putTile := func(prefix string, index int) error {
			return getError(gateway.Put(r.newNonceCall(nonce+uint32(index)), simcluster.Bucket, client.Tile{Key: fmt.Sprintf("%s-%d/%d", prefix, index, nonce)}))
		}
		r.Sleep(2 * time.Second)
		// Each round's copies arrive 500 ms after its first ones, until a split has ended in between.
		for isSplit := false; !isSplit; nonce += keyCount {
			sched.RunParallel(r.Main, keyCount, func(index int) {
				r.Require(errors.Join(putTile("deleted", index), r.observer.deleteTiles(background, fmt.Sprintf("deleted-%d/%d", index, nonce))))
			})
			r.Sleep(500 * time.Millisecond)
			isSplit = len(r.Machines[0].Node.Agent.GetMap().Shards) > 1
			sched.RunParallel(r.Main, keyCount, func(index int) {
				r.requireErrorIs("the second copy", putTile("deleted", index), client.ErrUnknownOutcome)
				r.Require(errors.Join(putTile("new", index), putTile("temporary", index)))
				r.Require(gateway.Delete(r.newNonceCall(^nonce), simcluster.Bucket, fmt.Sprintf("temporary-%d/%d", index, nonce)))
			})
		}
	})
}

// The history keeps five generations of five minutes.
func TestCopyOfAForgottenConditionalPutDoesNotFailItsCondition(t *testing.T) {
	t.Parallel()
	for _, roundCount := range []int{1, 6} {
		runResendTrial(t, func(r *trial, gateway *client.Client, newCopy func() context.Context) {
			ifAbsent := client.Condition{IfAbsent: true}
			r.Require(putZeroObject(newCopy(), gateway, 100, ifAbsent))
			for generation := range roundCount {
				tiles := make([]client.Tile, 256)
				for index := range tiles {
					tiles[index] = r.newTile(fmt.Sprintf("other/%d-%d", generation, index), 100)
				}
				r.Sleep(min(time.Duration(generation), 1) * 5 * time.Minute)
				r.Require(r.observer.putTiles(background, tiles...))
			}
			r.Sleep(time.Minute)
			r.requireErrorIs("the second copy", putZeroObject(newCopy(), gateway, 100, ifAbsent), client.ErrUnknownOutcome)
		})
	}
}
