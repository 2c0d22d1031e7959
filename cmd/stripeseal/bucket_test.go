package main

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

func TestQuotaThroughS3(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	directory, writer := cluster.Options.Directory, newS3Writer(t, cluster, cluster.AccessKey, cluster.SecretKey)
	newCommand := func(name string, flags ...string) []string {
		return append([]string{"bucket", name, "--dir", directory, "--bucket", "slides"}, flags...)
	}
	waitForState := func(isReached bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); strings.Contains(requireSuccess(t, newCommand("show")...), "reached") != isReached; time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("IsQuotaReached has not become %v", isReached)
			}
		}
		// A legal hold makes every leader get the current map.
		requireSuccess(t, "legal-hold", "set", "--dir", directory, "--bucket", "slides", "--prefix", "held", "--name", "n", "--reason", "r")
	}
	requireRefusal := func(name string, err error) {
		t.Helper()
		if response, isResponse := errors.AsType[*smithyhttp.ResponseError](err); !isResponse || response.HTTPStatusCode() != http.StatusForbidden || !strings.Contains(err.Error(), "QuotaExceeded") {
			t.Errorf("%s returned %v, expected 403 QuotaExceeded", name, err)
		}
	}
	requireFailure(t, "bucket not found", newCommand("set", "--quota", "1MiB")...)
	_, err := writer.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: slidesBucket})
	requireNoError(t, errors.Join(err, writer.putObject("source", "copied")))
	requireFailure(t, "no setting is given", newCommand("set")...)
	requireFailure(t, "the quota is -1", newCommand("set", "--quota-tiles=-1")...)
	requireSuccess(t, newCommand("set", "--quota", "8MiB")...)
	requireSubstring(t, requireSuccess(t, newCommand("set", "--quota-tiles", "1000")...), "8.0 MiB and 1,000 tiles")

	key := aws.String("multipart")
	uploadPart := func(upload *s3.CreateMultipartUploadOutput, number int32) (*s3.UploadPartOutput, error) {
		body := strings.NewReader(strings.Repeat("part", 1<<20))
		return writer.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: slidesBucket, Key: key, UploadId: upload.UploadId, PartNumber: &number, Body: body})
	}
	completed, err := writer.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: slidesBucket, Key: key})
	requireNoError(t, err)
	part, err := uploadPart(completed, 1)
	requireNoError(t, err)
	completeUpload := func() error {
		parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: part.ETag}}}
		_, err := writer.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{Bucket: slidesBucket, Key: key, UploadId: completed.UploadId, MultipartUpload: parts})
		return err
	}
	aborted, err := writer.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: slidesBucket, Key: key})
	requireNoError(t, errors.Join(err, caseWrites["large"](writer, "slide/first", "first")))
	waitForState(true) // Only together with the part of the open upload.

	for _, name := range []string{"put", "large", "tar"} {
		requireRefusal(name, caseWrites[name](writer, "slide/"+name, "other"))
	}
	requireRefusal("copy", writer.copyObject("source", "slide/copy"))
	_, err = uploadPart(aborted, 1)
	requireRefusal("part", err)
	requireRefusal("completion", completeUpload())
	requireSubstring(t, requireSuccess(t, "status", "--dir", directory), `bucket "slides" uses 112% of its quota`)
	_, err = writer.AbortMultipartUpload(t.Context(), &s3.AbortMultipartUploadInput{Bucket: slidesBucket, Key: key, UploadId: aborted.UploadId})
	requireNoError(t, err)
	listed, err := writer.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: slidesBucket})
	if err != nil || len(listed.Contents) != 2 {
		t.Fatalf("the listing returned %+v and %v, expected 2 keys", listed, err)
	}

	_, err = writer.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: slidesBucket, Key: aws.String("slide/first")})
	requireNoError(t, err)
	waitForState(false)
	requireNoError(t, completeUpload())
	requireSubstring(t, requireSuccess(t, "audit", "--dir", directory, "--action", "set_bucket"), "quota_tile_count")
}

func TestWholeDirectoriesChangeOnlyWithTheirFlags(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	_, err := newS3Writer(t, cluster, cluster.AccessKey, cluster.SecretKey).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: slidesBucket})
	requireNoError(t, err)
	for _, step := range []struct {
		flag       string
		isExpected bool
	}{{"--quota=1GiB", false}, {"--whole-directories", true}, {"--quota=2GiB", true}, {"--no-whole-directories", false}} {
		output := requireSuccess(t, "bucket", "set", "--dir", cluster.Options.Directory, "--bucket", "slides", step.flag)
		if strings.Contains(output, "Whole directories") != step.isExpected {
			t.Errorf("the output after %s is %q, expected whole directories: %v", step.flag, output, step.isExpected)
		}
	}
}
