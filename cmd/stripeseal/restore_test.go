package main

import (
	"errors"
	"io"
	"regexp"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

func TestRestoreOfAnOverwrittenAndDeletedSlide(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	writer := newS3Writer(t, cluster, cluster.AccessKey, cluster.SecretKey)
	newCommand := func(arguments ...string) []string {
		return append(arguments, "--dir", cluster.Options.Directory, "--bucket", "slides")
	}
	_, err := writer.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: slidesBucket})
	requireNoError(t, err)
	requireFailure(t, "has no undelete period", newCommand("restore", "--list")...)
	requireSubstring(t, requireSuccess(t, newCommand("bucket", "set", "--undelete-period", "168h")...), "168h0m0s, or 7 days")
	requireNoError(t, errors.Join(writer.putObject("case_files/0/0_0", "first"), writer.putObject("case-2_files/0/0_0", "other")))
	requireFailure(t, "the earliest time", newCommand("restore", "--prefix", "case", "--as-of", "2020-01-01T00:00:00Z")...)
	requireFailure(t, "such as 2031", newCommand("restore", "--prefix", "case", "--as-of", "2020-01-01")...)
	requireFailure(t, "after the cluster time", newCommand("restore", "--prefix", "case", "--as-of", "2999-01-01T00:00:00Z")...)

	requireNoError(t, errors.Join(writer.putObject("case_files/0/0_0", "second"), writer.putObject("case_files/0/0_1", "added")))
	requireSuccess(t, newCommand("delete", "--prefix", "case-2")...)
	listing := requireSuccess(t, newCommand("restore", "--list")...)
	match := regexp.MustCompile(`"case_files/" +overwrite +1 +5 B +(\S+)`).FindStringSubmatch(listing)
	if requireSubstring(t, listing, `"case-2_files/"`); match == nil {
		t.Fatalf("the listing lacks the overwritten tile:\n%s", listing)
	}
	restore := newCommand("restore", "--prefix", "case", "--as-of", match[1])
	requireSubstring(t, requireSuccess(t, append(restore, "--dry-run")...), "restore \"case_files/0/0_0\"\ndelete \"case_files/0/0_1\"\n")
	requireSubstring(t, requireSuccess(t, restore...), "restored 1 tiles and deleted 1")
	requireSubstring(t, requireSuccess(t, restore...), "no selected key differs")
	restored, err := writer.GetObject(t.Context(), &s3.GetObjectInput{Bucket: slidesBucket, Key: aws.String("case_files/0/0_0")})
	requireNoError(t, err)
	defer restored.Body.Close()
	if content, err := io.ReadAll(restored.Body); err != nil || string(content) != "first" {
		t.Errorf("the restored tile has %q and the error %v, expected \"first\"", content, err)
	}
	requireSubstring(t, requireSuccess(t, "status", "--dir", cluster.Options.Directory), "3 deleted or overwritten tiles in 16 B")
	requireSubstring(t, requireSuccess(t, newCommand("audit", "--action", "restore")...), "case_files/")
	requireFailure(t, "--yes", newCommand("restore", "--all", "--as-of", match[1])...)
	requireSuccess(t, newCommand("purge", "--prefix", "case-2")...)
	requireSubstring(t, requireSuccess(t, "status", "--dir", cluster.Options.Directory), "2 deleted or overwritten tiles")
}
