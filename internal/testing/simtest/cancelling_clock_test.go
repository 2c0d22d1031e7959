package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

func TestKnownBugClockStopAndGainHideDelete(t *testing.T) {
	knownbug.ExpectFailure(t, "the abandoned put of the deleted key", checkDeleteBetweenClockStopAndGain)
}

// The leader's clock loses stopDuration before a delete and gains it back afterwards, between two of its rounds.
func checkDeleteBetweenClockStopAndGain(t *testing.T) {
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
