package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/simcluster"
)

// Two puts of one key wait for a paused leader, which reads them in any order. No overwrite follows that could supersede one.
func TestPutsInTheBacklogOfALeaderSucceed(t *testing.T) {
	const pauseDuration = 100 * time.Millisecond
	for name, test := range map[string]struct {
		isHot bool
		// The pause begins before this attempt of the first put, and secondDelay before the second put.
		attemptIndex int
		secondDelay  time.Duration
	}{
		"new key":          {false, 0, 10 * time.Millisecond},
		"short wait":       {true, 0, 80 * time.Millisecond},
		"a second attempt": {true, 1, 10 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
				first, second := r.dialWriter("writer:1"), r.Dial(r.Main, "writer:2")
				for round := range 20 {
					key, leader := fmt.Sprint("slide/", round), r.findShard()[0]
					r.Require(r.putThroughGateway(first, r.newTile("slide/other", 100)))
					r.Require(r.putThroughGateway(second, r.newTile("slide/other", 100)))
					if test.isHot {
						r.Require(r.putThroughGateway(second, r.newTile(key, 100)))
					}
					var paused sched.Event
					stalled := &stalledCaller{newRemoteCaller(r.Main, time.Millisecond), test.attemptIndex, func() {
						if !paused.IsSet() {
							leader.Process.Pause()
							r.World.After(pauseDuration, leader.Process.Resume)
							paused.Set()
						}
					}}
					r.runParallel(func() {
						r.Require(getError(first.Put(router.WithCaller(background, stalled), scratchBucket, r.newTile(key, 100))))
					}, func() {
						if !paused.Wait(background, r.Main, time.Second) {
							r.Fatalf("the first put has had no attempt at index %d", test.attemptIndex)
						}
						r.Sleep(test.secondDelay)
						r.Require(r.putThroughGateway(second, r.newTile(key, 100)))
					})
				}
				r.Require(r.emptyScratchBucket())
			})
		})
	}
}
