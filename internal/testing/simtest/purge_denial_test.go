package simtest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/simcluster"
)

// Each seed has another subset of the verbs, the lock, a large object and an upload.
func TestDeniedPurgeChangesNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(32) {
		runTrial(t, simcluster.Options{Seed: seed, NodeCount: 5, ShardCount: 3}, func(r *trial) {
			owner, selection, verbs := r.observer.client, client.Selection{Prefix: "study"}, []clustermap.Verb{clustermap.VerbAdmin}
			isLocked, hasObject, hasUpload := seed&1 != 0, seed&2 != 0, seed&4 != 0
			for index, verb := range []clustermap.Verb{clustermap.VerbRead, clustermap.VerbDelete} {
				if seed&(8<<index) != 0 {
					verbs = append(verbs, verb)
				}
			}
			r.Require(owner.SetBucketSettings(background, simcluster.Bucket, client.BucketSettings{UndeletePeriod: new(day), IsLocked: isLocked}))
			r.Require(getError(owner.Put(background, simcluster.Bucket, r.newTile("study/label", 300))))
			r.Require(owner.Delete(background, simcluster.Bucket, "study/label"))
			object := newLargeObject("scan")
			if object.Key = "study-10/scan.svs"; hasObject {
				object.Key = "study/scan.svs"
			}
			r.Require(getError(owner.PutObject(background, simcluster.Bucket, object)))
			if hasUpload {
				r.Require(getError(owner.CreateUpload(background, simcluster.Bucket, "study/open.svs", client.Attributes{})))
			}
			describeState := func() string {
				retained, retainedErr := owner.ListRetained(background, simcluster.Bucket, selection)
				page, err := owner.ListUploads(background, simcluster.Bucket, client.ListUploadsOptions{})
				r.Require(errors.Join(retainedErr, err))
				return fmt.Sprintf("%d retained slides and %d uploads", len(retained), len(page.Uploads))
			}
			expected, expectedErr := describeState(), client.ErrDenied
			if !isLocked && (len(verbs) == 3 || !hasObject && !hasUpload) {
				expected, expectedErr = "0 retained slides and 0 uploads", nil
			}
			_, err := r.dialWithVerbs("PURGER", verbs...).PurgeName(background, simcluster.Bucket, selection.Prefix)
			if actual := describeState(); !errors.Is(err, expectedErr) || errors.Is(err, client.ErrUnknownOutcome) || actual != expected {
				r.Fatalf("the purge returned %v and left %s, expected %v and %s", err, actual, expectedErr, expected)
			}
		})
	}
}

func TestNoNodeWritesAPurgedKeyAgain(t *testing.T) {
	t.Parallel()
	const name = "jane-doe"
	for seed := range uint64(8) {
		runTrial(t, simcluster.Options{Seed: seed, NodeCount: 5, ShardCount: 3, IsThrottled: true}, func(r *trial) {
			owner := r.observer.client
			for index := range 2 + r.random.IntN(4) {
				object := newLargeObject(fmt.Sprint("version ", index))
				object.Key = fmt.Sprintf("study/%s/%d.svs", name, index/2)
				r.Require(getError(owner.PutObject(background, simcluster.Bucket, object)))
			}
			r.Require(getError(owner.DeletePrefix(background, simcluster.Bucket, "study/", time.Time{})))
			r.Require(getError(owner.Purge(background, simcluster.Bucket, "study/")))
			for range 8 {
				r.Sleep(15 * time.Second)
				for _, machine := range r.Machines {
					if found := machine.SSD.FindBytes([]byte(name)); len(found) > 0 {
						r.Fatalf("%s has the purged name at %v", machine.Address, found)
					}
				}
			}
		})
	}
}
