package simtest

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/faulttest/history"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// requireRefusedPut sends the abandoned put of a key that has since been deleted.
func (r *trial) requireRefusedPut(gateway *client.Client, remote router.Caller, key string) {
	_, putError := gateway.Put(router.WithCaller(background, remote), simcluster.Bucket, r.newTile(key, 100))
	if err := r.observer.headTile(background, key); !errors.Is(err, client.ErrNotFound) || !errors.Is(putError, client.ErrRefused) {
		r.Fatalf("the abandoned put of the deleted key %q returned %v and Head returned %v, expected ErrRefused and ErrNotFound", key, putError, err)
	}
}

func TestOldSignatureDoesNotUndoDeleteBeforeSplit(t *testing.T) {
	options := simcluster.Options{NodeCount: 5, Configure: func(config *node.Config) { config.SplitTileCount = 60 }}
	runScenario(t, options, func(r *trial) {
		gateway, release := r.Dial(r.Main, "writer:1"), r.abandonBehindProxy(true)
		r.Sleep(2 * time.Second)
		var keys []string
		for index := range 12 {
			keys = append(keys, fmt.Sprintf("deleted-%d/0", index))
		}
		r.Require(r.observer.deleteTiles(background, keys...))
		for index := 0; len(r.Machines[0].Node.Agent.GetMap().Shards) == 1; index++ {
			r.Require(r.observer.putTiles(background, r.newTile(fmt.Sprintf("present-%d/0", index%100), 100)))
			r.Sleep(10 * time.Millisecond)
		}
		r.Sleep(3 * time.Second)
		sched.RunParallel(r.Main, len(keys), func(index int) {
			r.requireRefusedPut(gateway, release(), keys[index])
			r.Require(lateCall{r, router.WithCaller(background, release()), r.World.Now()}.send(gateway.PutBatch, r.newTile(keys[index]+"-new", 100)))
		})
	})
}

func TestOldSignatureDoesNotUndoDelete(t *testing.T) {
	t.Parallel()
	for name, event := range map[string]func(r *trial){
		"after 10 minutes": func(r *trial) { r.Sleep(10 * time.Minute) },
		"after a restart of all replicas": func(r *trial) {
			// A purge flushes the index, so that the restart does not apply the delete again.
			r.Require(r.observer.putTiles(background, r.newTile("purged/0", 100)))
			r.Require(getError(r.observer.purgePrefix(background, "purged/")))
			r.killAll()
			startIfStopped(r.Machines...)
			r.WaitUntilHealthy()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
				gateway, release := r.Dial(r.Main, "writer:1"), r.abandonBehindProxy(true)
				r.Sleep(2 * time.Second)
				r.Require(r.observer.deleteTiles(background, "slide/0"))
				event(r)
				r.requireRefusedPut(gateway, release(), "slide/0")
			})
		})
	}
}

func TestOldSignatureDoesNotUndoDeleteInSnapshot(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		gateway, release, leader := r.Dial(r.Main, "writer:1"), r.abandonBehindProxy(true), r.findShard()[0]
		r.Sleep(2 * time.Second)
		r.Require(r.observer.deleteTiles(background, "slide/0"))
		r.replaceLeader(leader)
		r.requireRefusedPut(gateway, release(), "slide/0")
	})
}

// A proxy holds a put and its retry equally long, which is also how a slow clock looks.
func TestEquallyDelayedRetryDoesNotUndoDelete(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		gateway := r.Dial(r.Main, "writer:1")
		sched.RunParallel(r.Main, 3, func(index int) {
			r.Sleep(time.Duration(index) * 2 * time.Second)
			if index == 2 {
				r.Require(r.observer.deleteTiles(background, "slide/0"))
				return
			}
			release := r.abandonBehindProxy(true)
			r.Sleep(5 * time.Second)
			r.requireRefusedPut(gateway, release(), "slide/0")
		})
	})
}

// The gateway's messages need longer to reach the leader than the caller has waited before its delete.
func TestTransitToTheLeaderDoesNotHideDeleteFromOldSignature(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
			const address = "gateway:1"
			gateway := r.Dial(r.Main, address)
			r.Sleep(3*time.Second - time.Duration(r.Main.WallTime().Nanosecond()))
			release, signedAt := r.abandonBehindProxy(true), r.Main.WallTime().Unix()
			r.Sleep(minCallerTimeout)
			r.Require(r.observer.deleteTiles(background, "slide/0"))
			if hasFailover {
				r.findShard()[0].Kill()
			}
			r.Sleep(6 * time.Second)
			r.Network.SetExtraLatency(address, 2*minCallerTimeout)
			held := release()
			held.timing.SignedAt = signedAt
			r.requireRefusedPut(gateway, held, "slide/0")
			r.Require(getError(gateway.Put(router.WithCaller(background, release()), simcluster.Bucket, r.newTile("slide/unchanged", 100))))
		})
	}
}

// A held delete of an absent key is accepted, and its signature resembles that of the put that was held with it.
func TestHeldWriteWithoutEffectDoesNotHideDelete(t *testing.T) {
	for _, isInProxy := range []bool{false, true} {
		t.Run(fmt.Sprint("in proxy ", isInProxy), func(t *testing.T) {
			runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
				r.Sleep(2 * time.Second)
				gateway, release := r.Dial(r.Main, "gateway:1"), r.abandonBehindProxy(isInProxy)
				r.Sleep(2 * time.Second)
				r.Require(r.observer.deleteTiles(background, "slide/0"))
				r.Sleep(3 * time.Second)
				heldDelete, heldPut := release(), release()
				if !isInProxy {
					heldPut.timing.ConnectionID = heldDelete.timing.ConnectionID
				}
				r.Require(gateway.Delete(router.WithCaller(background, heldDelete), simcluster.Bucket, "slide/0"))
				r.requireRefusedPut(gateway, heldPut, "slide/0")
			})
		})
	}
}

// newSignedCaller is newRemoteCaller for a request whose X-Amz-Date is signatureAge old.
func (r *trial) newSignedCaller(signatureAge time.Duration) *remoteCaller {
	remote := newRemoteCaller(r.Main, time.Millisecond)
	remote.timing.SignatureAge = signatureAge
	return remote
}

// The delete has the earlier date, but the two ages are not those of one slow clock.
func TestOldSignatureDoesNotUndoDeleteBySlowClock(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		gateway, release := r.Dial(r.Main, "writer:1"), r.abandonBehindProxy(true)
		r.Sleep(2 * time.Second)
		r.Require(r.observer.deleteTiles(router.WithCaller(background, r.newSignedCaller(5*time.Second)), "slide/0"))
		r.Sleep(20 * time.Second)
		r.requireRefusedPut(gateway, release(), "slide/0")
	})
}

// The request is signed late in a second and reaches its gateway in the next one, so its signature is old although it is not late.
func TestOldSignatureOfAContendedKeyIsResolvedByLaterChanges(t *testing.T) {
	const key, transitTime, changeDelay, maxDuration = "slide/0", 370 * time.Millisecond, 200 * time.Millisecond, 500 * time.Millisecond
	for _, kind := range []string{"put", "conditional delete"} {
		t.Run(kind, func(t *testing.T) {
			runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
				gateway, first, next := r.Dial(r.Main, "gateway:1"), r.newTile(key, 100), r.newTile(key, 100)
				r.Sleep(3*time.Second - time.Duration(r.Main.WallTime().Nanosecond()))
				signedAt := r.Main.WallTime().Truncate(time.Second)
				r.Sleep(800 * time.Millisecond)
				r.Require(r.observer.putTiles(background, first))
				r.Sleep(transitTime)
				remote, startedAt := r.newSignedCaller(r.Main.WallTime().Sub(signedAt)), r.World.Now()
				remote.timing.SignedAt = signedAt.Unix()
				sched.RunParallel(r.Main, 2, func(index int) {
					if index == 0 {
						r.Sleep(changeDelay)
						// Only the second put has a fence from after the request's arrival, which it needs to supersede a put.
						r.putKeys(key)
						r.Require(r.observer.putTiles(background, next))
						return
					}
					ctx := router.WithCaller(background, remote)
					if kind == "put" {
						r.Require(r.observer.putTiles(ctx, r.newTile(key, 100)))
						return
					}
					digest := md5.Sum(first.Data)
					if err := gateway.DeleteIf(ctx, simcluster.Bucket, key, client.Condition{IfMD5: &digest}); !errors.Is(err, client.ErrConditionFailed) {
						r.Require(err)
					}
				})
				if elapsed := r.World.Now() - startedAt; elapsed > maxDuration {
					r.Fatalf("the %s took %v, expected at most %v", kind, elapsed, maxDuration)
				}
				content, _, err := gateway.Get(background, simcluster.Bucket, key)
				if r.Require(err); !bytes.Equal(content, next.Data) {
					r.Fatalf("the %s has replaced the last put of %q", kind, key)
				}
			})
		})
	}
}

// Pipelined requests wait unread behind each other, so their signatures age.
func TestPipelinedWritesWithOldSignaturesSucceed(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		r.Sleep(5 * time.Second)
		signedAt := r.Main.Now() - 2*time.Second
		for range 5 {
			age := r.Main.Now() - signedAt
			pipelined := r.newSignedCaller(age)
			pipelined.timing.Deadline, pipelined.timing.ConnectionID = pipelined.timing.Deadline-age, 1
			r.Require(r.observer.putTiles(router.WithCaller(background, pipelined), r.newTile("slide/0", 100)))
		}
	})
}

func TestOldSignatureDoesNotUndoPutAtAPausedGateway(t *testing.T) {
	checkHeldDeleteAtAPausedGateway(t, false)
}

// The requests look like those of TestPipelinedWritesWithOldSignaturesSucceed.
func TestKnownBugPipelinedOldSignatureUndoesPutAtAPausedGateway(t *testing.T) {
	knownbug.ExpectFailure(t, "the abandoned delete", func(t *testing.T) { checkHeldDeleteAtAPausedGateway(t, true) })
}

// Both signatures are from one second, and have the same age when they are read. But the put has waited in its gateway's machine.
// With isPipelined, the delete has waited behind it on the same connection.
func checkHeldDeleteAtAPausedGateway(t *testing.T, isPipelined bool) {
	runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		const pauseTime = 2500 * time.Millisecond
		r.Sleep(2 * time.Second)
		gateway, release := r.Dial(r.Main, "writer:1"), r.abandonBehindProxy(true)
		r.Sleep(200*time.Millisecond + pauseTime)
		paused := r.newSignedCaller(200*time.Millisecond + pauseTime)
		paused.timing.Deadline -= pauseTime
		if isPipelined {
			paused.timing.ConnectionID = 1
		}
		r.Require(r.observer.putTiles(router.WithCaller(background, paused), r.newTile("slide/0", 100)))
		r.Sleep(300 * time.Millisecond)
		held := release()
		if isPipelined {
			held.timing.Deadline, held.timing.ConnectionID = held.timing.Deadline-pauseTime, 1
		}
		r.requireErrorIs("the abandoned delete", gateway.Delete(router.WithCaller(background, held), simcluster.Bucket, "slide/0"), client.ErrRefused)
		r.Require(r.observer.headTile(background, "slide/0"))
	})
}

// The signature of the put has aged in the cluster, but the put is not late: its fence is from before its wait.
func TestOldSignatureDoesNotUndoPutThatWaitedWithACachedFence(t *testing.T) {
	const pauseTime = 2500 * time.Millisecond
	for _, isClockStopped := range []bool{false, true} {
		t.Run(fmt.Sprint("stopped clock ", isClockStopped), func(t *testing.T) {
			runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
				gateway := r.newCaller("gateway:1")
				r.Sleep(5 * time.Second)
				r.Require(gateway.putTiles(background, r.newTile("slide/0", 100)))
				r.Sleep(time.Second - time.Duration(r.Main.WallTime().Nanosecond()))
				release, signedAt := r.abandonBehindProxy(true), r.Main.WallTime().Unix()
				r.Sleep(minCallerTimeout)
				paused := newRemoteCaller(gateway.process, time.Millisecond)
				paused.timing.SignatureAge, paused.timing.SignedAt = minCallerTimeout, signedAt
				if isClockStopped {
					gateway.process.PauseWithClock()
				} else {
					gateway.process.Pause()
					paused.timing.StartedAt += pauseTime
					paused.timing.SignatureAge += pauseTime
				}
				r.Sleep(pauseTime)
				gateway.process.Resume()
				r.Require(gateway.putTiles(router.WithCaller(background, paused), r.newTile("slide/0", 100)))
				r.Sleep(300 * time.Millisecond)
				r.requireErrorIs("the abandoned delete", r.Dial(r.Main, "writer:1").Delete(router.WithCaller(background, release()), simcluster.Bucket, "slide/0"), client.ErrRefused)
				r.Require(r.observer.headTile(background, "slide/0"))
			})
		})
	}
}

// The second put was not compared with its signature, so it does not show that no change has followed that date.
func TestUncheckedWriteWithTheSameDateDoesNotHideAnEarlierChange(t *testing.T) {
	t.Parallel()
	for _, hasTicket := range []bool{false, true} {
		runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
			const key = "slide/0"
			gateway := r.newCaller("gateway:1")
			r.Sleep(3*time.Second - time.Duration(r.Main.WallTime().Nanosecond()))
			abandoned := r.signRequest(s3Request{kind: history.Put, tile: r.newTile(key, 100)})
			second := r.signRequest(s3Request{kind: history.Put, tile: r.newTile(key, 100)})
			r.Sleep(400 * time.Millisecond)
			r.putKeys(key)
			if r.Sleep(400 * time.Millisecond); hasTicket {
				ticket, err := gateway.serveTicketRequest(r.drawCallID(), key)
				r.Require(err)
				second.ticket = ticket
				r.Sleep(600 * time.Millisecond)
			}
			call := gateway.beginCall()
			err := gateway.serveRequest(second)
			gateway.recordOperation(describeWrite(history.Put, "second write", second.tile), call, err)
			r.Require(err)
			r.Sleep(700 * time.Millisecond)
			if err := gateway.serveRequest(abandoned); !errors.Is(err, client.ErrRefused) {
				r.Fatalf("with hasTicket %t, the abandoned put returned %v, expected ErrRefused", hasTicket, err)
			}
		})
	}
}
