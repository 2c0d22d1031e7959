package main

import (
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"stripeseal/client"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

// A credential that may only create leaves an equal object as it is.
func TestWriteOfEqualContent(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, localcluster.Options{}), t.Context()
	requireNoError(t, dialCluster(t, cluster.GetClientConfig()).CreateBucket(ctx, "slides"))
	keys := createCredential(t, cluster, "--verbs", "create,read")
	t.Run("put returns the stored time", func(t *testing.T) {
		scanner, source := dialCluster(t, keys), client.Tile{Key: "tile", Data: []byte("content")}
		first, err := scanner.Put(ctx, "slides", source)
		requireNoError(t, err)
		time.Sleep(100 * time.Millisecond)
		if second, err := scanner.Put(ctx, "slides", source); err != nil || !second.ModifiedAt.Equal(first.ModifiedAt) {
			t.Errorf("the second put returned %v and the error %v, expected %v", second.ModifiedAt, err, first.ModifiedAt)
		}
	})
	t.Run("completion can be repeated", func(t *testing.T) {
		scanner, key := newS3Writer(t, cluster, keys.AccessKey, keys.SecretKey), "object"
		requireNoError(t, scanner.putMultipart(key, "content"))
		upload, err := scanner.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: slidesBucket, Key: &key})
		requireNoError(t, err)
		part, err := scanner.UploadPart(ctx, &s3.UploadPartInput{Bucket: slidesBucket, Key: &key, UploadId: upload.UploadId, PartNumber: aws.Int32(1), Body: strings.NewReader("content")})
		requireNoError(t, err)
		parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: part.ETag}}}
		for range 2 {
			_, err = scanner.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: slidesBucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: parts})
			requireNoError(t, err)
		}
	})
}
