package simtest

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/faulttest/history"
	"stripeseal/internal/testing/simcluster"
)

// lateCall is a request whose caller still waits, but which its gateway holds until send is called.
type lateCall struct {
	*trial
	ctx      context.Context
	calledAt time.Duration
}

// startLateCall returns once the deadline of the call has passed.
func (r *trial) startLateCall() lateCall {
	calledAt := r.observer.beginCall()
	remote := newRemoteCaller(r.Main, time.Millisecond)
	r.Sleep(2 * minWaitingTime)
	return lateCall{r, router.WithCaller(background, remote), calledAt}
}

// send records the writes of tiles, and returns their errors.
func (c lateCall) send(write batchWriter, tiles ...client.Tile) (err error) {
	c.notePuts(tiles...)
	for index, result := range write(c.ctx, simcluster.Bucket, tiles) {
		c.recordOperation(describeWrite(history.Put, "late write", tiles[index]), c.calledAt, result.Err)
		err = errors.Join(err, result.Err)
	}
	return err
}

// Only clocks show that the upload began before the other writes ended, so it must not succeed as the earlier one.
func TestLateUploadOfOverwrittenKeysIsRefused(t *testing.T) {
	for name, event := range map[string]func(r *trial){
		"same leader": func(*trial) {},
		"new leader": func(r *trial) {
			leader := r.findShard()[0]
			r.isolateMachines(leader)
			r.Sleep(2 * time.Second)
			r.Network.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
				gateway, tiles := r.Dial(r.Main, "writer:1"), r.newSlide("slide", 64)
				r.Require(r.observer.putTiles(background, r.newTile(tiles[0].Key, 100)))
				r.Sleep(time.Second)
				call, later := r.startLateCall(), r.newTile(tiles[1].Key, 100)
				r.Require(errors.Join(r.observer.deleteTiles(background, tiles[0].Key), r.observer.putTiles(background, later)))
				event(r)
				r.Sleep(time.Second)
				err := call.send(gateway.Upload, tiles...)
				if size, _ := r.observer.getTiles(background, r.keys...); !errors.Is(err, client.ErrRefused) || size != int64(len(later.Data)) {
					r.Fatalf("Upload returned %v and the tiles have %d bytes, expected ErrRefused and %d", err, size, len(later.Data))
				}
				r.Require(r.startLateCall().send(gateway.Upload, tiles...))
				expectedSize := 0
				for _, source := range tiles {
					expectedSize += len(source.Data)
				}
				if size, err := r.observer.getTiles(background, r.keys...); err != nil || size != int64(expectedSize) {
					r.Fatalf("the tiles have %d bytes and error %v, expected %d bytes", size, err, expectedSize)
				}
			})
		})
	}
}

// The outcome of the conditional write depends on what precedes it, so the late write can neither precede nor follow it.
func TestLateUploadIsRefusedAfterAConditionalWrite(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		gateway, tiles := r.Dial(r.Main, "writer:1"), r.newSlide("slide", 4)
		call, later := r.startLateCall(), r.newTile(tiles[1].Key, 100)
		later.Condition.IfAbsent = true
		r.Require(r.observer.putTiles(background, later))
		if err := call.send(gateway.Upload, tiles...); !errors.Is(err, client.ErrRefused) {
			r.Fatalf("Upload returned %v, expected ErrRefused", err)
		}
	})
}

// A tar stream can name a key in two batches, of which the second must win.
func TestLateWriteIsNotSupersededByItsOwnCall(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		gateway, remote := r.dialWriter("writer:1"), newRemoteCaller(r.Main, time.Millisecond)
		_, err := gateway.Put(router.WithCaller(background, remote), scratchBucket, r.newTile("slide/0", 100))
		r.Require(err)
		// The first write now seems to have started after the deadline, as a slow reading of the leader's clock can make it.
		remote.timing.Deadline = remote.timing.StartedAt - time.Second
		second := r.newTile("slide/0", 100)
		_, err = gateway.Put(router.WithCaller(background, remote), scratchBucket, second)
		if stored, _ := gateway.Head(background, scratchBucket, second.Key); err == nil && stored.MD5 != *second.MD5 {
			r.Fatalf("the second write has succeeded, but the key has the content of the first")
		}
		r.Require(r.emptyScratchBucket())
	})
}

func TestOnlyOneLateConditionalWritePrecedesAnOverwrite(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		gateway, original := r.Dial(r.Main, "writer:1"), r.newTile("slide/0", 100)
		r.Require(r.observer.putTiles(background, original))
		calls := []lateCall{r.startLateCall(), r.startLateCall()}
		r.Require(r.observer.putTiles(background, original))
		successCount := 0
		sched.RunParallel(r.Main, len(calls)+1, func(index int) {
			if index == len(calls) {
				// The first overwrite returns a fence from after the arrival of both calls, which the second uses.
				r.Sleep(100 * time.Millisecond)
				r.Require(errors.Join(r.observer.putTiles(background, original), r.observer.putTiles(background, original)))
				return
			}
			source := r.newTile(original.Key, 100)
			source.Condition.IfMD5 = original.MD5
			if calls[index].send(gateway.PutBatch, source) == nil {
				successCount++
			}
		})
		if successCount != 1 {
			r.Fatalf("%d conditional writes succeeded, expected 1", successCount)
		}
	})
}

// Each machine in turn restarts while a put of a new key waits, until one of them leads afterwards.
func TestLatePutOfANewKeySucceedsAtARestartedLeader(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		gateway, leader := r.Dial(r.Main, "writer:1"), r.findShard()[0]
		r.Require(r.observer.putTiles(background, r.newTile("slide/old", 100)))
		call, overtaken := r.startLateCall(), r.startLateCall()
		r.Require(r.observer.deleteTiles(background, "slide/old"))
		leader.Kill()
		leader.Start()
		r.waitUntil(func() error {
			if voters := r.findShard(); len(voters) == 0 || voters[0] != leader {
				return errors.New("the restarted machine does not lead")
			}
			return nil
		})
		r.Require(call.send(gateway.PutBatch, r.newTile("slide/new", 100)))
		_ = overtaken.send(gateway.PutBatch, r.newTile("slide/old", 100))
		if err := r.observer.headTile(background, "slide/old"); !errors.Is(err, client.ErrNotFound) {
			r.Fatalf("Head of the deleted tile returned %v, expected ErrNotFound", err)
		}
	})
}

// The third batch makes the children split again.
func TestLatePutsSucceedAfterSplits(t *testing.T) {
	options := simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: func(config *node.Config) { config.SplitTileCount = 60 }}
	runScenario(t, options, func(r *trial) {
		gateway := r.Dial(r.Main, "writer:1")
		newTiles := func(name string) (tiles []client.Tile) {
			for index := range 50 {
				tiles = append(tiles, r.newTile(fmt.Sprintf("%s-%d/0", name, index), 100))
			}
			return tiles
		}
		r.Require(r.observer.putTiles(background, newTiles("unchanged")...))
		call := r.startLateCall()
		r.Require(r.observer.putTiles(background, newTiles("overwritten")...))
		r.waitUntil(func() error {
			if len(r.Machines[0].Node.Agent.GetMap().Shards) == 1 {
				return errors.New("the shard has not split")
			}
			return nil
		})
		r.Require(call.send(gateway.PutBatch, newTiles("unchanged")...))
		for _, result := range gateway.PutBatch(call.ctx, simcluster.Bucket, newTiles("overwritten")) {
			if !errors.Is(result.Err, client.ErrRefused) {
				r.Fatalf("the put of an overwritten key returned %v, expected ErrRefused", result.Err)
			}
		}
		r.Require(call.send(gateway.PutBatch, newTiles("new")...))
	})
}

// TestGatewayUploadsSurviveOverlaps runs one seed for every sixteen of TestRandomFaults. An upload may be refused
// only if another write starts between its deadline and its arrival at the leader. Its first retry must succeed.
func TestGatewayUploadsSurviveOverlaps(t *testing.T) {
	first, last := getSeedRange(t)
	sched.RunLimited(sched.Real{}, int(last-first)/16+1, runtime.GOMAXPROCS(0), func(index int) {
		options := simcluster.Options{Seed: first + uint64(index), NodeCount: 7, ShardCount: 1 + index%2, IsThrottled: true}
		runSubtest(t, fmt.Sprint("seed-", options.Seed), func(t *testing.T) {
			options.Settings.ChunkSize = 16 << 10
			runTrial(t, options, func(r *trial) {
				callers := []*caller{r.newCaller("gateway:1"), r.newCaller("gateway:2"), r.newCaller("gateway:3"), r.newCaller("writer:1")}
				// lastWaitedAt is the last time at which the caller of a write that has been sent is known to have waited.
				lastWaitedAt := make([]time.Duration, len(callers))
				sched.RunParallel(r.Main, len(callers), func(index int) {
					for range 10 {
						tiles, sender := r.newSlide("slide", 40), callers[index]
						calledAt := sender.beginCall()
						ctx, key := router.WithCaller(background, newRemoteCaller(r.Main, time.Millisecond)), choose(r.random, tiles...).Key
						r.Sleep(r.drawDuration(300 * time.Millisecond))
						if index == 3 {
							lastWaitedAt[index] = sched.Forever
							r.Require(errors.Join(sender.deleteTiles(background, key), sender.putTiles(background, tiles[0])))
							lastWaitedAt[index] = r.World.Now()
						} else {
							const arrivalDelay, clockError = 10 * time.Millisecond, 2 * time.Millisecond
							deadline, isOvertaken := calledAt+minWaitingTime, false
							lastWaitedAt[index] = deadline
							r.World.After(arrivalDelay, func() {
								isOvertaken = min(slices.Max(slices.Delete(slices.Clone(lastWaitedAt), index, index+1)), r.World.Now()) > deadline-clockError
							})
							err := lateCall{r, ctx, calledAt}.send(sender.client.Upload, tiles...)
							if errors.Is(err, client.ErrOverloaded) {
								if r.Sleep(arrivalDelay); !isOvertaken {
									r.Fatalf("an upload that no write has overtaken returned %v", err)
								}
								lastWaitedAt[index] = r.World.Now() + minWaitingTime
								ctx = router.WithCaller(background, newRemoteCaller(r.Main, time.Millisecond))
								err = lateCall{r, ctx, r.World.Now()}.send(sender.client.Upload, r.newSlide("slide", 40)...)
							}
							r.Require(err)
						}
						_ = sender.headTile(background, key)
					}
				})
				r.verifyCluster()
			})
		})
	})
}

// The gateway's first readings of the leader's clock are slow, and would put the deadline before the previous write.
func TestLateWriteRepeatsASlowReadingOfTheClock(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		const latency = 200 * time.Millisecond
		gateway := r.Dial(r.Main, "writer:1")
		r.Require(r.observer.putTiles(background, r.newTile("slide/0", 100)))
		call := r.startLateCall()
		r.Network.SetExtraLatency("writer:1", latency)
		r.World.After(latency*3/2, func() { r.Network.SetExtraLatency("writer:1", 0) })
		r.Require(call.send(gateway.PutBatch, r.newTile("slide/0", 100)))
	})
}

// The put needs no probe for its cached fence, so only its connection's last response shows that its caller waited.
func TestUploadSurvivesAPutOnAnIdleConnection(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 1, IsThrottled: true}, func(r *trial) {
		uploader, writer := r.Dial(r.Main, "writer:1"), r.Dial(r.Main, "writer:2")
		for step := range 10 {
			tiles := r.newSlide(fmt.Sprint("slide-", step), 100)
			r.Require(r.startLateCall().send(uploader.PutBatch, r.newTile(tiles[0].Key, 100)))
			r.Require(r.startLateCall().send(writer.PutBatch, r.newTile(tiles[0].Key, 100)))
			r.Sleep(time.Millisecond)
			respondedAt := r.Main.Now()
			r.Sleep(300 * time.Millisecond)
			// The upload's deadline passes just after it has arrived.
			first := newRemoteCaller(r.Main, time.Millisecond)
			first.timing.Deadline = r.Main.Now() + 5*time.Millisecond
			upload := lateCall{r, router.WithCaller(background, first), r.World.Now()}
			r.runParallel(func() { r.Require(upload.send(uploader.Upload, tiles...)) }, func() {
				r.Sleep(time.Duration(6+step) * time.Millisecond)
				idle := newRemoteCaller(r.Main, time.Millisecond)
				idle.lastContact = respondedAt
				r.Require(lateCall{r, router.WithCaller(background, idle), r.World.Now()}.send(writer.PutBatch, r.newTile(tiles[1].Key, 100)))
			})
		}
	})
}

// An overwrite begins first and arrives late. It supersedes a delete that began after a put was abandoned.
func TestAbandonedPutDoesNotUndoASupersededDelete(t *testing.T) {
	for _, hasConditionalWrite := range []bool{false, true} {
		for _, hasFailover := range []bool{false, true} {
			t.Run(fmt.Sprintf("conditional write %t, failover %t", hasConditionalWrite, hasFailover), func(t *testing.T) {
				runScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
					const key = "slide/0"
					gateway := r.dialWriter("writer:1")
					startCall := func(waitingTime time.Duration) context.Context {
						remote := newRemoteCaller(r.Main, time.Millisecond)
						remote.timing.Deadline = r.Main.Now() + waitingTime
						r.Sleep(2 * minWaitingTime)
						return router.WithCaller(background, remote)
					}
					first, overwrite, conditional, abandoned := startCall(minWaitingTime), startCall(time.Hour), startCall(time.Hour), startCall(minWaitingTime)
					// The first put makes the delete's fence stale, and the overwrite its second one.
					r.Require(getError(r.Dial(r.Main, "writer:2").Put(first, scratchBucket, r.newTile(key, 100))))
					last := r.newTile(key, 100)
					deletion := &stalledCaller{newRemoteCaller(r.Main, time.Millisecond), 1, func() { r.Require(getError(gateway.Put(overwrite, scratchBucket, last))) }}
					r.Require(gateway.Delete(router.WithCaller(background, deletion), scratchBucket, key))
					if hasConditionalWrite {
						next := r.newTile(key, 100)
						next.Condition.IfMD5 = last.MD5
						last = next
						r.Require(getError(gateway.Put(conditional, scratchBucket, next)))
					}
					if hasFailover {
						r.findShard()[0].Kill()
					}
					_, _ = gateway.Put(abandoned, scratchBucket, r.newTile(key, 100))
					if stored, err := gateway.Head(background, scratchBucket, key); err != nil || stored.MD5 != *last.MD5 {
						r.Fatalf("the key has the MD5 %x and the error %v, expected %x", stored.MD5, err, *last.MD5)
					}
					startIfStopped(r.Machines...)
					r.Require(r.emptyScratchBucket())
				})
			})
		}
	}
}
