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
