package transfer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
)

const (
	loadBatchCount, loadBatchSize = 4, 16
	deletedVersion                = -1
)

// recordedWrite is a put, whose content is its version, or a delete. acknowledgedAt is zero if its outcome is unknown.
type recordedWrite struct {
	version        int
	acknowledgedAt time.Time
}

// siteLoad writes slides and flat keys to the main site. Each key has one writer, and its versions ascend.
type siteLoad struct {
	*sitePair
	mutex          sync.Mutex
	writes         map[string][]recordedWrite
	completedCount atomic.Int64
	// mayOutlastDelete, unless nil, selects the keys whose deletes the backup does not promise.
	mayOutlastDelete func(key string) bool
}

func (l *siteLoad) write(ctx context.Context, version int, keys ...string) (isAcknowledged bool) {
	tiles := make([]client.Tile, len(keys))
	l.mutex.Lock()
	for index, key := range keys {
		tiles[index], l.writes[key] = client.Tile{Key: key, Data: []byte(strconv.Itoa(version))}, append(l.writes[key], recordedWrite{version: version})
	}
	l.mutex.Unlock()
	var results []client.Result
	if version == deletedVersion {
		results = l.main.store.DeleteBatch(ctx, l.bucket, keys)
	} else {
		results = l.main.store.PutBatch(ctx, l.bucket, tiles)
	}
	time.Sleep(10 * time.Millisecond)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, key := range keys {
		if results[index].Err == nil {
			l.writes[key][len(l.writes[key])-1].acknowledgedAt = time.Now()
		}
	}
	return !slices.ContainsFunc(results, func(result client.Result) bool { return result.Err != nil })
}

func listSlideKeys(slide string) []string {
	descriptor, _ := tile.GetDescriptorKey(slide)
	return append(formatKeys(slide+"17/%02d_0.jpeg", loadBatchCount*loadBatchSize), descriptor)
}

// runScanner deletes every third slide later, starting with its marker.
func (l *siteLoad) runScanner(ctx context.Context, scanner int) {
	getSlide := func(number int) string { return fmt.Sprintf("site-%d/s%d_files/", scanner, number) }
	for number := 0; ctx.Err() == nil; number++ {
		isWhole := true
		for keys := range slices.Chunk(listSlideKeys(getSlide(number)), loadBatchSize) {
			isWhole = l.write(ctx, 0, keys...) && isWhole
			time.Sleep(40 * time.Millisecond)
		}
		if isWhole && l.write(ctx, 0, getSlide(number)+tile.CompletionMarker) {
			l.completedCount.Add(1)
		}
		if old := getSlide(number - 5); number >= 5 && number%3 == 0 && l.write(ctx, deletedVersion, old+tile.CompletionMarker) {
			l.write(ctx, deletedVersion, listSlideKeys(old)...)
		}
	}
}

// runFlatWriter also overwrites one key faster than the follower can list and read it.
func (l *siteLoad) runFlatWriter(ctx context.Context) {
	for version := 0; ctx.Err() == nil; version++ {
		l.write(ctx, version, "flat/hot", fmt.Sprintf("flat/%03x", rand.IntN(4096)), fmt.Sprint("root-", rand.IntN(50)))
		l.write(ctx, deletedVersion, fmt.Sprintf("flat/%03x", rand.IntN(4096)))
	}
}

// checkBackup requires of each key its last write that was acknowledged by completeUntil, or a later one. It returns the
// stored keys.
func (l *siteLoad) checkBackup(completeUntil time.Time) (isStored map[string]bool) {
	l.t.Helper()
	var keys []string
	l.mutex.Lock()
	for key := range l.writes {
		keys = append(keys, key)
	}
	l.mutex.Unlock()
	results, _ := runWithRetries(l.t.Context(), keys, func(keys []string) []client.Result { return l.backup.store.GetBatch(l.t.Context(), l.bucket, keys) })
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isStored = map[string]bool{}
	for index, key := range keys {
		version := deletedVersion
		if err := results[index].Err; !errors.Is(err, client.ErrNotFound) {
			requireNoError(l.t, err)
			version, _ = strconv.Atoi(string(results[index].Data))
			isStored[key] = true
		}
		allowed := []int{deletedVersion}
		for _, write := range l.writes[key] {
			if !write.acknowledgedAt.IsZero() && !write.acknowledgedAt.After(completeUntil) {
				allowed = nil
			}
			allowed = append(allowed, write.version)
		}
		isExcused := l.mayOutlastDelete != nil && l.mayOutlastDelete(key) && slices.Contains(allowed, deletedVersion)
		if !slices.Contains(allowed, version) && !isExcused {
			l.t.Fatalf("the backup is complete until %v, but has version %d of %q, expected one of %v", completeUntil, version, key, allowed)
		}
	}
	return isStored
}

// checkPartialSlides needs a backup that does not change. A partial slide must be named, and have no marker unless it is
// being deleted.
func (l *siteLoad) checkPartialSlides(backup status.Backup, isStored map[string]bool) {
	l.t.Helper()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for key := range isStored {
		slide := tile.GetLocalityPrefix(key)
		if !strings.HasSuffix(slide, tile.DeepZoomSuffix) {
			continue
		}
		for _, expected := range listSlideKeys(slide) {
			switch writes := l.writes[expected]; {
			case isStored[expected], len(writes) > 0 && writes[len(writes)-1].version == deletedVersion:
			case isStored[slide+tile.CompletionMarker]:
				l.t.Fatalf("the backup has the marker of %q, but lacks %q", slide, expected)
			case !slices.Contains(backup.IncompleteSlides, slide):
				l.t.Fatalf("the backup lacks %q, but its incomplete slides are %q", expected, backup.IncompleteSlides)
			}
		}
	}
}

func TestBackupIsCompleteWhenTheMainSiteIsDestroyed(t *testing.T) {
	t.Parallel()
	load := &siteLoad{sitePair: newSitePair(t, startSite(t), startSite(t), "slides"), writes: map[string][]recordedWrite{}}
	var isCut atomic.Bool
	load.intercept.Store(new(func(writer http.ResponseWriter, request *http.Request, forward http.Handler) bool {
		if time.Sleep(20 * time.Millisecond); isCut.Load() {
			panic(http.ErrAbortHandler)
		} else if rand.IntN(50) == 0 {
			truncateResponse(writer, request, forward)
		}
		return false
	}))
	loadContext, stopLoad := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopLoad()
	for scanner := range 3 {
		writers.Go(func() { load.runScanner(loadContext, scanner) })
	}
	writers.Go(func() { load.runFlatWriter(loadContext) })

	followers := make([]runningFollower, 2)
	startFollowers := func() {
		for index := range followers {
			followers[index] = load.startFollower(func(job *Follow) { job.Partition = Partition{Index: index, Count: len(followers)} })
		}
	}
	stopAndCheck := func() status.Backup {
		requireNoError(t, followers[0].stop(), followers[1].stop())
		backup := load.waitForBackup("the status has the backup", func(backup status.Backup) bool { return backup.LagSeconds != nil })
		load.checkPartialSlides(backup, load.checkBackup(backup.CompleteUntil))
		return backup
	}
	waitForProgress := func() {
		for count, deadline := load.completedCount.Load(), time.Now().Add(followTimeout); load.completedCount.Load() < count+3; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("the load completes no slide")
			}
		}
	}
	startFollowers()
	for _, injectFault := range []func(){
		func() {},
		func() { isCut.Store(true); waitForProgress(); isCut.Store(false) },
		func() { requireNoError(t, load.main.KillNode(0), load.backup.KillNode(0)) },
		func() { requireNoError(t, load.main.StartNode(0), load.backup.StartNode(0)) },
	} {
		injectFault()
		load.checkBackup(load.waitUntilCurrent().CompleteUntil)
		waitForProgress()
		stopAndCheck()
		startFollowers()
	}
	current := load.waitUntilCurrent()
	waitForProgress()
	for index := range load.main.Nodes {
		requireNoError(t, load.main.KillNode(index))
	}
	stopLoad()
	last := stopAndCheck()
	if last.CompleteUntil.Before(current.CompleteUntil) || last.FailedTileCount > 0 && len(last.IncompleteSlides) == 0 {
		t.Errorf("the last status is %+v, expected it complete until %v", last, current.CompleteUntil)
	}
	load.waitForBackup("the lag grows without a follower", func(backup status.Backup) bool {
		return backup.LagSeconds != nil && *backup.LagSeconds > *last.LagSeconds
	})
	load.backup.administer(t, control.AdminRequest{Action: control.FailOver, Bucket: load.bucket})
	load.waitForBackup("the backup has failed over", func(backup status.Backup) bool {
		return !backup.IsFollowing() && backup.CompleteUntil.Equal(last.CompleteUntil)
	})
}
