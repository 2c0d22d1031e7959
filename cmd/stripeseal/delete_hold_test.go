package main

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

func TestDeleteOfAPartlyHeldNameDeletesNothing(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	admin := dialCluster(t, createCredential(t, cluster, "--verbs", "read,write,admin"))
	requireNoError(t, admin.CreateBucket(t.Context(), "slides"))
	keys := []string{"case-1.dzi", "case-1/report", "case-1_files/0/0_0.jpeg"}
	for _, key := range keys {
		_, err := admin.Put(t.Context(), "slides", client.Tile{Key: key})
		requireNoError(t, err)
	}
	requireNoError(t, admin.SetLegalHolds(t.Context(), "slides", client.LegalHold{Prefix: "case-1_files/", Name: "matter-7", Reason: "a court order"}))
	requireFailure(t, "matter-7", "delete", "--dir", cluster.Options.Directory, "--bucket", "slides", "--prefix", "case-1")
	dryRun := []string{"delete", "--dry-run", "--dir", cluster.Options.Directory, "--bucket", "slides"}
	for _, flags := range []string{"--prefix case-1", "--prefix case-1_files/0/", "--prefix case --partial", "--all"} {
		requireFailure(t, "matter-7", slices.Concat(dryRun, strings.Fields(flags))...)
	}
	requireSubstring(t, requireSuccess(t, append(dryRun, "--prefix", "case-1/")...), "would delete 1 tiles")
	for _, result := range admin.HeadBatch(t.Context(), "slides", keys) {
		requireNoError(t, result.Err)
	}
	deleter := dialCluster(t, createCredential(t, cluster, "--verbs", "delete"))
	requireNoError(t, deleter.CheckDeletable(t.Context(), client.LegalHold{Bucket: "slides", Prefix: "case"}))
	if err := deleter.CheckDeletable(t.Context(), client.LegalHold{Bucket: "slides", Prefix: "case-1"}); !errors.Is(err, client.ErrLegalHold) {
		t.Errorf("CheckDeletable returned %v, expected ErrLegalHold", err)
	}
}

// A leader ends a retention about a second later than the local clock does.
func TestDeleteAtTheEndOfARetentionDeletesAllOrNothing(t *testing.T) {
	t.Parallel()
	const retention = 2 * time.Second
	cluster := clustertest.Start(t, localcluster.Options{})
	admin := dialCluster(t, createCredential(t, cluster, "--verbs", "read,write,admin"))
	requireNoError(t, admin.CreateBucket(t.Context(), "slides"))
	requireNoError(t, admin.SetBucketSettings(t.Context(), "slides", client.BucketSettings{Retention: new(retention)}))
	keys := []string{"case-1.dzi", "case-1_files/0/0_0.jpeg"}
	for _, key := range keys {
		_, err := admin.Put(t.Context(), "slides", client.Tile{Key: key})
		requireNoError(t, err)
		time.Sleep(retention)
	}
	_, deleteErr := executeProgram(t, "delete", "--dir", cluster.Options.Directory, "--bucket", "slides", "--prefix", "case-1")
	for _, result := range admin.HeadBatch(t.Context(), "slides", keys) {
		if errors.Is(result.Err, client.ErrNotFound) != (deleteErr == nil) {
			t.Errorf("the delete returned %v, and a head %v", deleteErr, result.Err)
		}
	}
}
