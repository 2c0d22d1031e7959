package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"stripeseal/client"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/command"
)

// An unreadable tile keeps its size, ETag and time, so a comparison of those takes it for up to date.
func TestImportRestoresUnreadableTiles(t *testing.T) {
	directory := t.TempDir()
	backupCluster, backup := startImportCluster(t, t.TempDir())
	cluster, restored := startImportCluster(t, directory)
	fillImportSource(t, backup)
	scoped := createCredential(t, cluster, "--verbs", "read,list,write,import", "--bucket", "slides")
	t.Setenv(sourceAccessKeyVariable, backupCluster.AccessKey)
	t.Setenv(sourceSecretKeyVariable, backupCluster.SecretKey)
	t.Setenv(command.AccessKeyVariable, scoped.AccessKey)
	t.Setenv(command.SecretKeyVariable, scoped.SecretKey)
	addresses := strings.Join(scoped.Addresses, ",")
	arguments := []string{"import", "--address", addresses, "s3://slides", "slides", "--source-endpoint", backupCluster.Nodes[0].S3Endpoint}
	runDataCommand(t, 0, arguments...)
	requireNoError(t, restored.CreateBucket(t.Context(), "other"))
	var others []client.Tile
	for index := range 3000 {
		others = append(others, client.Tile{Key: fmt.Sprint("slide/", index), Data: bytes.Repeat([]byte{1}, 1000)})
	}
	for _, result := range restored.Upload(t.Context(), "other", others) {
		requireNoError(t, result.Err)
	}
	hold := client.LegalHold{Prefix: "s2_files/", Name: "matter", Reason: "test"}
	requireNoError(t, restored.SetLegalHolds(t.Context(), "slides", hold))
	importer := dialCluster(t, scoped)
	if holds, err := importer.ListLegalHolds(t.Context(), "slides", ""); err != nil || len(holds) != 1 || holds[0].Reason != "" {
		t.Fatalf("the importer's listing returned %+v and %v, expected one hold without its reason", holds, err)
	}
	_, purgeErr := importer.Purge(t.Context(), "slides", "s1_files/")
	for name, err := range map[string]error{
		"release": importer.ReleaseLegalHolds(t.Context(), "slides", hold),
		"rule":    importer.SetBucketLifecycle(t.Context(), "slides", []client.LifecycleRule{{IsEnabled: true, Age: 1}}),
		"purge":   purgeErr,
	} {
		if !errors.Is(err, client.ErrDenied) {
			t.Fatalf("the importer's %s returned %v, expected ErrDenied", name, err)
		}
	}

	clustertest.WaitForSeal(t, restored, "other", "slide/")
	clustertest.WaitForSeal(t, restored, "slides", hold.Prefix)
	for index, member := range cluster.Nodes[:3] {
		requireNoError(t, cluster.KillNode(index))
		for _, path := range member.CapacityDevices {
			requireNoError(t, os.Remove(path))
		}
	}
	for index := range 3 {
		requireNoError(t, cluster.StartNode(index))
	}
	waitUntil(t, "all nodes are up, and tiles are unreadable", func() bool {
		if current, err := cluster.GetStatus(t.Context()); err != nil || current.ServingShardCount < current.ShardCount {
			return false
		}
		output, err := executeProgram(t, "unreadable", "--dir", directory)
		return err == nil && strings.Contains(output, "other") && strings.Contains(output, hold.Prefix)
	})
	if output := requireSuccess(t, "unreadable", "--address", addresses); strings.Contains(output, "other") {
		t.Fatalf("the importer of one bucket sees another:\n%s", output)
	}

	requireSubstring(t, runDataCommand(t, 1, arguments...), "is unreadable, and has the legal hold")
	requireNoError(t, restored.ReleaseLegalHolds(t.Context(), "slides", hold))
	runDataCommand(t, 0, arguments...)
	requireEqualBuckets(t, backup, restored)
}
