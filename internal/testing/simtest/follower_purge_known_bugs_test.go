package simtest

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// The follower stops after the first page of its search for deletes.
func TestKnownBugCursorOfAStoppedFollowerKeepsAPurgedName(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the stored cursor has a purged name", func(t *testing.T) {
		runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
			owner, request := r.observer.client, newFollowerRequest(followedBucket, 1, 1)
			r.Require(errors.Join(owner.CreateBucket(background, followedBucket), getError(owner.UpdateFollower(background, request))))
			tiles := make([]client.Tile, 1200)
			for index := range tiles {
				tiles[index].Key = fmt.Sprintf("study/patient-%d/0", index)
			}
			for _, result := range owner.PutBatch(background, followedBucket, tiles) {
				r.Require(result.Err)
			}
			page, err := owner.ReadChanges(background, followedBucket, client.ChangeOptions{IsPresentOnly: true})
			if r.Require(err); !page.HasMore {
				r.Fatalf("the first page has all %d slides, expected an unfinished listing", len(page.Changes))
			}
			request.IsClaim, request.Follower.Progress.DeleteScans = false, []clustermap.DeleteScan{{Cursor: page.Cursor}}
			request.Follower.Sequence++
			r.Require(getError(owner.UpdateFollower(background, request)))
			r.Require(getError(owner.DeletePrefix(background, followedBucket, "study/", time.Time{})))
			r.Require(getError(owner.Purge(background, followedBucket, "study/")))
			request.IsClaim = true
			record, err := owner.UpdateFollower(background, request)
			r.Require(err)
			for _, scan := range record.Progress.DeleteScans {
				cursor, err := base64.RawURLEncoding.DecodeString(scan.Cursor)
				if r.Require(err); bytes.Contains(cursor, []byte("patient-")) {
					r.Fatalf("the stored cursor has a purged name: %q", cursor)
				}
			}
		})
	})
}
