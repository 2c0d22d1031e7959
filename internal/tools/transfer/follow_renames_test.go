package transfer

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"path"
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

// renameAfterEachRead renames each of names between a synced read of the feed and its response, and so before its listing.
// beforeRename, unless nil, gets the old name.
func (p *sitePair) renameAfterEachRead(names []string, beforeRename func(string)) (stop func()) {
	var mutex sync.Mutex
	p.intercept.Store(new(func(writer http.ResponseWriter, request *http.Request, forward http.Handler) bool {
		forwardAndCall(writer, request, forward, func() {
			mutex.Lock()
			defer mutex.Unlock()
			if request.URL.Query().Has("sync") && len(names) > 1 {
				if beforeRename != nil {
					beforeRename(names[0])
				}
				p.renameTile(names[0], names[1])
				names = names[1:]
			}
		})
		return true
	}))
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		names = nil
	}
}

// requireNameAfterRenames runs one round, whose first page has a range around the first name.
func (p *sitePair) requireNameAfterRenames(names []string, beforeRename func(string)) {
	p.t.Helper()
	p.putTiles(p.main, "renamed", names[0])
	p.copyOnce(nil)
	directory := path.Dir(names[0])
	p.putTiles(p.main, "other", directory+"/0", directory+"/z")
	stopRenames := p.renameAfterEachRead(names, beforeRename)
	p.runRoundOnce()
	stopRenames()
	if stored := p.listVersions(p.backup, ""); !slices.ContainsFunc(names, func(name string) bool { return stored[name] != "" }) {
		p.t.Fatalf("the backup has no name of the renamed tile among %q", names)
	}
}

func testRenamesBeforeTheCopy(p *sitePair) {
	for index, names := range [][]string{formatKeys("s%d/2", 3), formatKeys("s%d/2", 4), formatKeys("s%d/2", 12), {"s0/2", "s1/2", "s0/2"}} {
		newSitePair(p.t, p.main, p.backup, fmt.Sprint(p.bucket, index)).requireNameAfterRenames(names, nil)
	}
}

// Each name is between two other changed keys of its slide.
func testRenamesInABusySlide(p *sitePair) {
	p.requireNameAfterRenames(formatKeys("s/m%d", 8), func(name string) { p.putTiles(p.main, name, "s/0", "s/z") })
}

// The names alternate between the partitions, and each is renamed once its own partition has read it.
func testRenamesAcrossPartitions(p *sitePair) {
	first, second := listKeysByPartition()
	names := []string{first[0], second[0], second[1], second[2], first[1], second[3], second[4]}
	p.putTiles(p.main, "renamed", names[0])
	p.startPartitions(2)
	p.waitUntilCurrent()
	var mutex sync.Mutex
	rest, isLost := names[1:], false
	p.intercept.Store(new(func(writer http.ResponseWriter, request *http.Request, forward http.Handler) bool {
		recorded := httptest.NewRecorder()
		forward.ServeHTTP(recorded, request)
		mutex.Lock()
		if len(rest) > 1 && request.URL.Query().Has("sync") && strings.Contains(recorded.Body.String(), rest[0]) {
			p.renameTile(rest[0], rest[1])
			rest, isLost = rest[1:], isLost || len(p.listVersions(p.backup, "")) == 0
		}
		mutex.Unlock()
		writer.WriteHeader(recorded.Code)
		_, _ = writer.Write(recorded.Body.Bytes())
		return true
	}))
	p.renameTile(names[0], names[1])
	p.waitForBackup("the last name arrives", func(status.Backup) bool { return p.listVersions(p.backup, "")[names[len(names)-1]] != "" })
	mutex.Lock()
	defer mutex.Unlock()
	if isLost {
		p.t.Fatal("the backup had no name of the renamed tile")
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
	p.intercept.Store(new(func(writer http.ResponseWriter, request *http.Request, forward http.Handler) bool {
		// The other partition advances only for the page and the passes of one wait, so a second wait never ends.
		const maxPassedReadCount = 4
		if request.URL.Query().Has("sync") && readCount.Add(1) <= maxPassedReadCount {
			forwardAndCall(writer, request, forward, func() { p.setReadUntil(2, 2, time.Now()) })
			return true
		}
		body, _ := io.ReadAll(request.Body)
		if request.Body = io.NopCloser(strings.NewReader(string(body))); strings.Contains(string(body), "old/s") {
			purgeOther()
		}
		return false
	}))
	// This partition runs a single cycle.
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
