package simtest

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/monitoring/auditlog"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/shard"
	"stripeseal/internal/testing/simcluster"
)

func enableAudit(config *node.Config) { config.Audit = audit.NewRecorder(config.Scheduler) }

// countAudited returns the total count of the selected records, and the number of gaps.
func (r *trial) countAudited(filter auditlog.Filter) (count int64, gapCount int) {
	r.T.Helper()
	_, err := auditlog.FlushCluster(background, r.Main, r.Admin, r.GetAddresses())
	r.Require(err)
	r.Require(auditlog.Query(background, r.observer.client, filter, func(record *audit.Record) error {
		if record.Action == audit.ActionGap {
			gapCount++
		} else {
			count += record.Count
		}
		return nil
	}))
	return count, gapCount
}

func (r *trial) checkAuditedWrites(slide string, expected int64) {
	r.T.Helper()
	if count, _ := r.countAudited(auditlog.Filter{Slide: slide, Actions: []audit.Action{audit.ActionWrite}}); count != expected {
		r.Fatalf("the audit log has %d writes of %q, expected %d", count, slide, expected)
	}
}

func (r *trial) putAuditedSlide(name string, tileCount int) {
	r.T.Helper()
	for index := range tileCount {
		_, err := r.observer.client.Put(background, simcluster.Bucket, r.newTile(fmt.Sprintf("%s_files/1/%d.jpeg", name, index), 100))
		r.Require(err)
	}
}

// sealAuditRecords reads key and others, until their records fill stripes.
func (r *trial) sealAuditRecords(key string) {
	for round := range 40 {
		keys := []string{key}
		for range 200 {
			keys = append(keys, fmt.Sprintf("%x/%s/1", round, getRandomName(r.random.Int(), 150)))
		}
		r.observer.client.HeadBatch(background, simcluster.Bucket, keys)
		r.Sleep(10 * time.Second)
	}
}

func TestOnlyUnreadableAuditRecordsCanBeDiscarded(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: enableAudit}, func(r *trial) {
		discard := func() int {
			count, err := r.discardUnreadable()
			r.Require(err)
			return count
		}
		r.sealAuditRecords("slide.dzi")
		if count := discard(); count != 0 {
			r.Fatalf("%d readable batches were discarded", count)
		}
		r.killAll()
		for _, machine := range r.Machines[:3] {
			machine.WipeCapacityDisks()
		}
		startIfStopped(r.Machines...)
		r.Sleep(20 * time.Second)
		if err := auditlog.Query(background, r.observer.client, auditlog.Filter{}, func(*audit.Record) error { return nil }); !errors.Is(err, client.ErrUnavailable) {
			r.Fatalf("the query returned %v, expected ErrUnavailable", err)
		}
		discardedCount := discard()
		r.WaitUntilHealthy()
		if count, gapCount := r.countAudited(auditlog.Filter{Actions: []audit.Action{audit.ActionDiscardRecords}}); count == 0 || count != int64(discardedCount) || gapCount < len(r.Machines) {
			r.Fatalf("the log has %d acts and %d gaps after %d batches were discarded", count, gapCount, discardedCount)
		}
		if _, gapCount := r.countAudited(auditlog.Filter{}); gapCount < len(r.Machines)+discardedCount {
			r.Fatalf("the log has %d gaps, expected one for each crash and each of %d batches", gapCount, discardedCount)
		}
	})
}

func TestAuditLogSurvivesTwoMachinesAndExpires(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 7, ShardCount: 4, Configure: enableAudit}, func(r *trial) {
		r.putAuditedSlide("early", 5)
		r.Sleep(11 * time.Second)
		lossTime := r.Main.WallTime()
		r.destroyTwoMachines()
		r.Sleep(10 * time.Second)
		r.checkAuditedWrites("early", 5)
		if _, gapCount := r.countAudited(auditlog.Filter{Since: lossTime.Add(-time.Millisecond), Until: lossTime}); gapCount != 2 {
			r.Fatalf("a query of the moment before the loss has %d gaps, expected 2", gapCount)
		}
		if _, gapCount := r.countAudited(auditlog.Filter{}); gapCount != 2 {
			r.Fatalf("the audit log has %d gaps, expected 2", gapCount)
		}

		_, err := r.Administer(control.AdminRequest{Action: control.ChangeSettings, Settings: clustermap.Settings{AuditRetention: 3 * day, ReclaimTime: time.Minute}})
		r.Require(err)
		advanceClocks := func(offset time.Duration) {
			setClockOffsets(r.Machines, offset)
			r.Sleep(20 * time.Second)
			r.checkAuditedWrites("early", 5)
			r.confirmPrintedTime(true)
			r.Sleep(20 * time.Second)
		}
		advanceClocks(3*day - time.Hour)
		r.checkAuditedWrites("early", 5)
		r.putAuditedSlide("late", 3)
		r.checkAuditedWrites("late", 3)
		advanceClocks(4*day + time.Hour)
		r.checkAuditedWrites("early", 0)
		r.checkAuditedWrites("late", 3)
	})
}

func TestPurgeErasesNamesFromTheAuditLogAndKeepsItsRecords(t *testing.T) {
	t.Parallel()
	// Only at level 2 can a search of the disks find the names in large batches, which are not compressed there.
	checkPurgeOfAuditedNames(t, clustermap.Level2)
	checkPurgeOfAuditedNames(t, clustermap.Level3)
}

func checkPurgeOfAuditedNames(t *testing.T, level clustermap.Level) {
	const deadName, liveName = "study/Zq7xK2mV9wRt/slide", "study/bN4hJ8cY1pLd/slide"
	runTrial(t, simcluster.Options{NodeCount: 6, ShardCount: 3, Configure: enableAudit, Settings: clustermap.Settings{Level: level}}, func(r *trial) {
		hasName := func(name string) bool {
			for _, machine := range r.Machines {
				for _, disk := range machine.GetDisks() {
					for _, block := range disk.IterateBlocks() {
						if bytes.Contains(block, []byte(name[6:18])) {
							return true
						}
					}
				}
			}
			return false
		}
		r.putAuditedSlide(deadName, 4)
		r.putAuditedSlide(liveName, 2)
		r.sealAuditRecords(deadName + ".dzi")
		current := r.GetStatus()
		if current.SegmentCount == 0 || current.TileCount != 6 || current.LiveBytes != 600 || current.LogicalBytesWritten != 600 || current.LogicalBytesSealed+current.StagedBytes != 600 {
			r.Fatalf("expected a segment, and 6 tiles of 600 bytes in all: %+v", current)
		}
		_, err := r.observer.client.DeletePrefix(background, simcluster.Bucket, deadName, time.Time{})
		r.Require(err)
		result, err := r.observer.client.Purge(background, simcluster.Bucket, "study/")
		r.Require(err)
		r.Sleep(20 * time.Second)
		if len(result.PendingNodes) > 0 || !result.Receipt.IsLogged || result.Receipt.SegmentCount == 0 || hasName(deadName) ||
			level == clustermap.Level2 && !hasName(liveName) {
			r.Fatalf("after the purge %+v, the disks have the deleted name: %v, and the live one: %v", result, hasName(deadName), hasName(liveName))
		}
		r.Require(auditlog.Query(background, r.observer.client, auditlog.Filter{}, func(record *audit.Record) error {
			if strings.Contains(record.Slide, deadName[6:18]) {
				return fmt.Errorf("after the purge, a record has the slide %q", record.Slide)
			}
			return nil
		}))
		for slide, expected := range map[string]int64{"study": 6, "study/Zq7xK2mV9wRt": 4, deadName: 4, deadName + ".dzi": 4, deadName + "_files/1/0.jpeg": 4, "study/Zq7x": 0, liveName: 2} {
			r.checkAuditedWrites(slide, expected)
		}
	})
}

// More nodes lead than one process asks, so the sum has two levels.
func TestBucketUsageIsSummedOverManyNodes(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 40, ShardCount: 40}, func(r *trial) {
		expected := []status.Bucket{{Name: "other", BucketUsage: shard.BucketUsage{TileCount: 400, Bytes: 400 * 401 / 2}, QuotaBytes: 400 * 401 / 2}, {Name: simcluster.Bucket}}
		r.Require(r.observer.client.CreateBucket(background, "other"))
		tiles := make([]client.Tile, 400)
		for index := range tiles {
			tiles[index] = client.Tile{Key: fmt.Sprintf("slide-%d/0", index), Data: make([]byte, index+1)}
		}
		for _, result := range r.observer.client.PutBatch(background, "other", tiles) {
			r.Require(result.Err)
		}
		if buckets := r.GetStatus().Buckets; !slices.Equal(buckets, expected) {
			r.Fatalf("the buckets are %v, expected %v", buckets, expected)
		}
	})
}

// findUsageProblem compares the usage of each bucket with its listing.
func (r *trial) findUsageProblem(current *status.Status) error {
	if current.Buckets == nil {
		return errors.New("the usage of buckets is unknown")
	}
	for _, bucket := range current.Buckets {
		page, err := r.observer.client.List(background, bucket.Name, client.ListOptions{Limit: math.MaxInt32})
		if err != nil {
			return err
		}
		listed := shard.BucketUsage{TileCount: int64(len(page.Tiles))}
		for _, info := range page.Tiles {
			listed.Bytes += int64(info.Size)
		}
		if bucket.BucketUsage != listed {
			return fmt.Errorf("bucket %s has the usage %+v, but its listing %+v", bucket.Name, bucket.BucketUsage, listed)
		}
	}
	return nil
}

func TestLossOfEverySSDLeavesAGapInTheAuditLog(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 3, Configure: enableAudit}, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		s.putTiles(s.newTiles("last", 1))
		lossTime := s.Main.WallTime()
		loseSSDs(s.Machines)
		s.Sleep(10 * time.Minute)
		s.requireRecovery(true, "Recovered groups: 4")
		s.Sleep(time.Minute)
		if gapCount := s.countRecoveryGaps(auditlog.Filter{Since: lossTime.Add(-time.Second), Until: lossTime}); gapCount != 1 {
			s.Fatalf("a query of the second before the loss has %d gaps of the recovery, expected 1", gapCount)
		}
	})
}

func TestConcurrentPrefixDeletesAuditEachTileOnce(t *testing.T) {
	t.Parallel()
	const slideCount, tileCount = 6, 1500
	options := simcluster.Options{NodeCount: 5, ShardCount: 3, Settings: clustermap.Settings{SlideIndexDelay: time.Second}, Configure: enableAudit}
	runTrial(t, options, func(r *trial) {
		for index := range slideCount {
			if r.putRandomKeys(fmt.Sprint("study/slide-", index), tileCount, 1000, 20); index == slideCount/2 {
				r.Sleep(time.Minute) // The slides so far get slide indexes.
			}
		}
		deleteStudy := func() {
			r.Require(getError(r.observer.client.DeletePrefix(background, simcluster.Bucket, "study/", time.Time{})))
		}
		r.runParallel(deleteStudy, deleteStudy, deleteStudy)
		if count, _ := r.countAudited(auditlog.Filter{Actions: []audit.Action{audit.ActionDelete}}); count != slideCount*tileCount {
			r.Fatalf("the audit log has %d deletes, expected %d", count, slideCount*tileCount)
		}
	})
}
