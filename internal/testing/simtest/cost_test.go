package simtest

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/testing/simcluster"
)

// measureLatencies returns the worst virtual time of a put, a get of a sealed tile and a delete.
func (r *trial) measureLatencies(duration time.Duration) (worst [3]time.Duration) {
	keys := r.chooseKeys("kept/", 1)
	for end := r.World.Now() + duration; r.World.Now() < end; r.Sleep(10 * time.Millisecond) {
		for index, call := range []func() error{
			func() error { return r.observer.putTiles(background, r.newTile("probe/0", 6000)) },
			func() error { _, err := r.observer.getTiles(background, choose(r.random, keys...)); return err },
			func() error { return r.observer.deleteTiles(background, "probe/0") },
		} {
			startedAt := r.World.Now()
			r.Require(call())
			worst[index] = max(worst[index], r.World.Now()-startedAt)
		}
	}
	return worst
}

func TestCompactionDoesNotStallRequests(t *testing.T) {
	runScenario(t, simcluster.Options{IsThrottled: true}, func(r *trial) {
		r.Require(r.observer.uploadTiles(background, r.newSlide("old", 800)...))
		r.Require(r.observer.uploadTiles(background, r.newSlide("kept", 800)...))
		quiet := r.measureLatencies(3 * time.Second)
		r.Require(r.observer.deleteTiles(background, r.chooseKeys("old/", 0.6)...))
		busy := r.measureLatencies(3 * time.Second)
		// A read may wait for two transfers of a chunk. A write waits for no capacity disk.
		if allowances := [3]time.Duration{2 * time.Millisecond, 20 * time.Millisecond, 2 * time.Millisecond}; r.sumWrittenBytes(device.CauseCompaction) == 0 ||
			busy[0] > quiet[0]+allowances[0] || busy[1] > quiet[1]+allowances[1] || busy[2] > quiet[2]+allowances[2] {
			r.Fatalf("the worst put, get and delete take %v during the compaction of %d bytes, and %v before", busy, r.sumWrittenBytes(device.CauseCompaction), quiet)
		}
	})
}

// countingStore counts the index entries that a node visits.
type countingStore struct {
	kv.Store
	visitCount *int
}

type countingIterator struct {
	kv.Iterator
	visitCount *int
}

func (s countingStore) NewIterator(span kv.Span) (kv.Iterator, error) {
	iterator, err := s.Store.NewIterator(span)
	// A leader reads each record of its outbox once, which is no lookup of an entry.
	if len(span.Start) >= codec.RecordKeyPrefixLength && span.Start[codec.RecordKeyPrefixLength-1] == codec.OutboxRecordKind {
		return iterator, err
	}
	return countingIterator{iterator, s.visitCount}, err
}

func (i countingIterator) Next() bool {
	*i.visitCount++
	return i.Iterator.Next()
}

func (i countingIterator) Find(key []byte) ([]byte, bool) {
	*i.visitCount++
	return i.Iterator.Find(key)
}

// putSmallTiles stores count tiles under name.
func (r *trial) putSmallTiles(name string, count int) {
	tiles := make([]client.Tile, count)
	for index := range tiles {
		tiles[index] = r.newTile(fmt.Sprintf("%s/%d", name, index), 400)
	}
	for batch := range slices.Chunk(tiles, 250) {
		r.Require(r.observer.putTiles(background, batch...))
	}
}

func newCountingOptions(visitCount *int) simcluster.Options {
	return simcluster.Options{Configure: func(config *node.Config) {
		config.Store, config.TruncationLogSize = countingStore{config.Store, visitCount}, 16<<10
	}}
}

func TestNewTileCostsOneLookupUntilItIsSealed(t *testing.T) {
	const tileCount = 5000
	visitCount := 0
	configure := func(config *node.Config) { config.Store = countingStore{config.Store, &visitCount} }
	runScenario(t, simcluster.Options{Configure: configure}, func(r *trial) {
		visitCount = 0
		r.putSmallTiles("slide", tileCount)
		r.Sleep(2 * time.Second)
		if current := r.GetStatus(); visitCount > tileCount*5/4 || current.StagedBytes > current.LiveBytes/2 {
			r.Fatalf("5 replicas visited %d index entries for %d new tiles, and %d of %d bytes are staged", visitCount, tileCount, current.StagedBytes, current.LiveBytes)
		}
	})
}

func TestLaterTilesOfASlideCostNoLookup(t *testing.T) {
	const tileCount = 500
	visitCount := 0
	runScenario(t, newCountingOptions(&visitCount), func(r *trial) {
		visitCount = 0
		for index := range tileCount {
			r.Require(r.observer.putTiles(background, r.newTile(fmt.Sprint("slide/", index), 400)))
		}
		if visitCount > tileCount/2 {
			r.Fatalf("5 replicas visited %d index entries for %d single puts", visitCount, tileCount)
		}
	})
}

func TestRestartDoesNotReadTheIndex(t *testing.T) {
	const tileCount = 5000
	visitCount := 0
	runScenario(t, newCountingOptions(&visitCount), func(r *trial) {
		r.putSmallTiles("slide", tileCount)
		r.putSlide("larger", 130)
		r.Sleep(time.Second)
		for _, machine := range r.Machines {
			r.Require(machine.Node.Host.TruncateLog())
		}
		r.startSeal("interrupted")
		r.killAll()
		startedAt := r.World.Now()
		visitCount = 0
		startIfStopped(r.Machines...)
		_, err := r.observer.getTiles(background, "slide/0")
		r.Require(errors.Join(err, r.observer.putTiles(background, r.newTile("slide/0", 100))))
		if elapsed := r.World.Now() - startedAt; visitCount > tileCount/4 || elapsed > time.Second {
			r.Fatalf("the restart of 5 replicas of %d tiles took %v and visited %d index entries", tileCount, elapsed, visitCount)
		}
	})
}

func TestStudyExpiresOnTimeAcrossRestarts(t *testing.T) {
	const otherCount, studyCount, age = 5000, 50, 10 * time.Second
	visitCount := 0
	runScenario(t, newCountingOptions(&visitCount), func(r *trial) {
		r.putSmallTiles("other", otherCount)
		r.prepareCompaction()
		// The study is not in the record, which has no operation for an expiry.
		for _, result := range r.observer.client.PutBatch(background, simcluster.Bucket, r.newSlide("study", studyCount)) {
			r.Require(result.Err)
		}
		writtenAt := r.World.Now()
		r.Require(r.observer.client.SetBucketLifecycle(background, simcluster.Bucket, []client.LifecycleRule{{IsEnabled: true, Prefix: "study/", Age: age}}))
		r.startCompaction()
		tileCount := r.GetStatus().TileCount
		for r.Sleep(time.Second); r.World.Now() < writtenAt+age-3*time.Second; r.Sleep(2 * time.Second) {
			r.killAll()
			startIfStopped(r.Machines...)
		}
		// Each power failure has set the verified time back.
		r.Require(r.confirmTime(r.Main.WallTime()))
		if count := r.GetStatus().TileCount; count != tileCount {
			r.Fatalf("%d tiles exist before the expiry, expected %d", count, tileCount)
		}
		visitCount = 0
		r.WaitForStatus("the expiry", writtenAt+age+2*time.Second-r.World.Now(), func(current *status.Status) bool { return current.TileCount == tileCount-studyCount })
		if visitCount > otherCount/2 {
			r.Fatalf("the expiry of %d tiles visited %d index entries", studyCount, visitCount)
		}
		r.waitForEvent("finished a job: compaction")
	})
}
