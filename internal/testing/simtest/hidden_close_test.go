package simtest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// Each case deletes a key after a put's caller has given up, and returns that caller as the gateway sees it.
func TestKnownBugHiddenCloseUndoesDelete(t *testing.T) {
	const key, holdTime = "slide/0", 5 * time.Second
	holdInProxy := func(holdTime, putSignatureAge, deleteSignatureAge time.Duration) func(*trial, *caller) *remoteCaller {
		return func(r *trial, _ *caller) *remoteCaller {
			r.Sleep(holdTime / 2)
			r.Require(r.observer.deleteTiles(router.WithCaller(background, r.newSignedCaller(deleteSignatureAge)), key))
			r.Sleep(holdTime / 2)
			return r.newSignedCaller(putSignatureAge)
		}
	}
	for name, abandon := range map[string]func(*trial, *caller) *remoteCaller{
		"held for under a second":       holdInProxy(300*time.Millisecond, 300*time.Millisecond, 150*time.Millisecond),
		"presigned":                     holdInProxy(holdTime, 0, time.Millisecond),
		"signed by a fast clock":        holdInProxy(holdTime, time.Millisecond, time.Millisecond),
		"delete signed by a slow clock": holdInProxy(holdTime, holdTime, holdTime),
		"given up after 5 ms": func(r *trial, gateway *caller) *remoteCaller {
			remote := newRemoteCaller(gateway.process, time.Millisecond)
			r.Sleep(5 * time.Millisecond)
			r.Require(r.observer.deleteTiles(background, key))
			return remote
		},
		"presigned, and the gateway's clock stops": func(r *trial, gateway *caller) *remoteCaller {
			remote := newRemoteCaller(gateway.process, time.Millisecond)
			gateway.process.PauseWithClock()
			r.Sleep(holdTime)
			r.Require(r.observer.deleteTiles(background, key))
			gateway.process.Resume()
			return remote
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, "the abandoned put of the deleted key", func(t *testing.T) {
				runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
					gateway := r.newCaller("gateway:1")
					r.requireRefusedPut(gateway.client, abandon(r, gateway), key)
				})
			})
		})
	}
}

func TestStoppedGatewayClockDoesNotHideOldSignature(t *testing.T) {
	for _, isReadBeforePause := range []bool{false, true} {
		runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
			const key = "slide/0"
			gateway := r.newCaller("gateway:1")
			remote, signedAt := newRemoteCaller(gateway.process, time.Millisecond), r.Main.WallTime().Unix()
			gateway.process.PauseWithClock()
			r.Require(r.observer.deleteTiles(background, key))
			r.Sleep(2 * time.Second)
			gateway.process.Resume()
			if !isReadBeforePause {
				remote = newRemoteCaller(gateway.process, time.Millisecond)
			}
			remote.timing.SignatureAge, remote.timing.SignedAt = time.Millisecond, signedAt
			r.requireRefusedPut(gateway.client, remote, key)

			retry := newRemoteCaller(gateway.process, time.Millisecond)
			retry.timing.SignatureAge, retry.timing.SignedAt = -2*time.Second, r.Main.WallTime().Unix()
			r.Require(gateway.putTiles(router.WithCaller(background, retry), r.newTile(key, 100)))
		})
	}
}

func TestStoppedGatewayClockDoesNotHideOldBucketChange(t *testing.T) {
	runTrial(t, simcluster.Options{NodeCount: 7, ShardCount: 1}, func(r *trial) {
		gateway, signedAt := r.Machines[6], r.Main.WallTime().Unix()
		deleteBucket := func(signedAt int64) error {
			remote := newRemoteCaller(gateway.Process, time.Millisecond)
			remote.timing.SignatureAge, remote.timing.SignedAt = time.Millisecond, signedAt
			return gateway.Node.Client.DeleteBucket(router.WithCaller(background, remote), scratchBucket)
		}
		r.Require(r.observer.client.CreateBucket(background, scratchBucket))
		r.Sleep(100 * time.Millisecond)
		gateway.Process.PauseWithClock()
		r.Sleep(2 * time.Second)
		r.Require(errors.Join(r.observer.client.DeleteBucket(background, scratchBucket), r.observer.client.CreateBucket(background, scratchBucket)))
		gateway.Process.Resume()
		if err := deleteBucket(signedAt); !errors.Is(err, client.ErrRefused) {
			r.Fatalf("the abandoned deletion of a bucket that was created again returned %v, expected ErrRefused", err)
		}
		r.Require(deleteBucket(r.Main.WallTime().Unix()))
	})
}

// abandonBehindFastLeader deletes key after the deadline of the returned caller, by less than the leader's clock gains.
func (r *trial) abandonBehindFastLeader(gateway *caller, key string) *remoteCaller {
	r.findShard()[0].Process.SetClockRate(1.08)
	remote := newRemoteCaller(gateway.process, time.Millisecond)
	r.Sleep(2 * minCallerTimeout)
	r.Require(r.observer.deleteTiles(background, key))
	r.Sleep(5 * time.Second)
	return remote
}

func TestLeaderClockFasterThanAnySlewDoesNotHideDelete(t *testing.T) {
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		gateway := r.newCaller("gateway:1")
		remote := r.abandonBehindFastLeader(gateway, "slide/0")
		r.findShard()[0].Process.SetClockRate(1.5)
		r.Sleep(5 * time.Second)
		r.requireRefusedPut(gateway.client, remote, "slide/0")
	})
}

func TestFastLeaderClockDoesNotHideDelete(t *testing.T) {
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		const key = "slide/0"
		gateway := r.newCaller("gateway:1")
		r.Sleep(10 * time.Second)
		r.Require(gateway.putTiles(background, r.newTile(key, 100)))
		abandoned := r.abandonBehindFastLeader(gateway, key)
		// Each of these puts replaces the gateway's reading of the leader's clock.
		for range 40 {
			late := newRemoteCaller(gateway.process, time.Millisecond)
			r.Sleep(minCallerTimeout)
			r.Require(gateway.putTiles(router.WithCaller(background, late), r.newTile(fmt.Sprint("other/", r.World.Now()), 100)))
		}
		r.requireRefusedPut(gateway.client, abandoned, key)
	})
}

// The gateway has no earlier reading of the leader's clock, so only the fast replica's own comparisons show the gain.
func TestFastReplicaClockDoesNotHideDelete(t *testing.T) {
	for name, scenario := range map[string]struct{ hasFailover, isInProxy bool }{
		"leader": {}, "leader, old signature": {isInProxy: true}, "follower": {hasFailover: true},
	} {
		t.Run(name, func(t *testing.T) {
			runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
				const key = "slide/0"
				r.Sleep(10 * time.Second)
				release := r.abandonBehindProxy(scenario.isInProxy)
				r.Sleep(2 * minCallerTimeout)
				r.Require(r.observer.deleteTiles(background, key))
				r.Sleep(time.Second)
				voters := r.findShard()
				fast := voters[0]
				if scenario.hasFailover {
					voters[0].Kill()
					r.Sleep(2 * time.Second)
					if fast = voters[1]; len(fast.Node.Shards.GetReports()) > 0 {
						fast = voters[2]
					}
				}
				fast.Process.SetClockRate(1.08)
				r.Sleep(4 * time.Second)
				r.requireRefusedPut(r.Dial(r.Main, "gateway:1"), release(), key)
			})
		})
	}
}

func TestHiddenCloseDoesNotUndoPrefixDeleteAtLevel2(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{Level: clustermap.Level2}}, func(r *trial) {
			r.Sleep(time.Second)
			gateway, release := r.Dial(r.Main, "gateway:1"), r.abandonBehindProxy(false)
			r.Sleep(time.Second)
			r.Require(r.observer.deletePrefix(background, "slide/"))
			if hasFailover {
				r.findShard()[0].Kill()
			}
			r.requireRefusedPut(gateway, release(), "slide/0")
			r.Require(getError(gateway.Put(router.WithCaller(background, release()), simcluster.Bucket, r.newTile("other/0", 100))))
		})
	}
}

func TestAbandonedPutIsNotAppliedToRecreatedBucket(t *testing.T) {
	for _, isInProxy := range []bool{false, true} {
		runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 3}, func(r *trial) {
			r.Sleep(time.Second)
			release := r.abandonBehindProxy(isInProxy)
			r.Sleep(2 * time.Second)
			r.Require(r.observer.client.DeleteBucket(background, simcluster.Bucket))
			r.Require(r.observer.client.CreateBucket(background, simcluster.Bucket))
			r.requireRefusedPut(r.Dial(r.Main, "gateway:1"), release(), "slide/0")
		})
	}
}

func TestKnownBugOvertakenWriteOfWaitingCallerIsRefused(t *testing.T) {
	for name, delay := range map[string]struct{ inGateway, signatureAge time.Duration }{
		"waits in the gateway": {inGateway: 300 * time.Millisecond}, "signed by a slow clock": {signatureAge: 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, "could replace a later write", func(t *testing.T) {
				runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
					remote := r.newSignedCaller(delay.signatureAge)
					r.Sleep(delay.inGateway)
					r.Require(r.observer.putTiles(background, r.newTile("slide/0", 100)))
					r.Require(r.newCaller("gateway:1").putTiles(router.WithCaller(background, remote), r.newTile("slide/0", 100)))
				})
			})
		})
	}
}
