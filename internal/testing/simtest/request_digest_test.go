package simtest

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/knownbug"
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
				// The tile at each index has that many further calls, which repeat the first and so are applied.
				sources := []client.Tile{r.newTile("slide/0", 100), r.newTile("slide/1", 100)}
				putTile := func(source client.Tile) error {
					return getError(gateway.Put(r.newUnmarkedAttempt(), simcluster.Bucket, source))
				}
				for index, source := range sources {
					for range index + 1 {
						r.Require(putTile(source))
					}
					r.Require(r.observer.deleteTiles(background, source.Key))
				}
				event(r)
				for index, source := range sources {
					// Each call has two attempts left.
					for range 2 * (index + 1) {
						r.requireErrorIs("a possible retry", putTile(source), client.ErrUnknownOutcome)
						r.requireErrorIs("Head after it", r.observer.headTile(background, source.Key), client.ErrNotFound)
					}
					r.Require(putTile(source))
					r.Require(r.observer.headTile(background, source.Key))
				}

				r.Require(r.observer.deleteTiles(background, sources[0].Key))
				r.Sleep(protocol.MaxUnmarkedRetryDelay + time.Second)
				r.Require(putTile(sources[0]))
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

// newUnknownAttempt is newUnmarkedAttempt for an unknown client, whose gateway has given its response the number.
func (r *trial) newUnknownAttempt(number uint32) context.Context {
	ctx := r.newUnmarkedAttempt()
	timing := &router.GetWriteOptions(ctx).Caller.(*remoteCaller).timing
	timing.Digest.HasUnknownClient, timing.Digest.Response.Number, timing.ConnectionID = true, number, uint64(number)
	return ctx
}

func TestCrashOfAGatewayLeavesOnlyItsLastResponsesToUnknownClientsInDoubt(t *testing.T) {
	runHistoryTrial(t, clustermap.Settings{}, func(r *trial, gateway *client.Client) {
		early, last := r.newTile("slide/0", 100), r.newTile("slide/1", 100)
		r.Require(getError(gateway.Put(r.newUnknownAttempt(1), simcluster.Bucket, early)))
		r.Sleep(3 * time.Second)
		r.Require(getError(gateway.Put(r.newUnknownAttempt(2), simcluster.Bucket, last)))
		r.Require(r.observer.deleteTiles(background, early.Key, last.Key))
		r.Sleep(3 * time.Second)
		const restartedNumber = 1 << 30
		r.Require(getError(gateway.Put(r.newUnknownAttempt(restartedNumber), simcluster.Bucket, early)))
		r.requireErrorIs("a possible retry", getError(gateway.Put(r.newUnknownAttempt(restartedNumber+1), simcluster.Bucket, last)), client.ErrUnknownOutcome)
	})
}

// bucketChange is a call, a later one that it must not undo, and a function that reports whether it has done so.
type bucketChange struct {
	apply, replace func(context.Context) error
	isInEffect     func() bool
}

func (r *trial) listBucketChanges(gateway *client.Client) map[string]bucketChange {
	const name = "changed"
	createBucket := func(ctx context.Context) error { return gateway.CreateBucket(ctx, name) }
	deleteBucket := func(ctx context.Context) error { return gateway.DeleteBucket(ctx, name) }
	setRules := func(rules ...client.LifecycleRule) func(context.Context) error {
		return func(ctx context.Context) error { return gateway.SetBucketLifecycle(ctx, simcluster.Bucket, rules) }
	}
	exists := func() bool { return getError(gateway.GetBucket(background, name)) == nil }
	return map[string]bucketChange{
		"creation": {createBucket, deleteBucket, exists},
		"deletion": {
			func(ctx context.Context) error {
				_ = createBucket(background) // Only the first attempt needs it.
				return deleteBucket(ctx)
			},
			createBucket, func() bool { return !exists() },
		},
		"lifecycle": {setRules(client.LifecycleRule{Prefix: "old/", Age: 24 * time.Hour}), setRules(), func() bool {
			bucket, err := gateway.GetBucket(background, simcluster.Bucket)
			r.Require(err)
			return len(bucket.Lifecycle) > 0
		}},
	}
}

func TestUnmarkedRetryOfABucketChangeUndoesNothing(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"creation", "deletion", "lifecycle"} {
		for _, hasFailover := range []bool{false, true} {
			runHistoryTrial(t, clustermap.Settings{}, func(r *trial, gateway *client.Client) {
				change := r.listBucketChanges(gateway)[name]
				r.Require(errors.Join(change.apply(r.newUnmarkedAttempt()), change.replace(background)))
				if hasFailover {
					r.findControlLeader().Kill()
					r.Sleep(3 * time.Second)
				}
				for range 2 {
					r.requireErrorIs("a possible retry of the "+name, change.apply(r.newUnmarkedAttempt()), client.ErrUnknownOutcome)
				}
				if change.isInEffect() {
					r.Fatalf("a retry of the %s has undone a later change", name)
				}
				if r.Require(change.apply(r.newUnmarkedAttempt())); !change.isInEffect() {
					r.Fatalf("the last attempt of a second %s had no effect", name)
				}
			})
		}
	}
}

func TestRetryOfABucketChangeIsRefusedAfterItsIDHasLeftTheStoredList(t *testing.T) {
	runHistoryTrial(t, clustermap.Settings{}, func(r *trial, gateway *client.Client) {
		change := r.listBucketChanges(gateway)["lifecycle"]
		r.Require(change.apply(r.newSDKAttempt("call", 1)))
		for range protocol.RememberedChangeCount {
			r.Require(change.replace(background))
		}
		r.requireErrorIs("the retry", change.apply(r.newSDKAttempt("call", 2)), client.ErrUnknownOutcome)
	})
}

// The later write of each key waits for a new leader, and the repetition arrives at another time for each.
func TestRepetitionSupersedesNoLaterWrite(t *testing.T) {
	t.Parallel()
	for name, identify := range map[string]func(*router.CallerTiming){
		"digest":         func(*router.CallerTiming) {},
		"numbered retry": func(timing *router.CallerTiming) { timing.Digest.MaxAttemptCount, timing.IsRetry = 0, true },
	} {
		runHistoryTrial(t, clustermap.Settings{}, func(r *trial, gateway *client.Client) {
			const keyCount, repetitionInterval = 200, 4 * time.Millisecond
			other := r.Dial(r.Main, "gateway:2")
			putOld := func(index int) error {
				ctx := r.newUnmarkedAttempt()
				identify(&router.GetWriteOptions(ctx).Caller.(*remoteCaller).timing)
				return getError(gateway.Put(ctx, simcluster.Bucket, client.Tile{Key: fmt.Sprint("slide/", index), Data: []byte("old")}))
			}
			for index := range keyCount {
				r.Require(putOld(index))
			}
			r.Require(getError(other.Head(background, simcluster.Bucket, "slide/0")))
			r.Network.SetExtraLatency("gateway:2", 20*time.Millisecond)
			r.findShard()[0].Kill()
			isAcknowledged := make([]bool, keyCount)
			sched.RunParallel(r.Main, 2*keyCount, func(task int) {
				if index := task / 2; task%2 == 0 {
					later := client.Tile{Key: fmt.Sprint("slide/", index), Data: []byte("later")}
					isAcknowledged[index] = getError(other.Put(router.WithCaller(background, r.newSignedCaller(time.Millisecond)), simcluster.Bucket, later)) == nil
				} else {
					sched.Sleep(r.Main, time.Duration(index)*repetitionInterval)
					_ = putOld(index) // It is refused if the later write precedes it.
				}
			})
			for index := range keyCount {
				info, err := gateway.Head(background, simcluster.Bucket, fmt.Sprint("slide/", index))
				if r.Require(err); isAcknowledged[index] && info.Size != len("later") {
					r.T.Errorf("%s: the acknowledged put of key %d is lost", name, index)
				}
			}
		})
	}
}

// checkRetriesUndoNoDelete sends attemptCount attempts of one put, and deletes its tile after the first.
func checkRetriesUndoNoDelete(t *testing.T, attemptCount int, newAttempt func(*trial) context.Context) {
	runHistoryTrial(t, clustermap.Settings{}, func(r *trial, gateway *client.Client) {
		source := r.newTile("slide/0", 100)
		r.Require(errors.Join(getError(gateway.Put(newAttempt(r), simcluster.Bucket, source)), r.observer.deleteTiles(background, source.Key)))
		for range attemptCount - 1 {
			if getError(gateway.Put(newAttempt(r), simcluster.Bucket, source)) == nil {
				r.Fatalf("a retry has undone the delete")
			}
		}
	})
}

// The next two have the same input as calls that must succeed; see journal/bugs/write-ordering/retry-without-an-id.md.
func TestKnownBugExtraAttemptAfterAGatewayFailureUndoesADelete(t *testing.T) {
	knownbug.ExpectFailure(t, "a retry has undone the delete", func(t *testing.T) { checkRetriesUndoNoDelete(t, 4, (*trial).newUnmarkedAttempt) })
}

func TestKnownBugRetryOfAnUnrecognizedClientUndoesADelete(t *testing.T) {
	knownbug.ExpectFailure(t, "a retry has undone the delete", func(t *testing.T) {
		checkRetriesUndoNoDelete(t, 2, func(r *trial) context.Context {
			return router.WithCaller(background, r.newSignedCaller(time.Millisecond))
		})
	})
}

// The later write starts at another time for each key, so that it sometimes shares a log entry with a repetition.
func TestRetryFindsALaterWriteOfTheSameLogEntry(t *testing.T) {
	t.Parallel()
	runHistoryTrial(t, clustermap.Settings{}, func(r *trial, gateway *client.Client) {
		const laterSize, startInterval = 77, 170 * time.Microsecond
		other := r.Dial(r.Main, "gateway:2")
		for index := range 90 {
			source := r.newTile(fmt.Sprint("slide/", index), 100)
			sendAttempt := func() error {
				ctx := r.newUnmarkedAttempt()
				router.GetWriteOptions(ctx).Caller.(*remoteCaller).timing.Digest.MaxAttemptCount = 30
				return gateway.Upload(ctx, simcluster.Bucket, []client.Tile{source})[0].Err
			}
			r.Require(sendAttempt())
			sched.RunParallel(r.Main, 2, func(task int) {
				if task == 0 {
					for range 4 {
						_ = sendAttempt() // It is refused once the later write precedes it.
					}
					return
				}
				sched.Sleep(r.Main, time.Duration(index)*startInterval)
				ctx := router.WithCaller(background, r.newSignedCaller(time.Millisecond))
				r.Require(other.Upload(ctx, simcluster.Bucket, []client.Tile{r.newTile(source.Key, laterSize)})[0].Err)
			})
			info, err := gateway.Head(background, simcluster.Bucket, source.Key)
			if r.Require(err); info.Size != laterSize {
				r.Fatalf("a retry has replaced the later put of %s", source.Key)
			}
		}
	})
}
