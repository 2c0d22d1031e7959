package simtest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/testing/faulttest/history"
	"stripeseal/internal/testing/simcluster"
)

const (
	undeleteBucket   = "undelete"
	restoreSeedCount = 8
	// snapshotMargin separates a snapshot from the changes around it, whose leaders may have wrong clocks.
	snapshotMargin = clock.Tolerance + 100*time.Millisecond
	// maxCompletionCount is the snapshots whose completions are checked.
	maxCompletionCount = 3
	// maxHistoryBytes bounds what one slideHistory writes.
	maxHistoryBytes = 3 << 20
)

// modelTile is what a key must have. modifiedAt is zero until a listing has shown it.
type modelTile struct {
	content    []byte
	note       string
	modifiedAt time.Time
}

type slideSnapshot struct {
	takenAt time.Time
	tiles   map[string]modelTile
}

// slideHistory is the model of the keys of one name, which only one client changes. That repeats each call until it
// succeeds, so the state is always known.
type slideHistory struct {
	*trial
	sender    *caller
	name      string
	period    time.Duration
	tiles     map[string]modelTile
	snapshots []slideSnapshot
	// contentStarts has all written contents, which the purge of the main bucket does not erase.
	contentStarts map[history.Value]contentStart
	writtenBytes  int
	// completions has the state of the slide at the times of the latest snapshots, which its record still tells.
	completions map[time.Time]bool
	// purgedAt is the end of the last purge of the name.
	purgedAt time.Time
	// omitsPurgedTiles means that a test has removed purged tiles from the snapshots.
	omitsPurgedTiles bool
}

// restoreWorkload changes and restores slides of a bucket with an undelete period.
type restoreWorkload struct {
	*workload
	histories []*slideHistory
}

func (r *trial) setUndeletePeriod(period time.Duration) {
	r.T.Helper()
	r.waitUntil(func() error {
		return r.observer.client.SetBucketSettings(background, undeleteBucket, client.BucketSettings{UndeletePeriod: &period})
	})
}

func (r *trial) newSlideHistory(sender *caller, name string, period time.Duration) *slideHistory {
	return &slideHistory{
		trial: r, sender: sender, name: name, period: period, tiles: map[string]modelTile{}, completions: map[time.Time]bool{},
		contentStarts: map[history.Value]contentStart{},
	}
}

// startRestores needs feature level 3.
func (w *workload) startRestores(maxPause time.Duration) *restoreWorkload {
	restores, period := &restoreWorkload{workload: w}, choose(w.random, 5*time.Second, 15*time.Second, time.Hour)
	w.Require(w.observer.client.CreateBucket(background, undeleteBucket))
	w.setUndeletePeriod(period)
	w.Sleep(snapshotMargin)
	// The first name starts the second, which it does not select.
	for index, name := range []string{"case-1", "case-10"} {
		added := w.newSlideHistory(w.callers[index], name, period)
		restores.histories = append(restores.histories, added)
		w.startLoop(added.sender, maxPause, func(ctx context.Context, _ *caller) { added.runStep(ctx) })
	}
	return restores
}

// repeatCall calls call until it succeeds. ctx may cancel the first attempt.
func (h *slideHistory) repeatCall(ctx context.Context, call func(context.Context) error) {
	for deadline := h.World.Now() + 10*convergenceTimeout; ; ctx = background {
		err := call(ctx)
		if err == nil {
			return
		} else if errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrDenied) || h.World.Now() > deadline {
			h.Fatalf("a call for %s returned %v", h.name, err)
		}
		sched.Sleep(h.sender.process, 200*time.Millisecond)
	}
}

func (h *slideHistory) listSlideKeys() []string {
	keys := []string{h.name + "_files/_SUCCESS", h.name + "_files/9/\x00"}
	for index := range 40 {
		keys = append(keys, fmt.Sprintf("%s_files/%d/%d_0", h.name, index%3, index))
	}
	return keys
}

func (h *slideHistory) drawKeys() []string {
	candidates := append(h.listSlideKeys(), h.name+".dzi", h.name+"/labels/0")
	h.random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	return candidates[:choose(h.random, 1, 3, 12, len(candidates))]
}

func newNote(note string) client.Attributes {
	return client.Attributes{Metadata: map[string]string{"note": note}}
}

// newTile is that of the trial, for a content that the purge of the main bucket does not erase.
func (h *slideHistory) newTile(key string, size int) client.Tile {
	created := h.trial.newTile(key, size)
	if value := history.ConvertMD5(*created.MD5); size > 0 {
		h.contentStarts[value] = h.trial.contentStarts[value]
		delete(h.trial.contentStarts, value)
	}
	return created
}

// newSlide is that of the trial, for tiles of undeleteBucket.
func (h *slideHistory) newSlide(name string, count int) []client.Tile {
	tiles := h.trial.newSlide(name, count)
	for _, created := range tiles {
		value := history.ConvertMD5(*created.MD5)
		h.contentStarts[value], h.undeleteContentStarts[value] = h.trial.contentStarts[value], h.trial.contentStarts[value]
		delete(h.trial.contentStarts, value)
	}
	return tiles
}

func (h *slideHistory) putTiles(ctx context.Context, keys []string, put func(context.Context, string, []client.Tile) []client.Result) {
	var tiles []client.Tile
	isBackdated := h.drawBool(0.2)
	for _, key := range keys {
		added, note := h.newTile(key, choose(h.random, 0, 300, 6000, 6000, 9000)), fmt.Sprint(h.random.IntN(100))
		if added.Attributes = newNote(note); isBackdated {
			added.ModifiedAt = time.UnixMilli(1 + h.random.Int64N(1e9))
		}
		tiles, h.tiles[key] = append(tiles, added), modelTile{added.Data, note, added.ModifiedAt}
		h.writtenBytes += len(added.Data)
	}
	h.repeatCall(ctx, func(ctx context.Context) error { return findResultError(put(ctx, undeleteBucket, tiles)) })
}

func findResultError(results []client.Result) (err error) {
	for _, result := range results {
		err = cmp.Or(err, result.Err)
	}
	return err
}

func (h *slideHistory) putLargeObject(ctx context.Context) {
	key, content := h.name+"/scan.tiff", h.newTile("", h.sender.client.GetMaxTileSize()+1).Data
	h.tiles[key], h.writtenBytes = modelTile{content: content}, h.writtenBytes+len(content)
	h.repeatCall(ctx, func(ctx context.Context) error {
		return getError(h.sender.client.PutObject(ctx, undeleteBucket, newObject(key, content)))
	})
}

func (h *slideHistory) setAttributes(ctx context.Context) {
	key, note := choose(h.random, slices.Sorted(maps.Keys(h.tiles))...), fmt.Sprint("changed-", h.random.IntN(100))
	h.tiles[key] = modelTile{content: h.tiles[key].content, note: note}
	h.repeatCall(ctx, func(ctx context.Context) error {
		return getError(h.sender.client.SetAttributes(ctx, undeleteBucket, key, newNote(note), client.Condition{}))
	})
}

func (h *slideHistory) deleteKeys(ctx context.Context, keys []string) {
	maps.DeleteFunc(h.tiles, func(key string, _ modelTile) bool { return slices.Contains(keys, key) })
	h.repeatCall(ctx, func(ctx context.Context) error {
		return findResultError(h.sender.client.DeleteBatch(ctx, undeleteBucket, keys))
	})
}

func (h *slideHistory) deletePrefix(ctx context.Context, prefix string) {
	maps.DeleteFunc(h.tiles, func(key string, _ modelTile) bool { return strings.HasPrefix(key, prefix) })
	h.repeatCall(ctx, func(ctx context.Context) error {
		return getError(h.sender.client.DeletePrefix(ctx, undeleteBucket, prefix, time.Time{}))
	})
}

func (h *slideHistory) deleteAll() {
	keys, prefixes := tile.Scope(h.name).Expand()
	h.deleteKeys(background, keys)
	for _, prefix := range prefixes {
		h.deletePrefix(background, prefix)
	}
}

// deleteIdleSlide deletes a slide that has had time to get a slide index, and often undoes that.
func (h *slideHistory) deleteIdleSlide(ctx context.Context) {
	if keys := h.listSlideKeys(); len(h.tiles) < len(keys)/2 && h.writtenBytes < maxHistoryBytes {
		h.putTiles(ctx, keys, h.sender.client.Upload)
		sched.Sleep(h.sender.process, time.Second)
	}
	if h.drawBool(0.5) {
		h.putTiles(ctx, h.listSlideKeys()[:1], h.sender.client.PutBatch)
	}
	h.takeSnapshot()
	h.deletePrefix(ctx, h.name+"_files/")
	intact := h.snapshots[len(h.snapshots)-1]
	if h.drawBool(0.5) {
		h.takeSnapshot()
	}
	if h.drawBool(0.6) {
		h.restoreSnapshot(ctx, intact)
	}
}

func (h *slideHistory) runStep(ctx context.Context) {
	switch draw := h.random.IntN(100); {
	case draw < 25 && h.writtenBytes < maxHistoryBytes:
		h.putTiles(ctx, h.drawKeys(), choose(h.random, h.sender.client.PutBatch, h.sender.client.Upload))
	case draw < 31 && h.writtenBytes < maxHistoryBytes:
		h.putLargeObject(ctx)
	case draw < 39 && len(h.tiles) > 0:
		h.setAttributes(ctx)
	case draw < 47:
		h.deleteKeys(ctx, h.drawKeys())
	case draw < 55:
		h.deletePrefix(ctx, h.name+choose(h.random, "_files/", "_files/1/", "/"))
	case draw < 58 && h.name == "case-1":
		// A canceled purge may still run. The delayed requests of a finished one must erase no later version.
		h.repeatCall(background, func(ctx context.Context) error {
			return getError(h.sender.client.PurgeName(ctx, undeleteBucket, h.name))
		})
		h.purgedAt = h.Main.WallTime()
		h.coverage["purged retained tiles"]++
	case draw < 68:
		h.deleteIdleSlide(ctx)
	case draw < 78 || len(h.snapshots) == 0:
		h.takeSnapshot()
	default:
		h.restoreSnapshot(ctx, choose(h.random, h.snapshots...))
	}
}

// takeSnapshot also compares the tiles with the model.
func (h *slideHistory) takeSnapshot() {
	h.verifyTiles()
	sched.Sleep(h.sender.process, snapshotMargin)
	h.snapshots = append(h.snapshots, slideSnapshot{h.Main.WallTime(), maps.Clone(h.tiles)})
	h.completions[h.snapshots[len(h.snapshots)-1].takenAt] = h.readCompletion()
	if len(h.snapshots) > maxCompletionCount {
		delete(h.completions, h.snapshots[len(h.snapshots)-maxCompletionCount-1].takenAt)
	}
	sched.Sleep(h.sender.process, snapshotMargin)
}

func (h *slideHistory) readCompletion() bool {
	var states []client.SlideState
	h.repeatCall(background, func(ctx context.Context) (err error) {
		states, err = h.sender.client.ReadSlideStates(ctx, undeleteBucket, []string{h.name + "_files/"})
		return err
	})
	return states[0].IsComplete
}

// verifyCompletion follows a restore that has given all keys their state of snapshot. A slide that was complete before it may
// stay so, if it had the same tiles.
func (h *slideHistory) verifyCompletion(snapshot slideSnapshot, wasComplete bool) {
	expected, isKnown := h.completions[snapshot.takenAt]
	if isComplete := h.readCompletion(); isKnown && isComplete != expected && (expected || !wasComplete) {
		h.Fatalf("after the restore of %s as of %v, its completion is %t, expected %t", h.name, snapshot.takenAt, isComplete, expected)
	} else if isKnown && isComplete {
		h.coverage["restored a completion"]++
	}
}

// restoreSnapshot requires that each key gets its state of snapshot, or stays as it is and is counted. That needs a purge, or
// a wrong clock and a shutdown of all nodes.
func (h *slideHistory) restoreSnapshot(ctx context.Context, snapshot slideSnapshot) {
	selection := choose(h.random, client.Selection{Prefix: h.name}, client.Selection{Prefix: h.name + "_files/1", IsPartial: true})
	isExpired, isPurged, attemptCount := false, snapshot.takenAt.Before(h.purgedAt), 0
	wasComplete := h.readCompletion()
	var counts client.RestoreCounts
	h.repeatCall(ctx, func(ctx context.Context) (err error) {
		attemptCount++
		counts, err = h.sender.client.Restore(ctx, undeleteBucket, selection, snapshot.takenAt)
		isOld := h.Main.WallTime().Sub(snapshot.takenAt) > h.period-snapshotMargin
		if isExpired = errors.Is(err, client.ErrInvalid) && isOld; isExpired || h.maxWrongClockCount > maxWrongClockCount {
			return nil
		}
		// The contents and details that a fault has made unreadable return.
		if err == nil && (counts.UnknownCount > 0 && !isPurged && !h.mayHaveDateErrors() || counts.LostCount > 0 && h.hasUnmountedDisks) {
			if h.coverage["injected a fault"] == 0 {
				h.Fatalf("without a fault, the restore of %+v as of %v has the counts %+v", selection, snapshot.takenAt, counts)
			}
			return fmt.Errorf("the restore has the counts %+v", counts)
		}
		return err
	})
	if h.maxWrongClockCount > maxWrongClockCount {
		h.deleteAll() // Most clocks have been wrong, so the cluster time was not the model's.
		return
	}
	if isExpired {
		h.snapshots = slices.DeleteFunc(h.snapshots, func(other slideSnapshot) bool { return !other.takenAt.After(snapshot.takenAt) })
		if h.coverage["refused a restore after the period"]++; attemptCount > 1 {
			h.deleteAll() // An earlier attempt may have restored some keys.
		}
		return
	}
	if counts.DeniedCount+counts.LostCount > 0 || counts.MayLackPurgedTiles && !isPurged && !h.omitsPurgedTiles && !h.mayHaveDateErrors() {
		h.Fatalf("the restore of %+v as of %v has the counts %+v", selection, snapshot.takenAt, counts)
	}
	if keptCount := h.applyRestore(selection, snapshot, isPurged && counts.MayLackPurgedTiles); keptCount > counts.UnknownCount {
		h.Fatalf("the restore of %+v as of %v has left %d keys in another state, but has the counts %+v", selection, snapshot.takenAt, keptCount, counts)
	}
	if !selection.IsPartial && counts.UnknownCount == 0 && !isPurged {
		h.verifyCompletion(snapshot, wasComplete)
	}
	h.coverage["restore left an unknown key"] += counts.UnknownCount
	h.logEvent("restored %+v as of %v: %+v", selection, snapshot.takenAt, counts)
	h.coverage["restored a tile"] += counts.RestoredCount
	h.coverage["restore deleted a tile"] += counts.DeletedCount
	h.verifyTiles()
}

// applyRestore gives the selected keys of the model their state of snapshot, if the listing has that. It returns the number of
// the others, which verifyTiles then requires to be unchanged. With isPurged, that omits the absent ones, of which no record may be left.
func (h *slideHistory) applyRestore(selection client.Selection, snapshot slideSnapshot, isPurged bool) (keptCount int) {
	listed, keys := map[string]client.Info{}, slices.Concat(slices.Collect(maps.Keys(h.tiles)), slices.Collect(maps.Keys(snapshot.tiles)))
	for _, info := range h.listTiles() {
		listed[info.Key] = info
	}
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		info, exists := listed[key]
		switch past, existed := snapshot.tiles[key]; {
		case !selection.Contains(key):
		case !exists && !existed:
			delete(h.tiles, key)
		case exists && existed && info.ModifiedAt.Equal(past.modifiedAt) && info.Attributes.Metadata["note"] == past.note:
			h.tiles[key] = past
		case exists || !isPurged:
			h.logEvent("%q has the time %v with exists %v, and had %v with existed %v", key, info.ModifiedAt, exists, past.modifiedAt, existed)
			keptCount++
		}
	}
	return keptCount
}

func (h *slideHistory) listTiles() []client.Info {
	var page client.ListPage
	h.repeatCall(background, func(ctx context.Context) (err error) {
		page, err = h.sender.client.List(ctx, undeleteBucket, client.ListOptions{Prefix: h.name, Limit: math.MaxInt32})
		return err
	})
	return page.Tiles
}

// verifyTiles compares the listing and the contents with the model, and adds the missing times to that.
func (h *slideHistory) verifyTiles() {
	var keys, smallKeys []string
	for _, info := range h.listTiles() {
		if !tile.Scope(h.name).Contains(info.Key) {
			continue
		}
		expected, exists := h.tiles[info.Key]
		if expected.modifiedAt.IsZero() {
			expected.modifiedAt = info.ModifiedAt
		}
		if !exists || info.Size != len(expected.content) || info.Attributes.Metadata["note"] != expected.note || !info.ModifiedAt.Equal(expected.modifiedAt) {
			h.Fatalf("the listing has %+v, but the model has exists %v, %d bytes, note %q and time %v", info, exists, len(expected.content), expected.note, expected.modifiedAt)
		}
		if keys, h.tiles[info.Key] = append(keys, info.Key), expected; info.IsLarge() {
			h.verifyLargeObject(info.Key)
		} else {
			smallKeys = append(smallKeys, info.Key)
		}
	}
	if expected := slices.Sorted(maps.Keys(h.tiles)); !slices.Equal(keys, expected) {
		h.Fatalf("the listing has the keys %q, expected %q", keys, expected)
	}
	h.repeatCall(background, func(ctx context.Context) error {
		results := h.sender.client.GetBatch(ctx, undeleteBucket, smallKeys)
		for index, result := range results {
			if errors.Is(result.Err, client.ErrNotFound) || result.Err == nil && !bytes.Equal(result.Data, h.tiles[smallKeys[index]].content) {
				h.Fatalf("the get of %q returned %v and another content than the model has", smallKeys[index], result.Err)
			}
		}
		return findResultError(results)
	})
}

func (h *slideHistory) verifyLargeObject(key string) {
	h.repeatCall(background, func(ctx context.Context) error {
		reader, _, err := h.sender.client.OpenObject(ctx, undeleteBucket, key)
		if err != nil {
			return err
		}
		defer reader.Close()
		content, err := io.ReadAll(reader)
		if errors.Is(err, client.ErrChanged) || err == nil && !bytes.Equal(content, h.tiles[key].content) {
			h.Fatalf("the read of the large object %q returned %v and another content than the model has", key, err)
		}
		return err
	})
}

// verifyRestores restores some snapshots, and then deletes the bucket, after which no retained byte may remain.
func (w *restoreWorkload) verifyRestores() {
	w.T.Helper()
	w.WaitUntilHealthy()
	for _, slide := range w.histories {
		slide.sender = w.observer
		slide.verifyTiles()
		for count := 0; count < 3 && len(slide.snapshots) > 0; count++ {
			slide.restoreSnapshot(background, choose(w.random, slide.snapshots...))
		}
		slide.deleteAll()
	}
	if w.drawBool(0.3) {
		result, err := w.observer.client.Purge(background, undeleteBucket, "")
		w.Require(err)
		for _, slide := range w.histories {
			w.requireErased(slide.contentStarts, result.PendingNodes)
		}
	}
	w.setUndeletePeriod(0)
	w.waitUntil(func() error { return w.observer.client.DeleteBucket(background, undeleteBucket) })
}

// mayHaveDateErrors reports whether the nodes may have been unable to tell which of their clocks are right.
func (r *trial) mayHaveDateErrors() bool { return r.maxWrongClockCount > 0 && r.hasShutDown }

// countWrongClocks follows each fault and each change of a clock.
func (r *trial) countWrongClocks() {
	r.hasShutDown = r.hasShutDown || !slices.ContainsFunc(r.Machines, (*simcluster.Machine).IsRunning)
	isRight := func(machine *simcluster.Machine) bool { return machine.Process.WallClockOffset == 0 }
	r.maxWrongClockCount = max(r.maxWrongClockCount, len(slices.DeleteFunc(slices.Clone(r.Machines), isRight)))
}

// misadjustTwoClocks gives two machines the same wrong time, and stops a third.
func (n *round) misadjustTwoClocks(*simcluster.Machine) {
	offset := choose(n.random, 10*time.Minute, 400*day) * choose[time.Duration](n.random, -1, 1)
	machines := n.chooseMachines(3)
	setClockOffsets([]*simcluster.Machine{n.claimWrongClock(machines[0]), n.claimWrongClock(machines[1])}, offset)
	n.crashMachine(machines[2])
}

// unmountDisks takes the capacity disks of three machines out of service, until remount is called.
func (r *trial) unmountDisks(machines []*simcluster.Machine) (remount func()) {
	setUnmounted := func(isUnmounted bool) {
		for _, machine := range machines {
			machine.AreDisksUnmounted = isUnmounted
			machine.StartReload()
		}
	}
	r.hasUnmountedDisks = true
	setUnmounted(true)
	return func() {
		setUnmounted(false)
		r.WaitUntilHealthy()
	}
}

// TestRestoresUnderRandomFaults restores more often than TestRandomFaults.
func TestRestoresUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runLatestLevelSeeds(t, restoreSeedCount, 7, func(r *trial, faults []fault) {
		r.idleReader = &caller{trial: r, process: r.Main, client: r.Dial(r.Main, "reader:1")}
		load := &workload{trial: r, callers: []*caller{r.newCaller("caller-1:1"), r.newCaller("caller-2:1")}}
		restores := load.startRestores(200 * time.Millisecond)
		r.Sleep(10 * time.Second)
		r.hasLifecycleRules = true // At most two clocks are then wrong.
		faults = slices.DeleteFunc(faults, func(candidate fault) bool { return candidate.name == "common clock step" })
		r.runRound(append(faults, fault{"two wrong clocks", 8, (*round).misadjustTwoClocks}), load.callers)
		r.Sleep(5 * time.Second)
		remount := r.unmountDisks((&round{trial: r}).chooseMachines(3))
		r.Sleep(10 * time.Second)
		remount()
		r.Sleep(5 * time.Second)
		load.stopCallers()
		r.Sleep(max(maxMessageDelay, r.lastDeliveryAt-r.World.Now()))
		restores.verifyRestores()
		r.verifyCluster()
		r.T.Logf("%d restored tiles, %d unknown keys, %d completions, %d splits, %d compactions; blocks: %d deletes, %d restores, %d copies", r.coverage["restored a tile"],
			r.coverage["restore left an unknown key"], r.coverage["restored a completion"], r.coverage["shard has split"], r.coverage["finished a job: compaction"], r.coverage["retaining blocks"],
			r.coverage["restoring retained blocks"], r.coverage["copied retained blocks"])
	})
}
