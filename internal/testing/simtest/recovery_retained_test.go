package simtest

import (
	"bytes"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
)

// This file is the part of TestRandomRecoveries for a bucket with an undelete period.

// retainedHistory is what a randomRecovery needs to predict restores.
type retainedHistory struct {
	// snapshots has times at which no change was running.
	snapshots []time.Time
	// purgedAt has the end of the last purge of each key.
	purgedAt map[string]time.Time
	// firstUnpurged is the index of the first snapshot after all purges.
	firstUnpurged int
}

// hasUndeletePeriod selects a third of the seeds, from 13 to 18 on.
func hasUndeletePeriod(seed uint64) bool { return (seed-1)/6%3 == 2 }

func (r *randomRecovery) setUndeletePeriod(period time.Duration) {
	r.Require(r.client.SetBucketSettings(background, simcluster.Bucket, client.BucketSettings{UndeletePeriod: &period}))
}

func (r *randomRecovery) takeSnapshot() {
	if r.retained != nil {
		r.Sleep(snapshotMargin)
		r.retained.snapshots = append(r.retained.snapshots, r.Main.WallTime())
		r.Sleep(snapshotMargin)
	}
}

func (r *randomRecovery) recordPurge(prefix string) {
	if r.retained == nil {
		return
	}
	r.retained.firstUnpurged = len(r.retained.snapshots)
	for key := range r.versions {
		if strings.HasPrefix(key, prefix) {
			r.retained.purgedAt[key] = r.Main.WallTime()
		}
	}
}

// findVersion returns the index of the version of key at asOf.
func (r *randomRecovery) findVersion(key string, asOf time.Time) (index int) {
	for versions := r.versions[key]; index+1 < len(versions) && versions[index+1].acknowledgedAt.Before(asOf); {
		index++
	}
	return index
}

// deleteSlide deletes a whole slide, and may restore it to an earlier snapshot.
func (r *randomRecovery) deleteSlide(slide string) {
	r.deletePrefix(slide)
	snapshots := r.retained.snapshots[r.retained.firstUnpurged:]
	if len(snapshots) == 0 || r.random.IntN(2) == 0 {
		return
	}
	asOf := choose(r.random, snapshots[len(snapshots)-1], choose(r.random, snapshots...))
	r.takeSnapshot()
	counts, err := r.client.Restore(background, simcluster.Bucket, client.Selection{Prefix: slide}, asOf)
	r.logEvent("the restore of %s has the counts %+v", slide, counts)
	r.Require(err)
	for key, versions := range r.versions {
		if content := versions[r.findVersion(key, asOf)].content; strings.HasPrefix(key, slide) && content != nil {
			r.recordVersion(key, content)
		}
	}
}

// listUnreadableRetained returns the keys that `unreadable --tiles` prints as retained.
func (r *randomRecovery) listUnreadableRetained() map[string]bool {
	var output strings.Builder
	r.Require(r.newCommand(&output).PrintUnreadable(background, true))
	isListed := map[string]bool{}
	for line := range strings.Lines(output.String()) {
		if fields := strings.Fields(line); fields[len(fields)-1] == "retained" {
			key, err := strconv.Unquote(fields[1])
			r.Require(err)
			isListed[key] = true
		}
	}
	return isListed
}

// requireRestores restores the bucket to some snapshots, and then ends the undelete period.
func (r *randomRecovery) requireRestores() {
	for range 3 {
		r.requireRestore(choose(r.random, r.retained.snapshots...))
	}
	r.setUndeletePeriod(0)
}

// requireRestore requires that each key gets its version of asOf, unless the recovery has undone that. A content may be lost only
// if it was not sealed by the recovery's time, and `unreadable` must have listed it.
func (r *randomRecovery) requireRestore(asOf time.Time) {
	wasListed, isLost := r.listUnreadableRetained(), map[string]bool{}
	planned, err := r.client.PlanRestore(background, simcluster.Bucket, client.Selection{}, asOf, func(change client.RestoreChange) {
		isLost[change.Key] = change.Action == protocol.RestoreLost
	})
	r.Require(err)
	counts, err := r.client.Restore(background, simcluster.Bucket, client.Selection{}, asOf)
	r.logEvent("the restore as of %v has the counts %+v, and %d retained tiles were unreadable", asOf, counts, len(wasListed))
	if r.Require(err); counts != planned {
		r.Fatalf("the restore has the counts %+v, but its dry run %+v", counts, planned)
	}
	isDurable := map[string]bool{}
	for key, versions := range r.versions {
		intactUntil, last := r.intactUntil[key], r.findVersion(key, asOf)
		candidates := versions[min(last, r.findVersion(key, intactUntil)) : last+1]
		if asOf.Before(r.retained.purgedAt[key]) {
			candidates = versions // The key gets one of the states after the purge, unless that is undone.
		}
		isDurable[key] = len(candidates) == 1 && slices.ContainsFunc(versions, func(version tileVersion) bool {
			return bytes.Equal(version.content, candidates[0].content) && !version.sealedAt.IsZero() && version.sealedAt.Before(intactUntil)
		})
		if isLost[key] {
			continue // It stays as it is.
		}
		r.allowed[key] = nil
		for _, version := range candidates {
			r.allowed[key] = append(r.allowed[key], version.content)
		}
	}
	for _, key := range r.requireListed() {
		isLost[key] = true
		r.deleteTile(key)
	}
	r.requireListing()
	for _, key := range slices.Sorted(maps.Keys(isLost)) {
		if isLost[key] && (isDurable[key] || !wasListed[key]) {
			r.Fatalf("the content of %s as of %v is lost, with isDurable %t and wasListed %t", key, asOf, isDurable[key], wasListed[key])
		}
	}
}
