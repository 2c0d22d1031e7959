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

func TestStaleClientLearnsOfTheDeletionOfABucket(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(*client.Client) error{
		"Head":   func(stale *client.Client) error { return getError(stale.Head(background, scratchBucket, "slide/0")) },
		"Delete": func(stale *client.Client) error { return stale.Delete(background, scratchBucket, "slide/0") },
		"List": func(stale *client.Client) error {
			return getError(stale.List(background, scratchBucket, client.ListOptions{}))
		},
		"List of a slide": func(stale *client.Client) error {
			return getError(stale.List(background, scratchBucket, client.ListOptions{Prefix: "slide_files/0/"}))
		},
		"DeletePrefix": func(stale *client.Client) error {
			return getError(stale.DeletePrefix(background, scratchBucket, "slide_files/0/", time.Time{}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runTrial(t, simcluster.Options{}, func(r *trial) {
				stale := r.dialWriter("writer:1")
				r.Require(r.observer.client.DeleteBucket(background, scratchBucket))
				if err := call(stale); !errors.Is(err, client.ErrNoSuchBucket) {
					r.Fatalf("the call returned %v, expected ErrNoSuchBucket", err)
				}
			})
		})
	}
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
