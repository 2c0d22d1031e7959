package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/base/rounds"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

func TestAlignedReadsShareConfirmations(t *testing.T) {
	t.Parallel()
	const readCount, readInterval = 500, time.Millisecond
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		r.Require(r.observer.putTiles(background, r.newSlide("slide", 10)...))
		host, reader := r.findShard()[0].Node.Host, r.newCaller("reader:1")
		r.Require(getError(reader.getTiles(background, r.keys[0])))
		reader.mayReadsWait = true
		firstID, finishedCount := host.GetLastConfirmationID(), 0
		for range readCount {
			reader.process.Go(func() {
				startedAt := r.World.Now()
				r.Require(getError(reader.getTiles(background, choose(r.random, r.keys...))))
				if finishedCount++; r.World.Now()-startedAt > 2*rounds.Period {
					r.Fatalf("a read took %v, expected at most %v", r.World.Now()-startedAt, 2*rounds.Period)
				}
			})
			r.Sleep(readInterval)
		}
		r.Sleep(2 * rounds.Period)
		const maxConfirmationCount = uint64(readCount * readInterval / rounds.Period * 5 / 4)
		if count := host.GetLastConfirmationID() - firstID; finishedCount < readCount || count > maxConfirmationCount {
			r.Fatalf("%d reads took %d confirmations, expected %d with at most %d", finishedCount, count, readCount, maxConfirmationCount)
		}
		r.checkHistory()
	})
}

func TestDeposedLeaderServesNoAlignedRead(t *testing.T) {
	options := simcluster.Options{Configure: func(config *node.Config) { config.PayloadCacheSize = 1 << 20 }}
	runScenario(t, options, func(r *trial) {
		const key = "slide/0"
		reader := r.newCaller("reader:1")
		reader.mayReadsWait = true
		r.Require(reader.putTiles(background, r.newTile(key, 100)))
		deposed := r.findPlacement(tile.NewRoutingKey(simcluster.Bucket, key))[0]
		deposed.Process.Pause()
		r.isolateMachines(deposed)
		r.Require(r.observer.putTiles(background, r.newTile(key, 100)))
		r.World.After(10*time.Millisecond, deposed.Process.Resume)
		r.Require(getError(reader.getTiles(background, key)))
		r.Network.Heal()
		r.checkHistory()
	})
}
