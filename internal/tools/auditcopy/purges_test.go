package auditcopy

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

func TestRecordIDHasTheKeyOfItsBatch(t *testing.T) {
	const key = "2027-01-10/18/04/05_1799604240_acts_3_00000000000000ab"
	if parsed := parseBatchKey(formatRecordID(key, 12)); parsed != key {
		t.Fatalf("the batch key is %q, expected %q", parsed, key)
	}
}

// A purge that was queued long ago must not erase what has been deleted since.
func TestPurgeWaitsForRetainedTilesAndHolds(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	requireNoError := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	config := clustertest.Start(t, localcluster.Options{}).GetClientConfig()
	config.Timeout = time.Minute
	store, err := client.Dial(ctx, config)
	requireNoError(err)
	defer store.Close()
	requireNoError(store.CreateBucket(ctx, "audit"), store.CreateBucket(ctx, "slides"),
		store.SetBucketSettings(ctx, "slides", client.BucketSettings{UndeletePeriod: new(time.Hour)}),
		store.SetLegalHolds(ctx, "slides", client.LegalHold{Prefix: "held/", Name: "case", Reason: "test"}))
	_, err = store.Put(ctx, "slides", client.Tile{Key: "retained/1", Data: []byte("pixels")})
	requireNoError(err, store.Delete(ctx, "slides", "retained/1"))
	_, err = store.Put(ctx, "slides", client.Tile{Key: "denied/a/1", Data: []byte("pixels")})
	requireNoError(err)
	copier := Copier{
		Store: store, Logger: slog.New(slog.DiscardHandler), AuditBucket: "audit", SourceBucket: "slides", DestinationBucket: "slides", RepeatsPurges: true,
	}
	purgedAt := time.Now().Add(-2 * time.Hour)
	for _, prefix := range []string{"retained/", "held/", "denied/a/", "denied/free/"} {
		event := audit.Event{Action: audit.ActionPurgeReceipt, Bucket: "slides", Slide: prefix, Detail: "{}"}
		requireNoError(copier.queuePurge(ctx, &audit.Record{LastAt: purgedAt, Event: event}, prefix))
	}
	for index, deletedUntil := range []time.Time{purgedAt.Add(-time.Second), time.Now()} {
		requireNoError(copier.RepeatPurges(ctx, deletedUntil, []string{"denied/"}))
		pending, listError := store.List(ctx, "audit", client.ListOptions{Prefix: copier.getKey(purgeDirectory)})
		retained, err := store.ListRetained(ctx, "slides", client.Selection{})
		if requireNoError(listError, err); len(pending.Tiles) != 4-index || len(retained) != 1 {
			t.Fatalf("%d purges are pending and %d slides retained, expected %d and 1", len(pending.Tiles), len(retained), 4-index)
		}
	}

	// The first fence check of this purge follows its look at the retained tiles.
	event := audit.Event{Action: audit.ActionPurgeReceipt, Bucket: "slides", Slide: "racing/", Detail: "{}"}
	_, err = store.Put(ctx, "slides", client.Tile{Key: "racing/1", Data: []byte("pixels")})
	requireNoError(err, copier.queuePurge(ctx, &audit.Record{LastAt: purgedAt, Event: event}, "racing"))
	requireNoError(copier.RepeatPurges(router.WithFenceCheck(ctx, sync.OnceValue(func() error { return store.Delete(ctx, "slides", "racing/1") })), time.Now(), nil))
	if retained, err := store.ListRetained(ctx, "slides", client.Selection{Prefix: "racing/"}); err != nil || len(retained) != 1 {
		t.Fatalf("the retained slides are %+v with %v, expected the one that was deleted during the purge", retained, err)
	}
}
