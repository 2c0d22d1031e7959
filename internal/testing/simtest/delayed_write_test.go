package simtest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
)

// abandonBehindProxy returns the caller of a request that is in the gateway's kernel, or else in a
// proxy, from now until release is called.
func (r *trial) abandonBehindProxy(isInProxy bool) (release func() *remoteCaller) {
	sentAt := r.Main.Now()
	return func() *remoteCaller {
		remote := newRemoteCaller(r.Main, time.Millisecond)
		remote.hasLeft, remote.isBehindProxy, remote.timing.SignatureAge = true, true, r.Main.Now()-sentAt
		if !isInProxy {
			remote.timing.Deadline = sentAt + minCallerTimeout
		}
		return remote
	}
}

func TestDelayedWriteDoesNotUndoLaterWrite(t *testing.T) {
	// The second directory has no tile and no catalog record before the delayed put.
	keys := []string{"slide/0", "slide/1/new", "empty/new"}
	laterWrites := map[string]func(r *trial, key string) error{
		"put":           func(r *trial, key string) error { return r.observer.putTiles(background, r.newTile(key, 100)) },
		"delete":        func(r *trial, key string) error { return r.observer.deleteTiles(background, key) },
		"prefix delete": func(r *trial, key string) error { return r.observer.deletePrefix(background, key[:len(key)-1]) },
		"delete of all": func(r *trial, _ string) error { return r.observer.deletePrefix(background, "") },
	}
	for name, writeLater := range laterWrites {
		for _, isInProxy := range []bool{false, true} {
			for _, hasFailover := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, in proxy %t, failover %t", name, isInProxy, hasFailover), func(t *testing.T) {
					runScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
						gateway := r.Dial(r.Main, "writer:1")
						r.Require(r.observer.putTiles(background, r.newTile(keys[0], 100)))
						r.Sleep(time.Second)
						release := r.abandonBehindProxy(isInProxy)
						r.Sleep(minCallerTimeout + 10*time.Millisecond)
						for _, key := range keys {
							r.Require(writeLater(r, key))
						}
						if hasFailover {
							r.findShard()[0].Kill()
						}
						if isInProxy {
							r.Sleep(protocol.MaxFreshSignatureAge)
						}
						// The checker finds any effect of these calls, because they are not recorded.
						for _, key := range keys {
							_, _ = gateway.Put(router.WithCaller(background, release()), simcluster.Bucket, r.newTile(key, 100))
							_ = r.observer.headTile(background, key)
						}
						gateway.DeleteBatch(router.WithCaller(background, release()), simcluster.Bucket, keys)
						_, _ = r.observer.getTiles(background, keys...)
						startIfStopped(r.Machines...)
					})
				})
			}
		}
	}
}

func TestDelayedWriteOfUnchangedKeySucceedsAfterFailover(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		gateway, leader := r.dialWriter("writer:1"), r.findShard()[0]
		// The followers learn that this put is committed only from the next leader.
		r.Require(r.putThroughGateway(gateway, r.newTile("slide/0", 100)))
		leader.Kill()
		r.Require(r.putThroughGateway(gateway, r.newTile("slide/0", 100)))
		leader.Start()
		r.Require(r.emptyScratchBucket())
	})
}

func TestSlowClockCostsOneRetry(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{-10 * time.Minute, 700 * time.Millisecond, 5 * time.Second, 40 * time.Second, 10 * time.Minute} {
		t.Run(skew.String(), func(t *testing.T) {
			runScenario(t, simcluster.Options{}, func(r *trial) {
				gateway := r.dialWriter("writer:1")
				put := func(key string) error {
					remote := newRemoteCaller(r.Main, time.Millisecond)
					remote.timing.SignatureAge = skew + r.Main.Now()%time.Second
					_, err := gateway.Put(router.WithCaller(background, remote), scratchBucket, r.newTile(key, 100))
					return err
				}
				for range 40 {
					r.Require(put("slide/own"))
					r.Sleep(r.drawDuration(300 * time.Millisecond))
				}
				_, err := gateway.Put(background, scratchBucket, r.newTile("slide/shared", 100))
				r.Require(err)
				if err := put("slide/shared"); errors.Is(err, client.ErrOverloaded) {
					r.Require(put("slide/shared"))
				} else {
					r.Require(err)
				}
				r.Require(r.emptyScratchBucket())
			})
		})
	}
}

// A key that does not exist has no record for a split to copy, so the child must learn of its delete otherwise.
func TestDelayedPutDoesNotUndoDeleteDuringSplit(t *testing.T) {
	options := simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: func(config *node.Config) { config.SplitTileCount = 60 }}
	runScenario(t, options, func(r *trial) {
		gateway := r.dialWriter("writer:1")
		for index := range 100 {
			r.Require(r.observer.putTiles(background, r.newTile(fmt.Sprintf("present-%d/0", index), 100)))
		}
		var keys []string
		var callers []*remoteCaller
		for remainingCount := 200; remainingCount > 0; {
			remote := r.abandonBehindProxy(false)()
			remote.timing = router.CallerTiming{StartedAt: r.Main.Now() - minCallerTimeout, Deadline: r.Main.Now()}
			key := fmt.Sprintf("absent-%d/0", len(keys))
			keys, callers = append(keys, key), append(callers, remote)
			r.Sleep(time.Millisecond)
			r.Require(r.observer.deleteTiles(background, key))
			if len(r.Machines[0].Node.Agent.GetMap().Shards) > 1 {
				remainingCount--
			}
		}
		// The checker finds any effect of these calls, because they are not recorded.
		sched.RunLimited(r.Main, len(keys), 64, func(index int) {
			_, _ = gateway.Put(router.WithCaller(background, callers[index]), simcluster.Bucket, r.newTile(keys[index], 100))
			_ = r.observer.headTile(background, keys[index])
		})
	})
}
