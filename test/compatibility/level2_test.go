package compatibility

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

// An archive whose name ends with level2Suffix also has large objects, a legal hold, audit records and checkpoints.
const (
	level2Suffix = "-objects" + splitSuffix
	objectBucket = "objects"
	streamedKey  = "case-1/streamed.tiff"
	multipartKey = "case-1/multipart.tiff"
)

var archivedHold = client.LegalHold{Prefix: "case-1/", Name: "matter-7", Reason: "a court order"}

// getObjectContent returns the content of a large object. Archives depend on it, so it must not change.
func getObjectContent(key string) []byte { return bytes.Repeat([]byte(key), 1<<20)[:6<<20] }

func runCommand(t *testing.T, cluster *localcluster.Cluster, arguments ...string) string {
	t.Helper()
	output, err := exec.Command(clustertest.GetExecutable(t), append(arguments, "--dir", cluster.Options.Directory)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", arguments, err, output)
	}
	return string(output)
}

func writeLevel2Data(t *testing.T, cluster *localcluster.Cluster, connected *client.Client) {
	ctx := t.Context()
	runCommand(t, cluster, "settings", "--audit-retention", "876000h")
	require(t, connected.CreateBucket(ctx, objectBucket))
	_, err := connected.PutObject(ctx, objectBucket, client.Object{Key: streamedKey, Content: bytes.NewReader(getObjectContent(streamedKey))})
	require(t, err)
	uploadID, err := connected.CreateUpload(ctx, objectBucket, multipartKey, client.Attributes{})
	require(t, err)
	content, parts := bytes.NewReader(getObjectContent(multipartKey)), make([]client.Part, 2)
	for index := range parts {
		parts[index], err = connected.UploadPart(ctx, objectBucket, uploadID, index+1, client.Object{Key: multipartKey, Content: io.LimitReader(content, client.MinPartSize)})
		require(t, err)
	}
	_, err = connected.CompleteUpload(ctx, objectBucket, multipartKey, uploadID, parts, client.Attributes{}, client.Condition{})
	require(t, errors.Join(err, connected.SetLegalHolds(ctx, objectBucket, archivedHold)))
}

func verifyObjects(t *testing.T, connected *client.Client, keys ...string) {
	t.Helper()
	for _, key := range keys {
		if err := connected.Delete(t.Context(), objectBucket, key); !errors.Is(err, client.ErrLegalHold) {
			t.Fatalf("the delete of %s returned %v, expected ErrLegalHold", key, err)
		}
		reader, _, err := connected.OpenObject(t.Context(), objectBucket, key)
		require(t, err)
		content, err := io.ReadAll(reader)
		if require(t, errors.Join(err, reader.Close())); !bytes.Equal(content, getObjectContent(key)) {
			t.Fatalf("%s has %d bytes of other content", key, len(content))
		}
	}
}

func deleteLevel2Data(t *testing.T, connected *client.Client) {
	require(t, connected.ReleaseLegalHolds(t.Context(), objectBucket, archivedHold))
	page, err := connected.ListUploads(t.Context(), objectBucket, client.ListUploadsOptions{})
	require(t, err)
	for _, upload := range page.Uploads {
		require(t, connected.AbortUpload(t.Context(), objectBucket, upload.Key, upload.ID))
	}
	_, err = connected.DeletePrefix(t.Context(), objectBucket, "", time.Time{})
	require(t, err)
}

func TestLevel2DataOfAReleaseOpens(t *testing.T) {
	for _, archive := range listArchives(t, level2Suffix) {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			t.Parallel()
			cluster := startArchive(t, archive)
			waitForStatus(t, cluster, "checkpoints", func(current *status.Status) bool { return current.CheckpointBytes > 0 })
			if output := runCommand(t, cluster, "audit", "--since", "2027-01-01T00:00:00Z", "--slide", archivedHold.Prefix); !strings.Contains(output, archivedHold.Reason) {
				t.Fatalf("the audit log lacks the legal hold:\n%s", output)
			}
			require(t, errors.Join(cluster.KillNode(1), cluster.KillNode(2)))
			verifyObjects(t, dial(t, cluster), streamedKey, multipartKey)
		})
	}
}

func TestCheckpointsOfAReleaseAreRestored(t *testing.T) {
	for _, archive := range listArchives(t, level2Suffix) {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			t.Parallel()
			directory := extractArchive(t, archive)
			cluster, err := localcluster.Load(directory)
			require(t, err)
			for _, member := range cluster.Nodes {
				require(t, os.RemoveAll(node.GetStateDirectory(member.Directory)))
			}
			t.Cleanup(func() { runCommand(t, cluster, "cluster", "down") })
			if output := runCommand(t, cluster, "recover", "--yes"); !strings.Contains(output, "it continues from its checkpoint") {
				t.Fatalf("no shard was restored from a checkpoint:\n%s", output)
			}
			connected := dial(t, cluster)
			verifyObjects(t, connected, streamedKey)
			// The later tiles were staged, so they are lost with the SSDs.
			const sealedTileCount = 1533
			verifySplitSlide(t, connected, 0, sealedTileCount)
		})
	}
}
