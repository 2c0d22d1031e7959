package main

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/clustertest"
)

// Only the first three nodes of the backup get the contents of the follower's cursor, queues and batches.
func TestFollowerRepairsItsAuditCopyAfterARecoveryOfTheBackup(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	mainCluster, main := startImportCluster(t, t.TempDir())
	backupCluster, backup := startImportCluster(t, t.TempDir())
	directory := backupCluster.Options.Directory
	requireNoError(t, backup.SetBucketSettings(ctx, "slides", client.BucketSettings{UndeletePeriod: new(time.Hour)}))
	requireNoError(t, errors.Join(backupCluster.KillNode(3), backupCluster.KillNode(4)))
	keys := createCredential(t, mainCluster, "--verbs", "read,list,audit")
	startFollower := func() (stop func()) {
		follower := newFollowCommand(t, backupCluster, mainCluster.Nodes[0].S3Endpoint, keys, "--copy", "purges", "--audit-bucket", "main-audit")
		follower.Stderr = t.Output()
		requireNoError(t, follower.Start())
		return func() { _, _ = follower.Process.Kill(), follower.Wait() }
	}
	hasReceipt := func() bool {
		return bytes.Contains(readAuditCopy(t, backup, "slides/log/"), []byte(`"action":"purge_receipt"`))
	}
	_, err := main.PurgeName(ctx, "slides", "study-1")
	requireNoError(t, err)
	stop := startFollower()
	waitUntil(t, "the receipt is copied", func() bool { return hasReceipt() && len(readAuditCopy(t, backup, "slides/cursor")) > 0 })
	stop()
	for _, index := range []string{"3", "4"} {
		requireSuccess(t, "cluster", "start-node", "--dir", directory, index)
	}
	clustertest.WaitForHealth(t, backupCluster, status.HealthOK, time.Minute)
	damaged := &recordedCluster{Cluster: backupCluster, t: t, directory: directory}
	damaged.killNodes(3, func(stateDirectory string) { requireNoError(t, os.RemoveAll(stateDirectory)) })
	damaged.startNodes(3)
	requireSuccess(t, "recover", "--dir", directory, "--yes")
	listLostTiles := func() string { return requireSuccess(t, "unreadable", "--dir", directory, "--tiles") }
	waitUntil(t, "the cursor, a queued purge and a batch are lost", func() bool {
		listing := listLostTiles()
		return strings.Contains(listing, "slides/cursor") && strings.Contains(listing, "slides/pending-purges/") && strings.Contains(listing, "slides/log/")
	})
	requireNoError(t, backup.SetBucketSettings(ctx, "slides", client.BucketSettings{UndeletePeriod: new(time.Second)}))
	requireSuccess(t, "backup", "reset", "--dir", directory, "--bucket", "slides", "--yes")
	defer startFollower()()
	waitUntil(t, "the purge is repeated, and the copy is whole", func() bool {
		page, err := backup.List(ctx, "main-audit", client.ListOptions{Prefix: "slides/pending-"})
		return err == nil && len(page.Tiles) == 0 && hasReceipt() && !strings.Contains(listLostTiles(), "main-audit")
	})
	requireSubstring(t, requireSuccess(t, "audit", "--dir", directory, "--action", "purge_receipt"), "slides/study-1")
}
