package simtest

import (
	"context"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
)

// newUnmarkedAttempt returns the context of an attempt of a client that makes three. No gateway answers for its response.
func (r *trial) newUnmarkedAttempt() context.Context {
	remote := r.newSignedCaller(time.Millisecond)
	remote.timing.SignedAt, remote.timing.SignatureHash = r.Main.WallTime().Unix(), r.random.Uint32()
	remote.timing.Digest = protocol.RequestDigest{Hash: 1, MaxAttemptCount: 3, Response: protocol.ResponseID{Node: 1, Number: r.random.Uint32()}}
	return router.WithCaller(background, remote)
}

func TestUnmarkedRetryUndoesNothingAndASecondCallSucceeds(t *testing.T) {
	t.Parallel()
	for name, event := range historyEvents {
		t.Run(name, func(t *testing.T) {
			runHistoryTrial(t, clustermap.Settings{}, func(r *trial, gateway *client.Client) {
				source := r.newTile("slide/0", 100)
				putTile := func() error { return getError(gateway.Put(r.newUnmarkedAttempt(), simcluster.Bucket, source)) }
				r.Require(putTile())
				r.Require(putTile())
				r.Require(r.observer.deleteTiles(background, source.Key))
				event(r)
				for range 2 {
					r.requireErrorIs("a possible retry", putTile(), client.ErrUnknownOutcome)
					r.requireErrorIs("Head after it", r.observer.headTile(background, source.Key), client.ErrNotFound)
				}
				r.Require(putTile())
				r.Require(r.observer.headTile(background, source.Key))

				r.Require(r.observer.deleteTiles(background, source.Key))
				r.Sleep(protocol.MaxUnmarkedRetryDelay + time.Second)
				r.Require(putTile())
			})
		})
	}
}

// The first call's connection carries nothing else, so only its response is in doubt.
func TestLaterRequestOfAConnectionConfirmsOnlyItsOwnResponses(t *testing.T) {
	for _, hasLostResponse := range []bool{false, true} {
		runHistoryTrial(t, clustermap.Settings{}, func(r *trial, gateway *client.Client) {
			source := r.newTile("slide/0", 100)
			putTile := func(connectionID uint64, source client.Tile) error {
				ctx := r.newUnmarkedAttempt()
				router.GetWriteOptions(ctx).Caller.(*remoteCaller).timing.ConnectionID = connectionID
				return getError(gateway.Put(ctx, simcluster.Bucket, source))
			}
			if hasLostResponse {
				r.Require(putTile(1, source))
			}
			r.Require(putTile(2, source))
			r.Require(putTile(2, r.newTile("slide/1", 100)))
			r.Require(r.observer.deleteTiles(background, source.Key))
			if err := putTile(3, source); hasLostResponse {
				r.requireErrorIs("a possible retry", err, client.ErrUnknownOutcome)
			} else {
				r.Require(err)
			}
		})
	}
}

// An attempt through a gateway of version 3.0 has only the ID.
func TestRetryFindsAnAttemptOfTheOtherReleaseBeforeFinalization(t *testing.T) {
	for _, isFirstFromOldGateway := range []bool{false, true} {
		runHistoryTrial(t, clustermap.Settings{Level: clustermap.Level3}, func(r *trial, gateway *client.Client) {
			source := r.newTile("slide/0", 100)
			putTile := func(attempt int, isFromOldGateway bool) error {
				ctx := r.newSDKAttempt("call", attempt)
				if timing := &router.GetWriteOptions(ctx).Caller.(*remoteCaller).timing; !isFromOldGateway {
					timing.FallbackID, timing.InvocationID, timing.Digest.Hash = timing.InvocationID, protocol.InvocationID{}, 1
				}
				return getError(gateway.Put(ctx, simcluster.Bucket, source))
			}
			r.Require(putTile(1, isFirstFromOldGateway))
			r.Require(r.observer.deleteTiles(background, source.Key))
			_ = putTile(2, !isFirstFromOldGateway) // It gets its first result or an unknown outcome.
			r.requireErrorIs("Head after the retry", r.observer.headTile(background, source.Key), client.ErrNotFound)
		})
	}
}

func TestFirstAttemptWithARepeatedIDIsANewCall(t *testing.T) {
	t.Parallel()
	for name, event := range historyEvents {
		t.Run(name, func(t *testing.T) {
			runHistoryTrial(t, clustermap.Settings{}, func(r *trial, gateway *client.Client) {
				source := r.newTile("slide/0", 100)
				for call := range 2 {
					r.Require(getError(gateway.Put(r.newSDKAttempt("repeated", 1), simcluster.Bucket, source)))
					r.Require(r.observer.headTile(background, source.Key))
					r.Require(r.observer.deleteTiles(background, source.Key))
					r.Sleep(time.Second)
					if call == 0 {
						event(r)
					}
				}
				r.Require(getError(gateway.Put(r.newSDKAttempt("repeated", 2), simcluster.Bucket, source)))
				r.requireErrorIs("Head after the retry", r.observer.headTile(background, source.Key), client.ErrNotFound)
			})
		})
	}
}
