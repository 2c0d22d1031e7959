package transfer

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/transport/protocol"
)

// This file tests that the backup keeps one name of a renamed tile, and what that costs other changes.

func (p *sitePair) renameTile(oldName, newName string) {
	p.putTiles(p.main, "renamed", newName)
	p.deleteTiles(oldName)
}

func (p *sitePair) putInOnePart(key, content string) {
	ctx, store := p.t.Context(), p.main.store
	uploadID, err := store.CreateUpload(ctx, p.bucket, key, client.Attributes{})
	requireNoError(p.t, err)
	part, err := store.UploadPart(ctx, p.bucket, uploadID, 1, client.Object{Key: key, Content: strings.NewReader(content)})
	requireNoError(p.t, err)
	_, err = store.CompleteUpload(ctx, p.bucket, key, uploadID, []client.Part{part}, client.Attributes{}, client.Condition{})
	requireNoError(p.t, err)
}

// startPartitions returns the function that stops them.
func (p *sitePair) startPartitions(count int) (stop func()) {
	var followers []runningFollower
	for index := range count {
		followers = append(followers, p.startFollower(func(job *Follow) { job.Partition = Partition{Index: index, Count: count} }))
	}
	return func() {
		for _, running := range followers {
			requireNoError(p.t, running.stop())
		}
	}
}

// The quota refuses the new name, which is in the other partition if there are two. The delete of another tile proceeds.
func testRenameWhoseCopyFails(p *sitePair) {
	first, second := listKeysByPartition()
	for partitionCount := 1; partitionCount <= 2; partitionCount++ {
		p := newSitePair(p.t, p.main, p.backup, fmt.Sprint(p.bucket, partitionCount))
		setQuota := func(count int64) {
			requireNoError(p.t, p.backup.store.SetBucketSettings(p.t.Context(), p.bucket, client.BucketSettings{QuotaTileCount: &count}))
		}
		oldName, newName, kept, deleted := first[0], second[0], first[1], first[2:4]
		if p.putTiles(p.main, "renamed", oldName); partitionCount == 2 {
			p.putInOnePart(oldName, "renamed")
		}
		p.putTiles(p.main, "other", first[1:4]...)
		stop := p.startPartitions(partitionCount)
		p.waitUntilCurrent()
		setQuota(1)
		p.waitForBackup("the quota is reached", func(status.Backup) bool {
			_, err := p.backup.store.Put(p.t.Context(), p.bucket, client.Tile{Key: kept, Data: []byte("other")})
			return errors.Is(err, client.ErrQuotaExceeded)
		})
		p.renameTile(oldName, newName)
		for _, key := range deleted {
			p.deleteTiles(key)
			p.waitForBackup("a later delete arrives", func(status.Backup) bool { return p.listVersions(p.backup, "")[key] == "" })
			if stored := p.listVersions(p.backup, ""); stored[oldName] == "" {
				p.t.Fatalf("with %d partitions, the backup has %q, expected the old name %q", partitionCount, stored, oldName)
			}
			stop()
			stop = p.startPartitions(partitionCount)
		}
		setQuota(0)
		p.putTiles(p.main, "other", kept)
		p.requireMirror()
	}
}

func TestBlankTilesAreDeletedBesideFailedPuts(t *testing.T) {
	stored := &client.Info{Size: 100}
	content := tileContent{stored.Size, formatETag(stored.MD5, 0)}
	uncopied := uncopiedPuts{counts: map[tileContent]int{content: 2}, names: map[namedContent]bool{{content, "b"}: true}}
	kept := slices.DeleteFunc([]string{"s/a", "s/b", "s/c", "t/b"}, func(key string) bool { return !uncopied.reserveOldName(key, stored) })
	if expected := []string{"s/a", "s/b", "t/b"}; !slices.Equal(kept, expected) {
		t.Errorf("the deletes of %q wait, expected %q", kept, expected)
	}
}

// renameDuringARound renames each name between the page of the feed that has it and its listing.
func (p *sitePair) renameDuringARound(renameCount int) (hasName bool) {
	names, index, mutex := formatKeys("s%d/2", renameCount+1), 0, sync.Mutex{}
	p.putTiles(p.main, "renamed", names[0])
	p.copyOnce(nil)
	p.putTiles(p.main, "other", "s0/1", "s0/3")
	p.runOneRound(func(request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		if request.URL.Query().Has("sync") && index < renameCount {
			p.renameTile(names[index], names[index+1])
			index++
		}
	})
	stored := p.listVersions(p.backup, "")
	return slices.ContainsFunc(names, func(name string) bool { return stored[name] != "" })
}

func testSecondRenameBeforeTheCopy(p *sitePair) {
	if !p.renameDuringARound(2) {
		p.t.Fatal("the backup has no name of the renamed tile")
	}
}

// A scan of many slides takes few waits, also while other directories are purged.
func testPartitionsShareTheWaitOfTheirDeletes(p *sitePair) {
	const slideCount = 20 * scannedSlideCount
	p.putTiles(p.main, "content", append(formatKeys("old/s%d/tile", slideCount), "kept/tile")...)
	stop := p.startPartitions(2)
	p.waitUntilCurrent()
	stop()
	p.deletePrefix("old/")
	_, err := p.main.store.Purge(p.t.Context(), p.bucket, "old/")
	requireNoError(p.t, err)
	purgeOther := sync.OnceFunc(func() {
		p.putTiles(p.main, "content", "other/slide/tile")
		p.deleteTiles("other/slide/tile")
		_, err := p.main.store.Purge(p.t.Context(), p.bucket, "other/slide/")
		requireNoError(p.t, err)
	})
	var readCount atomic.Int64
	p.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if request.URL.Query().Has("sync") {
			readCount.Add(1)
		}
		body, _ := io.ReadAll(request.Body)
		if request.Body = io.NopCloser(strings.NewReader(string(body))); strings.Contains(string(body), "old/s") {
			purgeOther()
		}
		return false
	}))
	// The other partition has read further, and this one runs a single cycle.
	p.setReadUntil(2, 2, time.Now().Add(time.Hour))
	p.startFollower(func(job *Follow) { job.Partition, job.Interval = Partition{Count: 2}, time.Hour })
	filter := protocol.ChangeFilter{PartitionCount: 2}
	p.waitForBackup("the scan has deleted the partition's slides", func(status.Backup) bool {
		return !slices.ContainsFunc(slices.Collect(maps.Keys(p.listVersions(p.backup, ""))), func(key string) bool {
			return strings.HasPrefix(key, "old/") && filter.IsInPartition(key)
		})
	})
	// Each round of the scan reads the feed once, and so does each wait.
	if limit := int64(slideCount/2/scannedSlideCount + 6); readCount.Load() > limit {
		p.t.Fatalf("the follower has read the feed %d times, expected at most %d", readCount.Load(), limit)
	}
}
