package main

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/command"
	"stripeseal/internal/tools/localcluster"
)

// s3Writer writes to the bucket "slides" in every way that S3 has.
type s3Writer struct {
	*s3.Client
	t *testing.T
}

var slidesBucket = aws.String("slides")

func newS3Writer(t *testing.T, cluster *localcluster.Cluster, accessKey, secretKey string) s3Writer {
	return s3Writer{t: t, Client: s3.New(s3.Options{
		BaseEndpoint: aws.String(cluster.Nodes[0].S3Endpoint), Region: "any", UsePathStyle: true, RetryMaxAttempts: 1,
		Credentials: credentials.NewStaticCredentialsProvider(accessKey, secretKey, ""),
	})}
}

func (w s3Writer) putObject(key, content string, options ...func(*s3.Options)) error {
	_, err := w.PutObject(w.t.Context(), &s3.PutObjectInput{Bucket: slidesBucket, Key: &key, Body: strings.NewReader(content)}, options...)
	return err
}

func (w s3Writer) putArchive(key, content string) error {
	directory, name, _ := strings.Cut(key, "/")
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	requireNoError(w.t, writer.WriteHeader(&tar.Header{Name: name, Size: int64(len(content))}))
	_, err := io.WriteString(writer, content)
	requireNoError(w.t, errors.Join(err, writer.Close()))
	return w.putObject(directory+"/", archive.String(), func(options *s3.Options) {
		options.APIOptions = append(options.APIOptions, func(stack *middleware.Stack) error {
			return stack.Build.Add(middleware.BuildMiddlewareFunc("extract", addExtractParameter), middleware.After)
		})
	})
}

func addExtractParameter(ctx context.Context, input middleware.BuildInput, next middleware.BuildHandler) (middleware.BuildOutput, middleware.Metadata, error) {
	input.Request.(*smithyhttp.Request).URL.RawQuery = "extract=tar"
	return next.HandleBuild(ctx, input)
}

func (w s3Writer) putMultipart(key, content string) error {
	upload, err := w.CreateMultipartUpload(w.t.Context(), &s3.CreateMultipartUploadInput{Bucket: slidesBucket, Key: &key})
	requireNoError(w.t, err)
	part, err := w.UploadPart(w.t.Context(), &s3.UploadPartInput{Bucket: slidesBucket, Key: &key, UploadId: upload.UploadId, PartNumber: aws.Int32(1), Body: strings.NewReader(content)})
	requireNoError(w.t, err)
	parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: part.ETag}}}
	_, err = w.CompleteMultipartUpload(w.t.Context(), &s3.CompleteMultipartUploadInput{Bucket: slidesBucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: parts})
	return err
}

func (w s3Writer) copyObject(source, key string) error {
	_, err := w.CopyObject(w.t.Context(), &s3.CopyObjectInput{
		Bucket: slidesBucket, Key: &key, CopySource: aws.String("slides/" + source), MetadataDirective: types.MetadataDirectiveReplace, ContentType: aws.String("text/other"),
	})
	return err
}

// caseWrites has the ways to write, by the key that each creates.
var caseWrites = map[string]func(w s3Writer, key, content string) error{
	"put":   func(w s3Writer, key, content string) error { return w.putObject(key, content) },
	"large": func(w s3Writer, key, content string) error { return w.putObject(key, strings.Repeat(content, 1<<20)) },
	"tar":   s3Writer.putArchive,
	"multipart": func(w s3Writer, key, content string) error {
		return w.putMultipart(key, strings.Repeat(content, 1<<17))
	},
}

// requireImmutable creates keys in directory, and requires that only a repetition of each write succeeds.
func (w s3Writer) requireImmutable(directory, expectedMessage string) {
	w.t.Helper()
	requireDenial := func(name string, err error) {
		w.t.Helper()
		if response, isResponse := errors.AsType[*smithyhttp.ResponseError](err); !isResponse || response.HTTPStatusCode() != http.StatusForbidden || !strings.Contains(err.Error(), expectedMessage) {
			w.t.Errorf("%s returned %v, expected 403 with %q", name, err, expectedMessage)
		}
	}
	for name, write := range caseWrites {
		key := directory + name
		requireNoError(w.t, errors.Join(write(w, key, "first"), write(w, key, "first")))
		requireDenial(name, write(w, key, "other"))
		requireDenial("copy to "+name, w.copyObject("source", key))
		requireDenial("copy of "+name+" to itself", w.copyObject(key, key))
		object, err := w.GetObject(w.t.Context(), &s3.GetObjectInput{Bucket: slidesBucket, Key: &key})
		requireNoError(w.t, err)
		content, err := io.ReadAll(object.Body)
		if errors.Join(err, object.Body.Close()) != nil || len(content) == 0 || strings.ReplaceAll(string(content), "first", "") != "" {
			w.t.Errorf("%s has the content %.20q and the error %v, expected the first write", key, content, err)
		}
	}
}

func TestLegalHoldAndCreateOnlyCredentialThroughS3(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	directory, admin := cluster.Options.Directory, newS3Writer(t, cluster, cluster.AccessKey, cluster.SecretKey)
	_, err := admin.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: slidesBucket})
	requireNoError(t, errors.Join(err, admin.putObject("source", "copied")))

	keys := strings.Fields(requireSuccess(t, "credential", "create", "--dir", directory, "--verbs", "create,read"))
	scanner := newS3Writer(t, cluster, strings.TrimPrefix(keys[0], command.AccessKeyVariable+"="), strings.TrimPrefix(keys[1], command.SecretKeyVariable+"="))
	scanner.requireImmutable("scans/", "may only create")
	requireNoError(t, admin.putObject("scans/put", "corrected"))

	selection := []string{"--dir", directory, "--bucket", "slides", "--prefix", "case-1"}
	change := append([]string{"--name", "matter-7", "--reason", "a court\norder"}, selection...)
	requireSubstring(t, requireSuccess(t, append([]string{"legal-hold", "set"}, change...)...), "covers no tile yet")
	requireSubstring(t, requireSuccess(t, "legal-hold", "list", "--dir", directory), `"a court\norder"`)
	requireSubstring(t, requireSuccess(t, "status", "--dir", directory), "Legal holds")
	for _, member := range cluster.Nodes[1:3] {
		requireNoError(t, syscall.Kill(member.PID, syscall.SIGKILL))
	}
	const message = `"matter-7" on the prefix "case-1"`
	admin.requireImmutable("case-1/", message)

	objects := []types.ObjectIdentifier{{Key: aws.String("case-1/put")}, {Key: aws.String("source")}}
	deleted, err := admin.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: slidesBucket, Delete: &types.Delete{Objects: objects}})
	requireNoError(t, err)
	if len(deleted.Deleted) != 1 || len(deleted.Errors) != 1 || *deleted.Errors[0].Code != "AccessDenied" || !strings.Contains(*deleted.Errors[0].Message, message) {
		t.Errorf("DeleteObjects returned %+v, expected to delete only the key without a hold", deleted)
	}
	requireFailure(t, message, append([]string{"delete"}, selection...)...)
	requireFailure(t, message, append([]string{"purge"}, selection...)...)

	requireSuccess(t, append([]string{"legal-hold", "release"}, change...)...)
	requireFailure(t, "there is no legal hold", append([]string{"legal-hold", "release"}, change...)...)
	requireSubstring(t, requireSuccess(t, append([]string{"delete"}, selection...)...), "deleted 4 tiles")
	acts := requireSuccess(t, "audit", "--dir", directory, "--bucket", "slides", "--slide", "case-1/")
	for _, expected := range []string{"set_legal_hold", "release_legal_hold", "a court"} {
		requireSubstring(t, acts, expected)
	}
}

// The SDK signs by the Date of its last response, unless the gateway prevents that.
func TestSDKKeepsItsOwnClock(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	writer := newS3Writer(t, cluster, cluster.AccessKey, cluster.SecretKey)
	created, err := writer.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: slidesBucket})
	requireNoError(t, errors.Join(err, writer.putObject("tile", "content")))
	object, err := writer.GetObject(t.Context(), &s3.GetObjectInput{Bucket: slidesBucket, Key: aws.String("tile")})
	requireNoError(t, err)
	requireNoError(t, object.Body.Close())
	for _, metadata := range []middleware.Metadata{created.ResultMetadata, object.ResultMetadata} {
		if skew, isCorrected := awsmiddleware.GetAttemptSkew(metadata); isCorrected {
			t.Errorf("the SDK corrects its clock by %v", skew)
		}
	}
}
