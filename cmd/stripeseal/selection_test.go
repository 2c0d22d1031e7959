package main

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

func TestANameSelectsOneStudy(t *testing.T) {
	t.Parallel()
	directory, ctx := t.TempDir(), t.Context()
	cluster := clustertest.Start(t, localcluster.Options{Directory: directory, ChunkSize: 128 << 10, JournalSize: 128 << 20})
	requireError := func(name string, err, expected error) {
		t.Helper()
		if !errors.Is(err, expected) {
			t.Fatalf("%s: error is %v, expected %v", name, err, expected)
		}
	}
	dial := func(config client.Config) *client.Client {
		connection, err := client.Dial(ctx, config)
		requireError("Dial", err, nil)
		t.Cleanup(func() { connection.Close() })
		return connection
	}
	runOnBucket := func(expectedExitCode int, arguments ...string) string {
		t.Helper()
		return runDataCommand(t, expectedExitCode, append(arguments, "--dir", directory, "--bucket", "slides")...)
	}
	config := cluster.GetClientConfig()
	admin := dial(config)
	requireError("CreateBucket", admin.CreateBucket(ctx, "slides"), nil)
	own := []string{"study-1", "study-1.dzi", "study-1/slide/0/0", "study-1_files/0/0_0.jpeg"}
	others := []string{"study-10/slide/0/0", "study-11.dzi", "study-1.dzi.old", "study-1_b/a"}
	for _, key := range append(own, others...) {
		_, err := admin.Put(ctx, "slides", client.Tile{Key: key, Data: []byte(key)})
		requireError("Put", err, nil)
	}

	keys := parseKeys(runOnBucket(0, "credential", "create", "--verbs", "read,list,delete", "--prefix", "study-1"))
	config.AccessKey, config.SecretKey = keys[0], keys[1]
	scoped := dial(config)
	token := strings.TrimSpace(runDataCommand(t, 0, "token", "--dir", directory, "slides", "study-1"))
	for _, key := range own {
		waitForStatusCode(t, http.StatusOK, nil, cluster.Nodes[0].S3Endpoint+"/slides/"+key+"?"+token)
	}
	for _, key := range others {
		waitForStatusCode(t, http.StatusForbidden, nil, cluster.Nodes[0].S3Endpoint+"/slides/"+key+"?"+token)
		_, _, err := scoped.Get(ctx, "slides", key)
		requireError("Get of "+key, err, client.ErrDenied)
	}
	_, err := scoped.List(ctx, "slides", client.ListOptions{Prefix: "study-1"})
	requireError("List of a partial name", err, client.ErrDenied)
	_, err = scoped.DeletePrefix(ctx, "slides", "study-1", time.Time{})
	requireError("DeletePrefix of a partial name", err, client.ErrDenied)

	requireSubstring(t, runOnBucket(1, "delete", "--all"), "--yes")
	requireSubstring(t, runOnBucket(0, "delete", "--all", "--dry-run"), "would delete 8 tiles")
	requireSubstring(t, runOnBucket(0, "delete", "--prefix", "study-1", "--dry-run"), "\"study-1_files/0/0_0.jpeg\"\ndry run: would delete 4 tiles")
	requireSubstring(t, runOnBucket(1, "delete", "--prefix", "study-"), "--partial")
	requireSubstring(t, runOnBucket(0, "delete", "--prefix", "study-1"), "deleted 4 tiles")
	uploadIDs := map[string]string{}
	for _, key := range append(own, others...) {
		uploadIDs[key], err = admin.CreateUpload(ctx, "slides", key, client.Attributes{})
		requireError("CreateUpload", err, nil)
	}
	// A prefix that is mistaken for a part of the bucket name selects no internal bucket.
	for _, bucket := range []string{"slides/uploads", "slides/pieces"} {
		requireSubstring(t, runDataCommand(t, 1, "delete", "--dir", directory, "--bucket", bucket, "--all", "--yes"), "bucket name")
	}
	// The first purge removes the catalog records, so the second depends on the record of deletions.
	for range 2 {
		if output := runOnBucket(0, "purge", "--prefix", "study-1"); !strings.HasPrefix(output, "purge is complete") {
			t.Errorf("purge of a deleted study printed %q", output)
		}
	}
	for _, key := range own {
		_, err = admin.GetUpload(ctx, "slides", key, uploadIDs[key])
		requireError("GetUpload of "+key, err, client.ErrNoSuchUpload)
	}
	for _, key := range others {
		_, err = admin.GetUpload(ctx, "slides", key, uploadIDs[key])
		requireError("GetUpload of "+key, err, nil)
	}
	if output := runOnBucket(purgeNoMatchExitCode, "purge", "--prefix", "stduy-1/"); strings.Contains(output, "complete") || !strings.Contains(output, "spelling") {
		t.Errorf("purge of a mistyped prefix printed %q", output)
	}
	requireSubstring(t, runOnBucket(0, "delete", "--prefix", "study-1.d", "--partial"), "deleted 1 tiles")
	requireSubstring(t, runOnBucket(0, "delete", "--all", "--yes"), "deleted 3 tiles")

	const latinName = "caf\xe9"
	inputDirectory := t.TempDir()
	if os.WriteFile(filepath.Join(inputDirectory, latinName), nil, 0o644) == nil { // Some file systems refuse the name.
		requireSubstring(t, runDataCommand(t, 1, "import", "--dir", directory, inputDirectory, "slides"), "not valid UTF-8")
	}
	_, err = admin.Put(ctx, "slides", client.Tile{Key: latinName})
	requireError("Put of a Latin-1 key", err, client.ErrInvalid)
	requireError("SetBucketLifecycle", admin.SetBucketLifecycle(ctx, "slides", []client.LifecycleRule{{Prefix: latinName, Age: time.Hour}}), client.ErrInvalid)
	requireSubstring(t, runDataCommand(t, 1, "token", "--dir", directory, "slides", latinName), "UTF-8")
	requireSubstring(t, runDataCommand(t, 1, "token", "--dir", directory, "slides", ""), "--all")
	requireSubstring(t, runOnBucket(1, "credential", "create", "--verbs", "read", "--prefix", latinName), "UTF-8")
}
