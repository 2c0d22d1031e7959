package simtest

import (
	"errors"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/knownbug"
	"stripeseal/internal/protocol"
	"stripeseal/internal/simcluster"
)

func TestKnownBugStaleClientMissesTheDeletionOfABucket(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "Head returned .*, and Delete <nil>, expected ErrNoSuchBucket", func(t *testing.T) {
		runTrial(t, simcluster.Options{}, func(r *trial) {
			stale := r.dialWriter("writer:1")
			r.Require(r.observer.client.DeleteBucket(background, scratchBucket))
			_, headErr := stale.Head(background, scratchBucket, "slide/0")
			deleteErr := stale.Delete(background, scratchBucket, "slide/0")
			if !errors.Is(headErr, client.ErrNoSuchBucket) || !errors.Is(deleteErr, client.ErrNoSuchBucket) {
				r.Fatalf("Head returned %v, and Delete %v, expected ErrNoSuchBucket", headErr, deleteErr)
			}
		})
	})
}

func TestKnownBugAbandonedBucketDeletionRefusesPuts(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "is being deleted", func(t *testing.T) {
		runTrial(t, simcluster.Options{}, func(r *trial) {
			writer := r.dialWriter("writer:1")
			r.changeBucket(protocol.BucketRequest{Action: protocol.BucketClose, Name: scratchBucket})
			r.Sleep(time.Second)
			r.Require(getError(writer.Put(background, scratchBucket, r.newTile("slide/1", 100))))
		})
	})
}
