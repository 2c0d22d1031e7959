package simtest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/simcluster"
)

func TestHoldDuringPrefixDeleteIsNotReportedAsWithoutEffect(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		store, tiles := r.observer.client, make([]client.Tile, 10000)
		for index := range tiles {
			tiles[index].Key = fmt.Sprint("slide/", index)
		}
		for _, result := range store.PutBatch(background, simcluster.Bucket, tiles) {
			r.Require(result.Err)
		}
		// The hold is set between two slices.
		ctx := router.WithFenceCheck(background, func() error {
			if _, err := store.Head(background, simcluster.Bucket, tiles[0].Key); errors.Is(err, client.ErrNotFound) {
				r.Require(store.SetLegalHolds(background, simcluster.Bucket, client.LegalHold{Name: "case", Reason: "test", Prefix: "slide/"}))
			}
			return nil
		})
		count, err := store.DeletePrefix(ctx, simcluster.Bucket, "slide/", time.Time{})
		if count == 0 || !errors.Is(err, client.ErrUnknownOutcome) || errors.Is(err, client.ErrDenied) {
			r.Fatalf("DeletePrefix returned %d and %v, expected some deletes and only ErrUnknownOutcome", count, err)
		}
		if count, err = store.DeletePrefix(background, simcluster.Bucket, "slide/", time.Time{}); count != 0 || !errors.Is(err, client.ErrLegalHold) {
			r.Fatalf("the second DeletePrefix returned %d and %v, expected 0 and ErrLegalHold", count, err)
		}
	})
}
