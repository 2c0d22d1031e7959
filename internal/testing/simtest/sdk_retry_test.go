package simtest

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
)

// newSDKAttempt returns the context of an attempt of an SDK's call, which has just been signed.
func (r *trial) newSDKAttempt(call string, attempt int) context.Context {
	remote := r.newSignedCaller(time.Millisecond)
	remote.timing.SignedAt, remote.timing.SignatureHash = r.Main.WallTime().Unix(), r.random.Uint32()
	remote.timing.InvocationID, remote.timing.IsRetry = protocol.NewInvocationID([]byte(call)), attempt > 1
	return router.WithCaller(background, remote)
}

// historyEvents are what a shard's write history must survive.
var historyEvents = map[string]func(r *trial){
	"nothing":  func(*trial) {},
	"failover": func(r *trial) { r.findShard()[0].Kill() },
	"restart of all replicas": func(r *trial) {
		// A purge flushes the index, so that the restart does not apply the log again.
		r.Require(r.observer.putTiles(background, r.newTile("purged/0", 100)))
		r.Require(getError(r.observer.purgePrefix(background, "purged/")))
		r.killAll()
		startIfStopped(r.Machines...)
		r.WaitUntilHealthy()
	},
	"snapshot": func(r *trial) { r.replaceLeader(r.findShard()[0]) },
	"splits":   func(r *trial) { r.putUntilShardCount(4) },
}

// replaceLeader empties leader, and waits until it leads again from a snapshot.
func (r *trial) replaceLeader(leader *simcluster.Machine) {
	leader.Destroy()
	leader.Start()
	r.WaitUntilHealthy()
	r.waitUntil(func() error {
		if voters := r.findShard(); len(voters) == 0 || voters[0] != leader {
			return errors.New("the emptied machine does not lead")
		}
		return nil
	})
}

func (r *trial) putUntilShardCount(count int) {
	for index := 0; len(r.Machines[0].Node.Agent.GetMap().Shards) < count; index++ {
		if index == 10_000 {
			r.Fatalf("the cluster has under %d shards after %d puts", count, index)
		}
		r.Require(r.observer.putTiles(background, r.newTile(fmt.Sprintf("present-%d/0", index), 100)))
		r.Sleep(10 * time.Millisecond)
	}
}

func runHistoryTrial(t *testing.T, settings clustermap.Settings, scenario func(r *trial, gateway *client.Client)) {
	options := simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: settings}
	options.Configure = func(config *node.Config) { config.SplitTileCount = 100 }
	runTrial(t, options, func(r *trial) { scenario(r, r.Dial(r.Main, "gateway:1")) })
}

// checkSDKRetries overtakes the first attempts of puts and deletes, and retries them after event.
func (r *trial) checkSDKRetries(gateway *client.Client, event func(*trial)) {
	var tiles []client.Tile
	for index := range 8 {
		source := r.newTile(fmt.Sprintf("slide-%d/deleted", index), 100)
		source.Condition.IfAbsent = index%2 == 0
		tiles = append(tiles, source)
	}
	sendAttempt := func(source client.Tile, attempt int) time.Time {
		info, err := gateway.Put(r.newSDKAttempt("put "+source.Key, attempt), simcluster.Bucket, source)
		r.Require(err)
		r.Require(gateway.Delete(r.newSDKAttempt("delete "+source.Key, attempt), simcluster.Bucket, source.Key+"-kept"))
		return info.ModifiedAt
	}
	var firstTimes []time.Time
	for _, source := range tiles {
		firstTimes = append(firstTimes, sendAttempt(source, 1))
		r.Require(r.observer.deleteTiles(background, source.Key))
		r.Require(r.observer.putTiles(background, r.newTile(source.Key+"-kept", 100)))
	}
	event(r)
	for index, source := range tiles {
		if modifiedAt := sendAttempt(source, 2); !modifiedAt.Equal(firstTimes[index]) {
			r.Fatalf("the retry of %q returned the time %v, expected %v", source.Key, modifiedAt, firstTimes[index])
		}
		r.requireErrorIs("Head after the retry of a put", r.observer.headTile(background, source.Key), client.ErrNotFound)
		r.Require(r.observer.headTile(background, source.Key+"-kept"))
		r.Require(getError(gateway.Put(r.newSDKAttempt("refused "+source.Key, 2), simcluster.Bucket, source)))
		r.Require(r.observer.headTile(background, source.Key))
	}
}

func TestSDKRetryGetsItsFirstResult(t *testing.T) {
	t.Parallel()
	for name, event := range historyEvents {
		t.Run(name, func(t *testing.T) {
			runHistoryTrial(t, clustermap.Settings{}, func(r *trial, gateway *client.Client) { r.checkSDKRetries(gateway, event) })
		})
	}
}

func TestSDKRetryGetsItsFirstResultFromLevel2(t *testing.T) {
	t.Parallel()
	for name, event := range historyEvents {
		t.Run(name, func(t *testing.T) {
			runHistoryTrial(t, clustermap.Settings{Level: clustermap.Level2}, func(r *trial, gateway *client.Client) {
				r.checkSDKRetries(gateway, func(r *trial) {
					// Level 2 has the history only in memory.
					if name != "nothing" && name != "failover" {
						r.Require(r.finalizeUpgrade())
						r.Require(r.observer.putTiles(background, r.newTile("other/0", 100)))
					}
					event(r)
				})
			})
		})
	}
}

// The stored history refuses only the write whose key has changed. At level 2, other replicas stand in for it.
func TestLateWriteDependsOnlyOnItsOwnKeyAfterAnyEvent(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		settings clustermap.Settings
		events   map[string]func(*trial)
	}{
		{clustermap.Settings{Level: clustermap.Level3}, historyEvents},
		{clustermap.Settings{Level: clustermap.Level2}, map[string]func(*trial){
			"failover": historyEvents["failover"], "snapshot": historyEvents["snapshot"],
			"split": func(r *trial) { r.putUntilShardCount(2) },
		}},
	} {
		for name, event := range test.events {
			t.Run(fmt.Sprintf("%s at level %d", name, test.settings.Level), func(t *testing.T) {
				runHistoryTrial(t, test.settings, func(r *trial, gateway *client.Client) {
					const slideCount = 8
					r.Require(r.observer.putTiles(background, r.newTile("other/0", 100)))
					release := r.abandonBehindProxy(false)
					r.Sleep(2 * minCallerTimeout)
					for index := range slideCount {
						r.Require(r.observer.deleteTiles(background, fmt.Sprintf("slide-%d/deleted", index)))
					}
					r.Require(r.observer.deletePrefix(background, "expired/"))
					event(r)
					newCaller := func() *remoteCaller {
						remote := release()
						remote.timing.SignatureAge = 0
						return remote
					}
					r.requireRefusedPut(gateway, newCaller(), "expired/0")
					for index := range slideCount {
						r.requireRefusedPut(gateway, newCaller(), fmt.Sprintf("slide-%d/deleted", index))
						source := r.newTile(fmt.Sprintf("slide-%d/new", index), 100)
						r.Require(getError(gateway.Put(router.WithCaller(background, newCaller()), simcluster.Bucket, source)))
					}
				})
			})
		}
	}
}

// The first attempt has reached only some keys, as when its gateway fails between two shards.
func TestSDKRetryOfABatchAppliesOnlyTheRest(t *testing.T) {
	runHistoryTrial(t, clustermap.Settings{}, func(r *trial, gateway *client.Client) {
		tiles := r.newSlide("slide", 4)
		tiles = append(tiles, r.newTile(tiles[1].Key, 100))
		r.Require(gateway.Upload(r.newSDKAttempt("upload", 1), simcluster.Bucket, tiles[:2])[0].Err)
		r.Require(r.observer.deleteTiles(background, tiles[0].Key))
		for _, result := range gateway.Upload(r.newSDKAttempt("upload", 2), simcluster.Bucket, tiles) {
			r.Require(result.Err)
		}
		r.requireErrorIs("Head of the deleted key", r.observer.headTile(background, tiles[0].Key), client.ErrNotFound)
		for _, expected := range tiles[2:] {
			if stored, err := gateway.Head(background, simcluster.Bucket, expected.Key); err != nil || stored.MD5 != *expected.MD5 {
				r.Fatalf("key %q has MD5 %x and error %v, expected %x", expected.Key, stored.MD5, err, *expected.MD5)
			}
		}
	})
}

func TestSDKRetryWithAForgottenResultUndoesNothing(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		gateway, source := r.Dial(r.Main, "gateway:1"), r.newTile("slide/0", 100)
		r.Require(getError(gateway.Put(r.newSDKAttempt("applied", 1), simcluster.Bucket, source)))
		r.Require(r.observer.deleteTiles(background, source.Key))
		others := make([]client.Tile, 256)
		for index := range others {
			others[index].Key = fmt.Sprint("slide/other-", index)
		}
		for range 7 {
			r.Require(gateway.PutBatch(background, simcluster.Bucket, others)[0].Err)
			r.Sleep(5 * time.Minute)
		}
		_, err := gateway.Put(r.newSDKAttempt("applied", 2), simcluster.Bucket, source)
		r.requireErrorIs("the retry", err, client.ErrUnknownOutcome)
		r.requireErrorIs("Head after the retry", r.observer.headTile(background, source.Key), client.ErrNotFound)
		r.Require(getError(gateway.Put(r.newSDKAttempt("refused", 2), simcluster.Bucket, source)))
		// A new call of the CRT client has another ID with the same fingerprint.
		colliding := r.newSDKAttempt("applied", 2)
		timing := &router.GetWriteOptions(colliding).Caller.(*remoteCaller).timing
		timing.InvocationID[4]++
		timing.IsUnnumbered = true
		r.Require(getError(gateway.Put(colliding, simcluster.Bucket, r.newTile("slide/new", 100))))
	})
}

func TestSDKRetryOfABucketChangeGetsItsFirstResult(t *testing.T) {
	runHistoryTrial(t, clustermap.Settings{}, func(r *trial, gateway *client.Client) {
		calls := []func(context.Context) error{
			func(ctx context.Context) error { return gateway.CreateBucket(ctx, scratchBucket) },
			func(ctx context.Context) error { return gateway.SetBucketCORS(ctx, scratchBucket, "first") },
			func(ctx context.Context) error { return gateway.DeleteBucket(ctx, scratchBucket) },
		}
		for index, call := range calls {
			r.Require(call(r.newSDKAttempt(fmt.Sprint(index), 1)))
		}
		r.Require(calls[0](r.newSDKAttempt("0", 2)))
		r.requireErrorIs("GetBucket", getError(gateway.GetBucket(background, scratchBucket)), client.ErrNoSuchBucket)
		r.Require(errors.Join(gateway.CreateBucket(background, scratchBucket), gateway.SetBucketCORS(background, scratchBucket, "second")))
		r.findControlLeader().Kill()
		for index, call := range calls {
			r.Require(call(r.newSDKAttempt(fmt.Sprint(index), 3)))
		}
		if bucket, err := gateway.GetBucket(background, scratchBucket); err != nil || bucket.CORS != "second" {
			r.Fatalf("the bucket has the CORS document %q and error %v, expected the second document", bucket.CORS, err)
		}
	})
}

// The retry of a completion finds its upload closed, so only the write history can show that it has succeeded.
func TestSDKCompletionOfAContendedKeyIsInTheHistory(t *testing.T) {
	runHistoryTrial(t, clustermap.Settings{}, func(r *trial, gateway *client.Client) {
		const key = "slide/0"
		isStopped, successCount := false, 0
		overwrite := func() {
			for ; !isStopped; r.Sleep(time.Millisecond) {
				r.Require(r.observer.putTiles(background, r.newTile(key, 100)))
			}
		}
		r.runParallel(overwrite, overwrite, func() {
			for index := range 20 {
				uploadID, err := gateway.CreateUpload(background, simcluster.Bucket, key, client.Attributes{})
				r.Require(err)
				part, err := gateway.UploadPart(background, simcluster.Bucket, uploadID, 1, newObject(key, r.newObjectContent(100)))
				r.Require(err)
				first, retry := r.newSDKAttempt(fmt.Sprint(index), 1), r.newSDKAttempt(fmt.Sprint(index), 2)
				_, err = gateway.CompleteUpload(first, simcluster.Bucket, key, uploadID, []client.Part{part}, client.Attributes{}, client.Condition{})
				if errors.Is(err, client.ErrRefused) {
					continue
				}
				r.Require(err)
				successCount++
				if completedAt, err := gateway.FindEarlierAttempt(retry, simcluster.Bucket, key, [16]byte{}); completedAt.IsZero() {
					r.Fatalf("completion %d has succeeded, but FindEarlierAttempt returned no time and %v", index, err)
				}
			}
			isStopped = true
		})
		if successCount < 10 {
			r.Fatalf("%d of 20 completions succeeded, expected at least 10", successCount)
		}
	})
}

func TestShortSlideIndexDelayKeepsTheFirstResultOfACall(t *testing.T) {
	runWithIndexedSlide(t, func(s *indexedSlide) {
		gateway, source := s.Dial(s.Main, "gateway:1"), s.newTile("other/0", 100)
		s.Require(getError(gateway.Put(s.newSDKAttempt("call", 1), simcluster.Bucket, source)))
		s.Sleep(2 * time.Minute)
		s.Require(getError(gateway.Put(s.newSDKAttempt("call", 2), simcluster.Bucket, source)))
	})
}
