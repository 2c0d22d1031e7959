package compatibility

import (
	"bytes"
	"io"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
)

// An archive whose name ends with uploadSuffix also has a multipart upload with one part, and a lifecycle rule.
const (
	uploadSuffix  = "-upload" + level2Suffix
	openUploadKey = "case-1/open.tiff"
	// uploadTimeout is the age from which nodes may abort an upload.
	uploadTimeout = 7 * 24 * time.Hour
)

var archivedRules = []client.LifecycleRule{{ID: "century", IsEnabled: true, Prefix: "case-", Age: 36500 * 24 * time.Hour}}

func writeOpenUpload(t *testing.T, connected *client.Client) {
	require(t, connected.SetBucketLifecycle(t.Context(), objectBucket, archivedRules))
	uploadID, err := connected.CreateUpload(t.Context(), objectBucket, openUploadKey, client.Attributes{})
	require(t, err)
	part := client.Object{Key: openUploadKey, Content: io.LimitReader(bytes.NewReader(getObjectContent(openUploadKey)), client.MinPartSize)}
	_, err = connected.UploadPart(t.Context(), objectBucket, uploadID, 1, part)
	require(t, err)
}

func TestUploadOfAReleaseCompletesAfterTheFinalization(t *testing.T) {
	for _, archive := range listArchives(t, uploadSuffix) {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			t.Parallel()
			cluster := startArchive(t, archive)
			finalizeUpgrade(t, cluster)
			connected, ctx := dial(t, cluster), t.Context()
			stored, err := connected.GetBucket(ctx, objectBucket)
			if require(t, err); !slices.Equal(stored.Lifecycle, archivedRules) {
				t.Fatalf("the lifecycle rules are %+v, expected %+v", stored.Lifecycle, archivedRules)
			}
			page, err := connected.ListUploads(ctx, objectBucket, client.ListUploadsOptions{})
			if require(t, err); len(page.Uploads) == 0 && time.Since(stored.CreatedAt) > uploadTimeout {
				t.Skip("the nodes have aborted the upload, which is older than its timeout")
			} else if len(page.Uploads) != 1 {
				t.Fatalf("the open uploads are %+v, expected one", page.Uploads)
			}
			uploadID := page.Uploads[0].ID
			parts, err := connected.ListParts(ctx, objectBucket, openUploadKey, uploadID, 0, 10)
			require(t, err)
			rest := client.Object{Key: openUploadKey, Content: bytes.NewReader(getObjectContent(openUploadKey)[client.MinPartSize:])}
			last, err := connected.UploadPart(ctx, objectBucket, uploadID, 2, rest)
			require(t, err)
			_, err = connected.CompleteUpload(ctx, objectBucket, openUploadKey, uploadID, append(parts, last), client.Attributes{}, client.Condition{})
			require(t, err)
			verifyObjects(t, connected, openUploadKey)
		})
	}
}
