package simtest

import (
	"errors"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/simcluster"
)

// The put waits for a paused leader, while the last overwrite of its key commits at the next one.
func TestPutThatPrecedesATermIsSupersededInIt(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		const key = "slide/0"
		gateway := r.newCaller("gateway:1")
		r.Require(gateway.putTiles(background, r.newTile(key, 100)))
		r.Sleep(3 * time.Second)
		r.Require(r.observer.putTiles(background, r.newTile(key, 100)))
		leader := r.findShard()[0]
		leader.Process.Pause()
		r.runParallel(func() {
			r.Sleep(150 * time.Millisecond)
			r.Require(gateway.putTiles(router.WithCaller(background, newRemoteCaller(r.Main, time.Millisecond)), r.newTile(key, 100)))
		}, func() {
			r.Require(errors.Join(r.observer.headTile(background, key), r.observer.putTiles(background, r.newTile(key, 100))))
		})
		leader.Process.Resume()
	})
}

// The answers that the gateway has collected during a failover say nothing about a put that starts after it.
func TestPutAfterAFailoverIsNotSupersededByAnEarlierOne(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		const key, lastSize = "slide/0", 300
		gateway, leader := r.newCaller("gateway:1"), r.findShard()[0]
		put := func(size int) error {
			return gateway.putTiles(router.WithCaller(background, newRemoteCaller(r.Main, time.Millisecond)), r.newTile(key, size))
		}
		leader.Kill()
		r.Require(errors.Join(put(100), r.observer.deleteTiles(background, key), put(lastSize), r.observer.headTile(background, key)))
		leader.Start()
	})
}

// All puts wait for the election, and reach the new leader in any order.
func TestPutsThatWaitForAnElectionAllSucceed(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		const putCount, interval = 6, 2 * minWaitingTime
		gateway, voters := r.newCaller("gateway:1"), r.findShard()
		r.Require(gateway.putTiles(background, r.newTile("slide/0", 100)))
		for _, machine := range voters[:3] {
			machine.Kill()
		}
		sched.RunParallel(r.Main, putCount+1, func(index int) {
			if r.Sleep(time.Duration(index) * interval); index == putCount {
				startIfStopped(voters...)
				return
			}
			r.Require(gateway.putTiles(router.WithCaller(background, newRemoteCaller(r.Main, time.Millisecond)), r.newTile("slide/0", 100)))
		})
	})
}
