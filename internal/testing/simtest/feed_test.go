package simtest

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/node"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

// feedReader has the cursor of one reader.
type feedReader struct {
	*simcluster.Cluster
	client  *client.Client
	options client.ChangeOptions
}

// startFeedReader skips the present slides.
func startFeedReader(c *simcluster.Cluster, reader *client.Client, options client.ChangeOptions) *feedReader {
	c.T.Helper()
	options.Cursor = client.CursorNow
	started := &feedReader{c, reader, options}
	c.Sleep(time.Second) // The shards of a new cluster count their slides.
	started.readToEnd()
	return started
}

func (f *feedReader) readToEnd() (changes []client.Change) {
	f.T.Helper()
	for f.options.IsSynced = true; ; {
		page, err := f.client.ReadChanges(background, simcluster.Bucket, f.options)
		f.Require(err)
		if f.options.Cursor, changes = page.Cursor, append(changes, page.Changes...); !page.HasMore {
			if page.CompleteUntil.IsZero() && !f.options.IsPresentOnly {
				f.Fatalf("the last page is not synced")
			}
			return changes
		}
	}
}

// requireEvents reads to the end. expected has SLIDE:EVENT for the last event of each slide, in the order of the slides.
func (f *feedReader) requireEvents(expected string) []client.Change {
	f.T.Helper()
	changes, events := f.readToEnd(), map[string]string{}
	for _, change := range changes {
		events[change.Slide] = fmt.Sprint(change.Slide, ":", change.Event)
	}
	if actual := strings.Join(slices.Sorted(maps.Values(events)), " "); actual != expected {
		f.Fatalf("the feed of %+v has %q, expected %q", f.options, actual, expected)
	}
	return changes
}

func (f *feedReader) requireExpiredCursor(reason string) {
	f.T.Helper()
	_, err := f.client.ReadChanges(background, simcluster.Bucket, f.options)
	if !errors.Is(err, client.ErrCursorExpired) || !strings.Contains(err.Error(), reason) {
		f.Fatalf("ReadChanges returned %v, expected ErrCursorExpired with %q", err, reason)
	}
}

func (r *trial) putKeys(keys ...string) {
	r.T.Helper()
	for _, key := range keys {
		r.Require(r.observer.putTiles(background, r.newTile(key, 100)))
	}
}

func TestFeedShowsOnlyThePrefixAndTheScope(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 4}, func(r *trial) {
		admin, scoped := r.observer.client, r.dialWithScope("STUDY", simcluster.Bucket, "site/s1", clustermap.VerbList)
		r.Require(admin.CreateBucket(background, "other"))
		const inScope = "site/:changed site/s1/:changed site/s1_files/:completed"
		readers := []*feedReader{
			startFeedReader(r.Cluster, scoped, client.ChangeOptions{}),
			startFeedReader(r.Cluster, scoped, client.ChangeOptions{Scope: "site/"}),
		}
		narrow := startFeedReader(r.Cluster, admin, client.ChangeOptions{Prefix: "site/s10_"})
		r.Require(getError(admin.Put(background, "other", r.newTile("site/s1/hidden/a", 100))))
		r.putKeys("site/hidden.dzi", "site/s1.dzi", "site/s10.dzi", "site/s1/a", "site/s1_files/0/a", "site/s1_files/_SUCCESS", "site/s10_files/0/a", "hidden/a")
		for _, reader := range readers {
			present := *reader
			present.options.Cursor, present.options.IsPresentOnly = "", true
			if text := fmt.Sprint(reader.requireEvents(inScope), present.requireEvents(inScope)); strings.Contains(text, "hidden") || strings.Contains(text, "s10") {
				r.Fatalf("the feed names a key outside the scope: %s", text)
			}
		}
		narrow.requireEvents("site/s10_files/:changed")
		requireErrors(r.Cluster, client.ErrDenied, map[string]error{
			"another prefix": getError(scoped.ReadChanges(background, simcluster.Bucket, client.ChangeOptions{Prefix: "site/s10"})),
			"another bucket": getError(scoped.ReadChanges(background, "other", client.ChangeOptions{})),
		})
		_, err := admin.ReadChanges(background, "other", narrow.options)
		requireErrors(r.Cluster, client.ErrCursorExpired, map[string]error{"the cursor of another bucket": err})
	})
}

func TestFeedPartitionsDivideTheSlides(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 4}, func(r *trial) {
		const partitionCount, slideCount = 3, 2500
		var readers []*feedReader
		for index := range partitionCount {
			readers = append(readers, startFeedReader(r.Cluster, r.observer.client, client.ChangeOptions{PartitionIndex: index, PartitionCount: partitionCount}))
		}
		tiles := make([]client.Tile, slideCount)
		for index := range tiles {
			tiles[index] = r.newTile(fmt.Sprintf("slide-%d/a", index), 20)
		}
		for batch := range slices.Chunk(tiles, 250) {
			r.Require(r.observer.putTiles(background, batch...))
		}
		for _, isPresentOnly := range []bool{false, true} {
			partitions := map[string]int{}
			for index, reader := range readers {
				if reader.options.IsPresentOnly = isPresentOnly; isPresentOnly {
					reader.options.Cursor = ""
				}
				changes := reader.readToEnd()
				for _, change := range changes {
					if other, isSeen := partitions[change.Slide]; isSeen && (other != index || isPresentOnly) {
						r.Fatalf("slide %q is in the partitions %d and %d", change.Slide, other, index)
					}
					partitions[change.Slide] = index
				}
				if len(changes) < slideCount/partitionCount/2 {
					r.Fatalf("partition %d has %d of %d slides", index, len(changes), slideCount)
				}
			}
			if len(partitions) != slideCount {
				r.Fatalf("the partitions have %d slides, expected %d", len(partitions), slideCount)
			}
		}
	})
}

// hasFeedRecordWith searches the outboxes and the change log of all replicas.
func (r *trial) hasFeedRecordWith(text string) (isFound bool) {
	for _, machine := range r.Machines {
		for _, shard := range r.findNewestMap().Shards {
			span := codec.GetShardSpan(shard.ID)
			span.Start = codec.GetRecordKey(shard.ID, codec.OutboxRecordKind)
			iterator, err := machine.Store.Clone().Attach(r.Main).NewIterator(span)
			r.Require(err)
			for isValid := iterator.SeekGE(span.Start); isValid && !isFound; isValid = iterator.Next() {
				isFound = bytes.Contains(iterator.Value(), []byte(text))
			}
			r.Require(iterator.Close())
		}
	}
	return isFound
}

func TestPurgeErasesNamesFromTheFeedAndKeepsItsCursors(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 4}, func(r *trial) {
		reader := startFeedReader(r.Cluster, r.observer.client, client.ChangeOptions{})
		// Records share the starts of names, so the searched text is at the end of each.
		r.putKeys("site/a-patient.dzi", "site/b.dzi", "site/a-patient_files/0/a", "site/a-patient_files/_SUCCESS", "kept/a")
		r.Sleep(time.Minute)
		r.Require(r.observer.deletePrefix(background, "site/a-"))
		if !r.hasFeedRecordWith("patient") {
			r.Fatalf("no record of the feed has the name before the purge")
		}
		r.Require(getError(r.observer.purgePrefix(background, "site/a-")))
		for range 2 {
			if r.hasFeedRecordWith("patient") {
				r.Fatalf("a record of the feed has a purged name")
			}
			r.Sleep(time.Minute)
		}
		changes := reader.requireEvents("kept/:changed site/:changed")
		if !slices.ContainsFunc(changes, func(change client.Change) bool { return change.IsPurge && change.Slide == "site/" }) {
			r.Fatalf("the changes %+v lack the purge under site/", changes)
		}
	})
}

func TestFeedForgetsOldChanges(t *testing.T) {
	t.Parallel()
	const age = 2 * time.Minute
	configure := func(config *node.Config) { config.ChangeLogLimits.Age = age }
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 2, Configure: configure}, func(r *trial) {
		late := startFeedReader(r.Cluster, r.observer.client, client.ChangeOptions{})
		current := *late
		r.putKeys("old-slide/a")
		r.Sleep(age - 5*time.Second)
		current.requireEvents("old-slide/:changed")
		r.putKeys("new/a")
		r.Sleep(age / 2)
		late.requireExpiredCursor("too old")
		if current.requireEvents("new/:changed"); r.hasFeedRecordWith("old-slide") {
			r.Fatalf("a record of the feed remains after %v", age)
		}
	})
}

func TestForcedRecoveryEndsTheFeedsCursors(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{Seed: 1}, func(s *recoveryScenario) {
		reader := startFeedReader(s.Cluster, s.client, client.ChangeOptions{Prefix: "old-1/"})
		s.waitForCheckpoints()
		loseSSDs(s.Machines)
		s.requireRecovery(true, "Recovered groups")
		s.WaitUntilHealthy()
		reader.client = s.client
		reader.requireExpiredCursor("forced recovery")
		reader.options.Cursor = ""
		reader.requireEvents("old-1/:changed")
		s.Require(getError(s.client.DeletePrefix(background, simcluster.Bucket, "old-1/", time.Time{})))
		reader.requireEvents("old-1/:deleted")
	})
}

func TestWaitingReaderGetsACompletionAtOnceAndAnIdleFeedWritesNothing(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 4}, func(r *trial) {
		reader := startFeedReader(r.Cluster, r.observer.client, client.ChangeOptions{})
		// These make the shard delay its ordinary changes.
		for index := range 100 {
			r.putKeys(fmt.Sprint("slide/", index))
			r.Sleep(100 * time.Millisecond)
		}
		r.putKeys("slide/_SUCCESS")
		completedAt := r.World.Now()
		for page, err := range reader.client.FollowChanges(background, simcluster.Bucket, reader.options) {
			if r.Require(err); r.World.Now()-completedAt > 200*time.Millisecond {
				r.Fatalf("the completion has not arrived after %v", r.World.Now()-completedAt)
			}
			if count := len(page.Changes); count > 0 && page.Changes[count-1].Event == client.EventCompleted {
				break
			}
		}
		r.Sleep(time.Minute)
		writtenBytes := r.sumWrittenBytes(device.CauseJournal)
		if r.Sleep(2 * time.Minute); r.sumWrittenBytes(device.CauseJournal) != writtenBytes {
			r.Fatalf("an idle cluster has written %d bytes", r.sumWrittenBytes(device.CauseJournal)-writtenBytes)
		}
	})
}

// A new leader publishes the marker's changes again, after the slide's record is gone and its directory has a new tile.
func TestRepeatedChangeDoesNotReviveANestedSlide(t *testing.T) {
	t.Parallel()
	options := simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{ReclaimTime: time.Second}}
	runTrial(t, options, func(r *trial) {
		const marker, key = "cases/0017/_SUCCESS", "cases/0017/a"
		reader := startFeedReader(r.Cluster, r.observer.client, client.ChangeOptions{})
		r.putKeys(marker)
		r.Require(r.observer.deleteTiles(background, marker))
		r.Sleep(4 * time.Second)
		r.putKeys(key)
		r.findShard()[0].Kill()
		r.Sleep(5 * time.Second)
		r.Require(r.observer.deleteTiles(background, key))
		reader.requireEvents("cases/0017/:deleted cases/:deleted")
	})
}
