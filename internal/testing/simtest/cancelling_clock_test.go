package simtest

import (
	"errors"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/simcluster"
)

// The leader's clock loses stopDuration before a delete and gains it back afterwards, between two of its rounds.
func TestClockStopAndGainDoNotHideDelete(t *testing.T) {
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		const key, stopDuration = "slide/0", 200 * time.Millisecond
		r.Sleep(11 * time.Second)
		r.Require(r.observer.putTiles(background, r.newTile(key, 100)))
		r.Sleep(100 * time.Millisecond)
		leader, abandoned := r.findShard()[0].Process, newRemoteCaller(r.Main, time.Millisecond)
		leader.PauseWithClock()
		r.Sleep(stopDuration)
		leader.Resume()
		r.Require(r.observer.deleteTiles(background, key))
		leader.SetClockRate(2)
		r.Sleep(stopDuration)
		leader.SetClockRate(1)
		r.requireRefusedPut(r.Dial(r.Main, "gateway:1"), abandoned, key)
	})
}

// A put starts 8 ms after the abandoned one's deadline. Its gateway's clock then gains 15 ms within 1 ms.
func TestFastGatewayClockDoesNotHideShortCall(t *testing.T) {
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		const key = "slide/0"
		r.Sleep(11 * time.Second)
		fast, created := r.findShard()[1], r.newTile(key, 100)
		created.Condition.IfAbsent = true
		r.Require(getError(fast.Node.Client.Put(background, simcluster.Bucket, r.newTile("slide/1", 100))))
		abandoned := newRemoteCaller(r.Main, time.Millisecond)
		r.Sleep(minWaitingTime + 8*time.Millisecond)
		later := newRemoteCaller(fast.Process, 0)
		fast.Process.SetClockRate(16)
		r.Sleep(time.Millisecond)
		fast.Process.SetClockRate(1)
		r.Require(getError(fast.Node.Client.Put(router.WithCaller(background, later), simcluster.Bucket, created)))
		gateway := r.Dial(r.Main, "gateway:1")
		_, err := gateway.Put(router.WithCaller(background, abandoned), simcluster.Bucket, r.newTile(key, 100))
		if !errors.Is(err, client.ErrRefused) {
			r.Fatalf("the abandoned put of the overwritten key %q returned %v, expected ErrRefused", key, err)
		}
	})
}
