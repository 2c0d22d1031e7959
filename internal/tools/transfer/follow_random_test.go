package transfer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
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
	"stripeseal/internal/transport/protocol"
)

// The seed decides the changes and the order of the faults. Their timing is that of real processes. The properties are:
//
//   - The backup has every change before complete_until.
//   - The deletes that no reset has confirmed never exceed the limit, and a source that has lost tiles causes none.
//   - A slide that the backup reports as complete has the tiles that some marker has completed.
//   - The backup has one name of a renamed tile, also while it refuses the new one.
//   - The backup catches up once the faults end, and its slides then have the states of the source's.
//   - After a failover, the followers exit and undo no write.

const (
	trialSuspendedCount = 300
	// renamedVersion is the content of no other tile.
	renamedVersion = 1 << 30
	// The source has trialStudyCount studies that only a mass delete changes.
	trialStudyCount, trialStudySize = 24, 50
)

// trialSlides has the keys of each slide that changes at random, without its marker.
var trialSlides = func() map[string][]string {
	slides := map[string][]string{"flat/": formatKeys("flat/k%d", 8)}
	for number := range 2 {
		deepZoom, zarr, numbered := fmt.Sprintf("dz%d/S_files/", number), fmt.Sprintf("z%d.zarr/", number), fmt.Sprintf("cases/001%d/", number)
		slides[deepZoom] = append(formatKeys(deepZoom+"9/%d.jpeg", 5), fmt.Sprintf("dz%d/S.dzi", number))
		slides[zarr] = slices.Concat(formatKeys(zarr+"0/%d", 3), formatKeys(zarr+"labels/0/%d", 3))
		slides[numbered] = formatKeys(numbered+"%d.dcm", 4)
	}
	return slides
}()

// renamedKeys is the old and the new name of one tile.
var renamedKeys = []string{"old/name", "new/name"}

type followTrial struct {
	*siteLoad
	random    *rand.Rand
	followers []runningFollower
	// sourceMutex guards sourceRandom and version, and gives each key one writer at a time.
	sourceMutex  sync.Mutex
	sourceRandom *rand.Rand
	version      int
	// While isRacing, the source changes between the followers' requests. While isLinkBroken, some of those fail.
	isRacing, isLinkBroken atomic.Bool
	// isDenyingReads fails each read of a tile.
	isDenyingReads atomic.Bool
	// completedVersions has the result of readSlide at each marker.
	completedVersions sync.Map
	// stored is the backup's keys at the last check. deletedCounts is those that each partition has lost since the last reset.
	stored        map[string]bool
	deletedCounts map[int]int
	// isRenaming means that the source has one of renamedKeys, and that the backup has had the first.
	isRenaming bool
}

// TestFollowerUnderRandomFaults runs the seed STRIPESEAL_FOLLOWER_SEED instead of its own, if that is set.
func TestFollowerUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for _, seed := range slices.Compact([]string{cmp.Or(os.Getenv("STRIPESEAL_FOLLOWER_SEED"), "1"), cmp.Or(os.Getenv("STRIPESEAL_FOLLOWER_SEED"), "2")}) {
		t.Run(seed, func(t *testing.T) {
			t.Parallel()
			number, err := strconv.ParseUint(seed, 10, 64)
			requireNoError(t, err)
			// In the larger backup, a recovery of the last three nodes keeps the control group.
			pair := newSitePair(t, startSite(t), startSiteOfSize(t, 5+4*int(number%2)), "slides")
			trial := &followTrial{
				siteLoad: &siteLoad{sitePair: pair, writes: map[string][]recordedWrite{}}, followers: make([]runningFollower, 1+number%3),
				random: rand.New(rand.NewPCG(number, 0)), sourceRandom: rand.New(rand.NewPCG(number, 1)), deletedCounts: map[int]int{},
			}
			trial.runFaults()
		})
	}
}

func (r *followTrial) runFaults() {
	r.intercept.Store(new(r.interceptRequest))
	requireNoError(r.t, r.backup.store.CreateBucket(r.t.Context(), r.bucket))
	r.writeStudies()
	r.startFollowers()
	r.waitUntilMirrored()
	faults := map[string]func(){
		"kill": r.killFollowers, "replace": r.replaceFollowers, "link": r.breakLink, "nodes": r.killNodes,
		"hold": r.holdBackup, "retention": r.retainBackup, "quota": r.limitBackup,
		"mass delete": r.deleteStudies, "new source": func() { r.loseSource(r.replaceSource) }, "failover": r.failOver,
		"source recovery": func() { r.loseSource(func() { r.main.recoverWithoutSSDs(r.t, 0) }) }, "backup recovery": r.recoverBackup,
	}
	names := append(slices.Sorted(maps.Keys(faults)), "kill", "kill", "replace", "hold")
	r.random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
	for _, name := range names {
		r.t.Log("fault:", name)
		r.isRacing.Store(true)
		r.changeAndCheck()
		faults[name]()
		r.waitUntilMirrored()
	}
}

func (r *followTrial) interceptRequest(writer http.ResponseWriter, request *http.Request, forward http.Handler) bool {
	if r.isDenyingReads.Load() && (request.URL.Query().Has("archive") || strings.HasPrefix(request.URL.Path, "/"+r.bucket+"/studies/")) {
		writer.WriteHeader(http.StatusForbidden)
		return true
	} else if r.isLinkBroken.Load() && rand.IntN(8) == 0 {
		truncateResponse(writer, request, forward)
	}
	forwardAndCall(writer, request, forward, func() {
		if r.isRacing.Load() && request.Method == http.MethodPost && rand.IntN(4) == 0 {
			r.changeSource(true)
		}
	})
	return true
}

func (r *followTrial) changeSource(isRace bool) {
	r.sourceMutex.Lock()
	defer r.sourceMutex.Unlock()
	if isRace && !r.isRacing.Load() {
		return
	}
	ctx, random := r.t.Context(), r.sourceRandom
	slide := slices.Sorted(maps.Keys(trialSlides))[random.IntN(len(trialSlides))]
	keys, marker := trialSlides[slide], slide+tile.CompletionMarker
	r.version++
	switch someKeys := keys[random.IntN(len(keys)):]; random.IntN(6) {
	case 0:
		r.write(ctx, r.version, someKeys...)
	case 1:
		r.write(ctx, deletedVersion, someKeys[0])
	case 2:
		r.write(ctx, deletedVersion, marker)
		r.write(ctx, deletedVersion, keys...)
	case 3:
		r.completeSlide(slide)
	default:
		r.write(ctx, r.version, keys...)
		r.completeSlide(slide)
	}
}

// readSlide returns the versions of the keys that the marker of slide completes.
func (r *followTrial) readSlide(target site, slide string) (versions string, err error) {
	keys := slices.DeleteFunc(slices.Clone(trialSlides[slide]), func(key string) bool { return !isTileOfSlide(key, slide) })
	for _, result := range target.store.GetBatch(r.t.Context(), r.bucket, keys) {
		if versions += string(result.Data) + ","; !errors.Is(result.Err, client.ErrNotFound) {
			err = errors.Join(err, result.Err)
		}
	}
	return slide + " " + versions, err
}

func (r *followTrial) completeSlide(slide string) {
	if versions, err := r.readSlide(r.main, slide); err == nil {
		r.completedVersions.Store(versions, true)
		r.write(r.t.Context(), r.version, slide+tile.CompletionMarker)
	}
}

func (r *followTrial) readStates(target site) map[string]client.SlideState {
	r.t.Helper()
	slides, states := slices.Sorted(maps.Keys(trialSlides)), map[string]client.SlideState{}
	found, err := readSlideStates(r.t.Context(), target.store, r.bucket, slides)
	requireNoError(r.t, err)
	for index, slide := range slides {
		states[slide] = found[index]
	}
	return states
}

func (r *followTrial) checkCompleteSlides() {
	r.t.Helper()
	for slide, state := range r.readStates(r.backup) {
		if !state.IsComplete {
			continue
		}
		versions, err := r.readSlide(r.backup, slide)
		if _, isKnown := r.completedVersions.Load(versions); !isKnown && err == nil && r.readStates(r.backup)[slide] == state {
			r.t.Fatalf("the backup has completed %s, which no marker has", versions)
		}
	}
}

// stopRaces returns once no change of the source is in flight.
func (r *followTrial) stopRaces() {
	r.sourceMutex.Lock()
	defer r.sourceMutex.Unlock()
	r.isRacing.Store(false)
}

func listStudyKeys(study int) []string {
	return formatKeys(fmt.Sprintf("studies/s%d/", study)+"%d", trialStudySize)
}

// requireWrite repeats a write until it is acknowledged.
func (r *followTrial) requireWrite(version int, keys ...string) {
	r.t.Helper()
	for deadline := time.Now().Add(followTimeout); !r.write(r.t.Context(), version, keys...); {
		if time.Now().After(deadline) {
			r.t.Fatalf("the source accepts no write of %q", keys[0])
		}
	}
}

func (r *followTrial) writeStudies() {
	r.version++
	for study := range trialStudyCount {
		r.requireWrite(r.version, listStudyKeys(study)...)
	}
}

func (r *followTrial) startPartition(index int) runningFollower {
	return r.startFollower(func(job *Follow) {
		job.Partition, job.Interval = Partition{Index: index, Count: len(r.followers)}, 100*time.Millisecond
		job.minSuspendedCount, job.maxPendingCount = trialSuspendedCount, 12
		job.VisitUnreadable = func(visit func(bucket, key string)) error { return r.backup.visitUnreadable(r.t.Context(), visit) }
	})
}

func (r *followTrial) startFollowers() {
	for index := range r.followers {
		r.followers[index] = r.startPartition(index)
	}
}

func (r *followTrial) stopFollowers() {
	for _, running := range r.followers {
		requireNoError(r.t, running.stop())
	}
}

func (r *followTrial) getPartition(key string) (index int) {
	for !(&protocol.ChangeFilter{PartitionIndex: index, PartitionCount: len(r.followers)}).IsInPartition(key) {
		index++
	}
	return index
}

// checkProperties reads the status before the tiles, which can only be later.
func (r *followTrial) checkProperties(backup status.Backup) {
	r.t.Helper()
	r.mayOutlastDelete = func(key string) bool {
		return backup.Suspension != "" || slices.ContainsFunc(backup.ProtectedDirectories, func(directory string) bool { return strings.HasPrefix(key, directory) })
	}
	if r.isRenaming && r.listVersions(r.backup, renamedKeys[0])[""] == "" && r.listVersions(r.backup, renamedKeys[1])[""] == "" {
		r.t.Fatal("the backup has no name of the renamed tile")
	}
	r.checkCompleteSlides()
	stored := r.checkBackup(backup.CompleteUntil)
	keyCounts := map[int]int{}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for key := range r.writes {
		if keyCounts[r.getPartition(key)]++; r.stored[key] && !stored[key] {
			r.deletedCounts[r.getPartition(key)]++
		}
	}
	r.stored = stored
	for index, count := range r.deletedCounts {
		if count >= trialSuspendedCount && count > keyCounts[index]/2 {
			r.t.Fatalf("partition %d has deleted %d tiles without a reset, and has had at most %d", index, count, keyCounts[index])
		}
	}
}

func (r *followTrial) changeAndCheck() {
	r.t.Helper()
	for range 4 + r.random.IntN(4) {
		r.changeSource(false)
		time.Sleep(time.Duration(r.random.IntN(150)) * time.Millisecond)
		r.checkProperties(r.getBackup())
	}
}

// waitUntilMirrored ends a suspension that the random deletes have caused.
func (r *followTrial) waitUntilMirrored() {
	r.t.Helper()
	r.stopRaces()
	now := time.Now()
	backup := r.waitForBackup("the backup catches up", func(backup status.Backup) bool {
		r.checkProperties(backup)
		return backup.CompleteUntil.After(now) && (len(backup.ProtectedDirectories) == 0 || backup.Suspension != "")
	})
	if backup.Suspension != "" && !strings.Contains(backup.Suspension, "lost over half") {
		r.t.Fatalf("the backup is suspended, because %s", backup.Suspension)
	} else if backup.Suspension != "" {
		r.confirmDeletes()
	}
	// The owner of an image completes it again in the round after another partition's change of a part.
	r.waitUntilCurrent()
	states := r.readStates(r.backup)
	for slide, expected := range r.readStates(r.main) {
		if states[slide].IsComplete != expected.IsComplete {
			r.t.Fatalf("the backup's slide %q is %+v, expected %+v", slide, states[slide], expected)
		}
	}
}

// confirmDeletes resets the backup, whose deletes are then free.
func (r *followTrial) confirmDeletes() {
	r.t.Helper()
	r.resetBackup()
	r.waitForComparison()
}

func (r *followTrial) waitForComparison() {
	r.t.Helper()
	backup := r.waitUntilCurrent()
	if backup.Suspension != "" {
		r.t.Fatalf("after a reset, the backup is suspended, because %s", backup.Suspension)
	}
	r.stored, r.deletedCounts = nil, map[int]int{}
	r.checkProperties(backup)
}

func (r *followTrial) killFollowers() {
	for range 3 {
		index := r.random.IntN(len(r.followers))
		requireNoError(r.t, r.followers[index].stop())
		r.changeAndCheck()
		r.followers[index] = r.startPartition(index)
		time.Sleep(time.Duration(r.random.IntN(200)) * time.Millisecond)
	}
}

// pauseWrites stops the followers after the fences of their writes, until resume is called.
func (r *followTrial) pauseWrites() (resume func()) {
	isResumed := make(chan struct{})
	resume = sync.OnceFunc(func() { close(isResumed) })
	r.t.Cleanup(resume)
	r.beforeWrite.Store(new(func() { <-isResumed }))
	r.changeAndCheck()
	r.beforeWrite.Store(nil)
	return resume
}

func (r *followTrial) replaceFollowers() {
	resume, replaced := r.pauseWrites(), slices.Clone(r.followers)
	r.startFollowers()
	r.changeAndCheck()
	r.stopRaces()
	r.waitUntilCurrent()
	resume()
	for _, running := range replaced {
		requireSuperseded(r.t, running.wait())
	}
}

func (r *followTrial) breakLink() {
	r.isLinkBroken.Store(true)
	r.changeAndCheck()
	r.changeAndCheck()
	r.isLinkBroken.Store(false)
}

func (r *followTrial) killNodes() {
	mainIndex, backupIndex := r.random.IntN(len(r.main.Nodes)), r.random.IntN(len(r.backup.Nodes))
	requireNoError(r.t, r.main.KillNode(mainIndex), r.backup.KillNode(backupIndex))
	r.changeAndCheck()
	requireNoError(r.t, r.main.StartNode(mainIndex), r.backup.StartNode(backupIndex))
}

// restrictBackup kills the followers while they have pending keys.
func (r *followTrial) restrictBackup(restrict, release func() error) {
	r.requireWrite(renamedVersion, renamedKeys[0])
	r.waitForBackup("the old name arrives", func(status.Backup) bool { return r.listVersions(r.backup, renamedKeys[0])[""] != "" })
	requireNoError(r.t, restrict())
	r.requireWrite(renamedVersion, renamedKeys[1])
	r.requireWrite(deletedVersion, renamedKeys[0])
	r.isRenaming = true
	r.changeAndCheck()
	r.changeAndCheck()
	r.stopFollowers()
	r.startFollowers()
	r.changeAndCheck()
	requireNoError(r.t, release())
	r.isRenaming = false
	r.requireWrite(deletedVersion, renamedKeys[1])
}

func (r *followTrial) holdBackup() {
	ctx, hold := r.t.Context(), client.LegalHold{Prefix: []string{"", "dz0/", "z1.zarr/"}[r.random.IntN(3)], Name: "case", Reason: "test"}
	r.restrictBackup(func() error { return r.backup.store.SetLegalHolds(ctx, r.bucket, hold) }, func() error { return r.backup.store.ReleaseLegalHolds(ctx, r.bucket, hold) })
}

func (r *followTrial) changeSettings(settings client.BucketSettings) func() error {
	return func() error { return r.backup.store.SetBucketSettings(r.t.Context(), r.bucket, settings) }
}

func (r *followTrial) retainBackup() {
	r.restrictBackup(r.changeSettings(client.BucketSettings{Retention: new(time.Hour)}), r.changeSettings(client.BucketSettings{Retention: new(time.Duration(0))}))
}

func (r *followTrial) limitBackup() {
	setQuota := r.changeSettings(client.BucketSettings{QuotaTileCount: new(int64(1))})
	r.restrictBackup(func() error {
		err := setQuota()
		r.waitForBackup("the quota is reached", func(status.Backup) bool {
			bucket, failure := r.backup.store.GetBucket(r.t.Context(), r.bucket)
			return err != nil || failure == nil && bucket.IsQuotaReached
		})
		return err
	}, r.changeSettings(client.BucketSettings{QuotaTileCount: new(int64(0))}))
}

// deleteStudies deletes all of them in steps, some of which are purged while the followers are stopped.
func (r *followTrial) deleteStudies() {
	r.stopRaces()
	for studies := range slices.Chunk(r.random.Perm(trialStudyCount), 4) {
		r.stopFollowers()
		for _, study := range studies {
			r.requireWrite(deletedVersion, listStudyKeys(study)...)
		}
		if r.random.IntN(2) == 0 {
			_, err := r.main.store.Purge(r.t.Context(), r.bucket, "studies/")
			requireNoError(r.t, err)
		}
		r.startFollowers()
		r.checkProperties(r.waitUntilCurrent())
	}
	r.confirmDeletes()
	r.writeStudies()
}

// rewriteSource gives every key a known version again.
func (r *followTrial) rewriteSource() {
	r.writeStudies()
	r.requireWrite(deletedVersion, renamedKeys...)
	for slide, keys := range trialSlides {
		r.requireWrite(deletedVersion, append([]string{slide + tile.CompletionMarker}, keys...)...)
	}
}

// loseSource runs lose while the followers are stopped, and requires that they delete nothing afterwards.
func (r *followTrial) loseSource(lose func()) {
	r.waitUntilMirrored()
	r.stopFollowers()
	expected := r.listVersions(r.backup, "studies/")
	lose()
	r.requireWrite(r.version, "new/tile")
	r.startFollowers()
	// A recovery may bring back tiles whose content is lost.
	now := time.Now()
	if backup := r.waitForBackup("the comparison has ended", func(backup status.Backup) bool {
		return backup.CompleteUntil.After(now) || backup.FailedTileCount > 0
	}); !strings.Contains(backup.Suspension, "the source refused the cursor") {
		r.t.Fatalf("the suspension is %q, expected a refused cursor", backup.Suspension)
	}
	r.requireVersions("studies/", expected)
	r.rewriteSource()
	r.confirmDeletes()
}

// recoverBackup loses tiles of the backup. The first reads that would restore them fail.
func (r *followTrial) recoverBackup() {
	r.waitUntilMirrored()
	r.stopFollowers()
	r.backup.recoverWithoutSSDs(r.t, len(r.backup.Nodes)-3)
	r.stored = nil
	r.isDenyingReads.Store(true)
	r.startFollowers()
	r.waitForBackup("the comparison has ended", func(backup status.Backup) bool {
		return backup.FailedTileCount > 0 || !backup.CompleteUntil.IsZero()
	})
	r.isDenyingReads.Store(false)
	if r.waitUntilCurrent().Suspension != "" {
		r.confirmDeletes()
	}
}

// failOver deletes the keys that the paused followers are about to write.
func (r *followTrial) failOver() {
	resume := r.pauseWrites()
	r.stopRaces()
	r.backup.administer(r.t, control.AdminRequest{Action: control.FailOver, Bucket: r.bucket})
	r.checkProperties(r.getBackup())
	var keys []string
	for slide, slideKeys := range trialSlides {
		keys = append(append(keys, slide+tile.CompletionMarker), slideKeys...)
	}
	r.putTiles(r.backup, "after the failover", keys...)
	var err error
	for _, result := range r.backup.store.DeleteBatch(r.t.Context(), r.bucket, keys) {
		err = errors.Join(err, result.Err)
	}
	requireNoError(r.t, err)
	expected := r.listVersions(r.backup, "")
	resume()
	for _, running := range r.followers {
		requireSuperseded(r.t, running.wait())
	}
	r.requireVersions("", expected)
	r.resetBackup()
	r.startFollowers()
	r.waitForComparison()
}
