package simtest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/testing/slidecheck"
)

// slideRecords is the records of each shard.
type slideRecords map[clustermap.ShardID]slidecheck.Records

// waitForSlideRecords requires that the slide records of every replica equal a recount of its entries, and that the
// voters of each shard soon have the same ones. It returns those.
func waitForSlideRecords(cluster *simcluster.Cluster, findMap func() *clustermap.Map) slideRecords {
	cluster.T.Helper()
	for deadline := cluster.World.Now() + convergenceTimeout; ; cluster.Sleep(250 * time.Millisecond) {
		records, current := slideRecords{}, findMap()
		var err error
		for index := 0; index < len(current.Shards) && err == nil; index++ {
			records[current.Shards[index].ID], err = compareSlideRecords(cluster, current, current.Shards[index])
		}
		if err == nil {
			return records
		} else if cluster.World.Now() > deadline {
			cluster.Fatalf("after %v: %v", convergenceTimeout, err)
		}
	}
}

func (r *trial) verifySlideRecords() slideRecords {
	r.T.Helper()
	r.WaitUntilHealthy()
	records := waitForSlideRecords(r.Cluster, r.findNewestMap)
	for _, shard := range records {
		for _, slide := range shard.Slides {
			r.coverage["verified a slide record"]++
			r.coverage["verified a slide partition"] += len(slide.Partitions)
		}
	}
	return records
}

// compareSlideRecords fails the test if a record is wrong. Its error is for a replica that may still catch up.
func compareSlideRecords(
	r *simcluster.Cluster, current *clustermap.Map, shard clustermap.Shard,
) (agreed slidecheck.Records, err error) {
	for _, machine := range r.Machines {
		if !machine.IsRunning() || machine.Node == nil || !slices.Contains(shard.Nodes, machine.Node.Identity.NodeID) {
			continue
		}
		records, verifyErr := slidecheck.Verify(tileindex.New(machine.Store.Clone().Attach(r.Main), shard.ID))
		isUnknown := errors.Is(verifyErr, tileindex.ErrSlidesUnknown)
		switch {
		case !current.HasLevel(clustermap.Level3):
			if !isUnknown {
				r.Fatalf("shard %d on %s has slide records before feature level 3", shard.ID, machine.Address)
			}
		case isUnknown:
			err = fmt.Errorf("shard %d on %s: %w", shard.ID, machine.Address, verifyErr)
		case verifyErr != nil:
			r.Fatalf("shard %d on %s: %v", shard.ID, machine.Address, verifyErr)
		case agreed.Slides == nil:
			agreed = records
		case !reflect.DeepEqual(records, agreed):
			err = fmt.Errorf("shard %d on %s has other slide records than its peers", shard.ID, machine.Address)
		}
	}
	return agreed, err
}

// findSlide returns the record of the slide of key in the shard of key, or nil.
func (s slideRecords) findSlide(current *clustermap.Map, bucket, key string) *tileindex.Slide {
	routingKey := tile.NewRoutingKey(bucket, key)
	for _, slide := range s[current.FindShard(routingKey).ID].Slides {
		if slide.Locality == routingKey.GetLocality() {
			return slide
		}
	}
	return nil
}

const (
	scannerBucket     = "scanned"
	scannedSlideCount = 4
)

// scanner completes slides in a bucket that no other client uses, and changes some of them afterwards.
type scanner struct {
	*workload
	slideCount int
	// hadLevel3 is false if a migration may judge completions by the times of tiles, which wrong clocks give.
	hadLevel3 bool
	// isComplete has the key of the last change of each slide all of whose calls have succeeded.
	isComplete map[string]bool
}

func (w *workload) startScanner() *scanner {
	s := &scanner{workload: w, hadLevel3: w.findNewestMap().HasLevel(clustermap.Level3), isComplete: map[string]bool{}}
	w.Require(w.observer.client.CreateBucket(background, scannerBucket))
	w.startLoop(w.callers[2], 3*time.Second, s.scanSlide)
	return s
}

func (s *scanner) scanSlide(ctx context.Context, sender *caller) {
	if s.slideCount++; s.slideCount > scannedSlideCount {
		return
	}
	directory := fmt.Sprintf("scan-%d_files/", s.slideCount)
	keys := make([]string, choose(s.random, 2, 20))
	for index := range keys {
		keys[index] = fmt.Sprintf("%s0/%d_0", directory, index)
	}
	keys = append(keys, directory+tile.CompletionMarker)
	for _, key := range keys {
		if _, err := sender.client.Put(ctx, scannerBucket, client.Tile{Key: key}); err != nil {
			return
		}
	}
	lastKey, isComplete := keys[len(keys)-1], s.drawBool(0.6)
	if !isComplete {
		if lastKey = keys[0]; sender.client.Delete(ctx, scannerBucket, lastKey) != nil {
			return
		}
	}
	if s.hadLevel3 {
		s.isComplete[lastKey] = isComplete
	}
}

// verifyCompletions also deletes the bucket.
func (s *scanner) verifyCompletions() {
	s.T.Helper()
	records := s.verifySlideRecords()
	for _, key := range slices.Sorted(maps.Keys(s.isComplete)) {
		slide := records.findSlide(s.findNewestMap(), scannerBucket, key)
		if (slide != nil && slide.IsComplete()) != s.isComplete[key] {
			s.Fatalf("the last change was of %s, but its slide has the record %+v", key, slide)
		}
	}
	s.coverage["verified a slide's completion"] += len(s.isComplete)
	s.Require(getError(s.observer.client.DeletePrefix(background, scannerBucket, "", time.Time{})))
	s.Require(s.observer.client.DeleteBucket(background, scannerBucket))
}
