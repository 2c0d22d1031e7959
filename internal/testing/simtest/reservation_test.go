package simtest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/simcluster"
)

// A rival rewrites a key with the same content, without a pause. A put on the condition of that content
// is then neither superseded nor failed, and succeeds only by a reservation.
func TestGatewayPutWinsAContendedKey(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name              string
		rivalTileCount    int
		overloadTime      time.Duration
		caller            remoteCaller
		maxRoundTripCount int
	}{
		{"the rival is in a direct seal when the key is reserved", 64, 0, remoteCaller{roundTripTime: slowProbeTime}, 3},
		{"both wait for an overloaded index", 1, 900 * time.Millisecond, remoteCaller{roundTripTime: slowProbeTime}, 3},
		{"a probe outlasts the first reservation", 1, 0, remoteCaller{roundTripTime: 250 * time.Millisecond}, 4},
		{"the parent of a split has used four probes", 1, 0, remoteCaller{roundTripTime: slowProbeTime, roundTripCount: 4}, probeCount},
	} {
		// Without a deadline, only a reservation wins. With one, the put can also precede a write of the rival.
		for _, waitingTime := range []time.Duration{time.Hour, minWaitingTime} {
			t.Run(fmt.Sprintf("%s, deadline after %v", test.name, waitingTime), func(t *testing.T) {
				runScenario(t, simcluster.Options{}, func(r *trial) {
					gateway, rival := r.dialWriter("writer:1"), r.Dial(r.Main, "writer:2")
					tiles := make([]client.Tile, test.rivalTileCount)
					for index := range tiles {
						tiles[index] = r.newTile(fmt.Sprint("hot/k", index), 8<<10)
					}
					source := tiles[0]
					info, err := rival.Put(background, scratchBucket, source)
					r.Require(err)
					source.Condition.IfMD5 = &info.MD5
					isStopped := false
					r.runParallel(func() {
						for ; !isStopped; r.Sleep(time.Millisecond) {
							r.Require(rival.Upload(background, scratchBucket, tiles)[0].Err)
						}
					}, func() {
						for range 3 {
							remote := new(test.caller)
							remote.scheduler, remote.timing = r.Main, router.CallerTiming{StartedAt: r.Main.Now(), Deadline: r.Main.Now() + waitingTime}
							r.runParallel(func() { r.overloadIndexes(test.overloadTime) }, func() {
								_, err = gateway.Put(router.WithCaller(background, remote), scratchBucket, source)
							})
							if err != nil || remote.roundTripCount > test.maxRoundTripCount {
								r.Fatalf("Put has error %v after %d round trips, expected success after at most %d", err, remote.roundTripCount, test.maxRoundTripCount)
							}
						}
						isStopped = true
					})
					r.Require(r.emptyScratchBucket())
				})
			})
		}
	}
}

// overloadIndexes does what the flushes of a purge can do. Replication refuses each accepted write, which
// the leader accepts again every few milliseconds, and which makes the fences of its key stale each time.
func (r *trial) overloadIndexes(duration time.Duration) {
	for _, machine := range r.Machines {
		machine.Store.SetOverloaded(duration > 0)
	}
	r.Sleep(duration)
	for _, machine := range r.Machines {
		machine.Store.SetOverloaded(false)
	}
}

func TestGatewayPutsSurviveAnOverloadedIndex(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		r.runGatewayPuts(func() {
			for range 5 {
				r.Sleep(900 * time.Millisecond)
				r.overloadIndexes(900 * time.Millisecond)
			}
		})
	})
}

func TestPrefixDeleteWinsContendedKeys(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"ho", "hot/", "hot/k"} {
		t.Run(prefix, func(t *testing.T) {
			runScenario(t, simcluster.Options{}, func(r *trial) {
				deleter, rival := r.dialWriter("writer:1"), r.Dial(r.Main, "writer:2")
				isStopped := false
				tasks := []func(){func() {
					for range 5 {
						_, err := deleter.Put(background, scratchBucket, r.newTile("hot/kept", 100))
						r.Require(err)
						r.Require(r.requirePrompt("DeletePrefix", func() error {
							_, err := deleter.DeletePrefix(background, scratchBucket, prefix, time.Time{})
							return err
						}))
						if _, err := deleter.Head(background, scratchBucket, "hot/kept"); !errors.Is(err, client.ErrNotFound) {
							r.Fatalf("Head after the delete of %q has error %v, expected ErrNotFound", prefix, err)
						}
					}
					isStopped = true
				}}
				for index := range 100 {
					tasks = append(tasks, func() {
						for source := r.newTile(fmt.Sprint("hot/k", index), 100); !isStopped; r.Sleep(time.Duration(r.Main.Random()%3000) * time.Microsecond) {
							r.Require(r.requirePrompt("Put", func() error {
								_, err := rival.Put(background, scratchBucket, source)
								return err
							}))
						}
					})
				}
				r.runParallel(tasks...)
				r.Require(r.emptyScratchBucket())
			})
		})
	}
}
