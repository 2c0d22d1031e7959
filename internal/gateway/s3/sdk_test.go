package s3

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/minio/minio-go/v7"
	miniocredentials "github.com/minio/minio-go/v7/pkg/credentials"
)

var unusualKeys = []string{"a b", "a%20b", "a&b<c>", "a+b", "a/../b", "a//b", "a?b#c", "dir/", "é"}

func (g *testGateway) newAWSClient(isPathStyle bool) *awss3.Client {
	return awss3.New(awss3.Options{
		BaseEndpoint: new(g.scheme + "://localhost"), UsePathStyle: isPathStyle, Region: "eu-central-1",
		Credentials: credentials.NewStaticCredentialsProvider(adminKey, secretKey, ""),
		HTTPClient:  &http.Client{Transport: g.transport}, RetryMaxAttempts: 1,

		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	})
}

func (g *testGateway) newMinIOClient(credential *miniocredentials.Credentials) *minio.Client {
	minioClient, err := minio.New(g.address, &minio.Options{Creds: credential, Secure: g.scheme == "https", Transport: g.transport, TrailingHeaders: true, MaxRetries: 1})
	requireNoError(g.t, err)
	return minioClient
}

func getErrorCode(err error) string {
	if apiFailure, isAPIFailure := errors.AsType[smithy.APIError](err); isAPIFailure {
		return apiFailure.ErrorCode()
	}
	return fmt.Sprint(err)
}

func generateData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

func readAndClose(t *testing.T, body io.ReadCloser) string {
	t.Helper()
	defer body.Close()
	data, err := io.ReadAll(body)
	requireNoError(t, err)
	return string(data)
}

// Over TLS the SDK sends aws-chunked bodies with a trailer, and over HTTP plain ones.
func TestAWSPutAndGet(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, gateway *testGateway) {
		algorithms := []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256", "SHA512"}
		for index, key := range unusualKeys {
			sdk := gateway.newAWSClient(index%2 == 0)
			data := generateData([]int{6000, 0, 1, fakeMaxTileSize}[index%4])
			put, err := sdk.PutObject(t.Context(), &awss3.PutObjectInput{
				Bucket: new(testBucket), Key: &key, Body: bytes.NewReader(data), ChecksumAlgorithm: algorithms[index%len(algorithms)],
				ContentType: new("image/jpeg"), ContentEncoding: new("gzip"), CacheControl: new("private"), Metadata: map[string]string{"mtime": "1  2"},
			})
			requireNoError(t, err)
			get, err := sdk.GetObject(t.Context(), &awss3.GetObjectInput{Bucket: new(testBucket), Key: &key, ResponseContentLanguage: new("de")})
			requireNoError(t, err)
			checkEqual(t, "content of "+key, readAndClose(t, get.Body), string(data))
			checkEqual(t, "ETag", *get.ETag, *put.ETag)
			checkEqual(t, "checksum type", get.ChecksumType, types.ChecksumTypeFullObject)
			checkEqual(t, "attributes", fmt.Sprint([]any{*get.ContentType, *get.ContentEncoding, *get.CacheControl, *get.ContentLanguage, get.Metadata}),
				"[image/jpeg gzip private de map[mtime:1  2]]")
			head, err := sdk.HeadObject(t.Context(), &awss3.HeadObjectInput{Bucket: new(testBucket), Key: &key})
			requireNoError(t, err)
			checkEqual(t, "Content-Length", *head.ContentLength, int64(len(data)))
		}
		_, err := gateway.newAWSClient(true).PutObject(t.Context(), &awss3.PutObjectInput{
			Bucket: new(testBucket), Key: new("large"), Body: bytes.NewReader(make([]byte, 8<<20)),
		})
		checkEqual(t, "error of an oversized put", getErrorCode(err), "EntityTooLarge")
	})
}

// Over HTTP minio-go signs each chunk, and the trailer if there is a checksum.
func TestMinIOPutAndGet(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, gateway *testGateway) {
		sdk := gateway.newMinIOClient(miniocredentials.NewStaticV4(adminKey, secretKey, ""))
		for _, options := range []minio.PutObjectOptions{{}, {Checksum: minio.ChecksumCRC32C}, {SendContentMd5: true}, {DisableContentSha256: true}} {
			for _, size := range []int{0, 6000, 200_000} {
				data := generateData(size)
				_, err := sdk.PutObject(t.Context(), testBucket, "a b+é", bytes.NewReader(data), int64(size), options)
				requireNoError(t, err)
				object, err := sdk.GetObject(t.Context(), testBucket, "a b+é", minio.GetObjectOptions{})
				requireNoError(t, err)
				checkEqual(t, "content", readAndClose(t, object), string(data))
			}
		}
	})
}

func TestListAndDelete(t *testing.T) {
	gateway := startGateway(t, Config{})
	sdk := gateway.newAWSClient(true)
	var identifiers []types.ObjectIdentifier
	for _, key := range unusualKeys {
		_, err := sdk.PutObject(t.Context(), &awss3.PutObjectInput{Bucket: new(testBucket), Key: &key})
		requireNoError(t, err)
		identifiers = append(identifiers, types.ObjectIdentifier{Key: &key})
	}

	// minio-go requests encoding-type=url, and the AWS SDK does not.
	minioClient := gateway.newMinIOClient(miniocredentials.NewStaticV4(adminKey, secretKey, ""))
	for _, isVersion1 := range []bool{false, true} {
		var names []string
		for object := range minioClient.ListObjectsIter(t.Context(), testBucket, minio.ListObjectsOptions{UseV1: isVersion1, MaxKeys: 1}) {
			requireNoError(t, object.Err)
			names = append(names, object.Key)
		}
		checkEqual(t, "delimited listing", strings.Join(names, "|"), "a b|a%20b|a&b<c>|a+b|a/|a?b#c|dir/|é")
	}
	listKeys := func() (keys []string) {
		for pages := awss3.NewListObjectsV2Paginator(sdk, &awss3.ListObjectsV2Input{Bucket: new(testBucket), MaxKeys: new(int32(2))}); pages.HasMorePages(); {
			page, err := pages.NextPage(t.Context())
			requireNoError(t, err)
			for _, object := range page.Contents {
				keys = append(keys, *object.Key)
			}
		}
		return keys
	}
	if keys := listKeys(); !slices.Equal(keys, unusualKeys) {
		t.Errorf("keys = %q, expected %q", keys, unusualKeys)
	}

	_, err := sdk.DeleteBucket(t.Context(), &awss3.DeleteBucketInput{Bucket: new(testBucket)})
	checkEqual(t, "error of DeleteBucket", getErrorCode(err), "BucketNotEmpty")
	identifiers = append(identifiers, types.ObjectIdentifier{Key: new("absent")})
	deleted, err := sdk.DeleteObjects(t.Context(), &awss3.DeleteObjectsInput{Bucket: new(testBucket), Delete: &types.Delete{Objects: identifiers}})
	requireNoError(t, err)
	checkEqual(t, "deleted count", len(deleted.Deleted), len(identifiers))
	checkEqual(t, "remaining key count", len(listKeys()), 0)
}

func TestBucketOperations(t *testing.T) {
	sdk, bucket := startGateway(t, Config{}).newAWSClient(false), new("other")
	create := &awss3.CreateBucketInput{Bucket: bucket, CreateBucketConfiguration: &types.CreateBucketConfiguration{LocationConstraint: "eu-central-1"}}
	_, err := sdk.CreateBucket(t.Context(), create)
	requireNoError(t, err)
	_, err = sdk.CreateBucket(t.Context(), create)
	checkEqual(t, "error of a second CreateBucket", getErrorCode(err), "BucketAlreadyOwnedByYou")
	listing, err := sdk.ListBuckets(t.Context(), &awss3.ListBucketsInput{MaxBuckets: new(int32(1))})
	requireNoError(t, err)
	listing, err = sdk.ListBuckets(t.Context(), &awss3.ListBucketsInput{ContinuationToken: listing.ContinuationToken})
	requireNoError(t, err)
	checkEqual(t, "first bucket of the second page", *listing.Buckets[0].Name, testBucket)
	versioning, err := sdk.GetBucketVersioning(t.Context(), &awss3.GetBucketVersioningInput{Bucket: bucket})
	requireNoError(t, err)
	checkEqual(t, "versioning status", versioning.Status, "")

	rule := types.LifecycleRule{Status: "Enabled", Filter: &types.LifecycleRuleFilter{Prefix: new("old/")}, Expiration: &types.LifecycleExpiration{Days: new(int32(30))}}
	putRule := func() error {
		_, err := sdk.PutBucketLifecycleConfiguration(t.Context(), &awss3.PutBucketLifecycleConfigurationInput{
			Bucket: bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{rule}},
		})
		return err
	}
	requireNoError(t, putRule())
	rule.Filter = &types.LifecycleRuleFilter{Tag: &types.Tag{Key: new("a"), Value: new("b")}}
	checkEqual(t, "error of a tag filter", getErrorCode(putRule()), "NotImplemented")
	lifecycle, err := sdk.GetBucketLifecycleConfiguration(t.Context(), &awss3.GetBucketLifecycleConfigurationInput{Bucket: bucket})
	requireNoError(t, err)
	checkEqual(t, "rule", fmt.Sprint(*lifecycle.Rules[0].Filter.Prefix, *lifecycle.Rules[0].Expiration.Days, lifecycle.Rules[0].Status), "old/30Enabled")
	_, err = sdk.DeleteBucketLifecycle(t.Context(), &awss3.DeleteBucketLifecycleInput{Bucket: bucket})
	requireNoError(t, err)
	_, err = sdk.GetBucketLifecycleConfiguration(t.Context(), &awss3.GetBucketLifecycleConfigurationInput{Bucket: bucket})
	checkEqual(t, "error after the delete", getErrorCode(err), "NoSuchLifecycleConfiguration")

	_, err = sdk.DeleteBucket(t.Context(), &awss3.DeleteBucketInput{Bucket: bucket})
	requireNoError(t, err)
	_, err = sdk.HeadBucket(t.Context(), &awss3.HeadBucketInput{Bucket: bucket})
	checkEqual(t, "error of HeadBucket", getErrorCode(err), "NotFound")
}

func TestPresignedURLs(t *testing.T) {
	gateway := startGateway(t, Config{})
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/a%20b", "data")
	for name, credential := range map[string]*miniocredentials.Credentials{
		"version 2": miniocredentials.NewStaticV2(adminKey, secretKey, ""), "version 4": miniocredentials.NewStaticV4(adminKey, secretKey, ""),
	} {
		sdk, err := minio.New(gateway.address, &minio.Options{Creds: credential, Region: "any"})
		requireNoError(t, err)
		getURL, err := sdk.PresignedGetObject(t.Context(), testBucket, "a b", time.Minute, map[string][]string{"response-content-type": {"a/b"}})
		requireNoError(t, err)
		checkEqual(t, name+" content type", gateway.checkRequest("200", "", "GET", getURL.RequestURI(), "").header.Get("Content-Type"), "a/b")
		gateway.checkRequest("403 SignatureDoesNotMatch", "", "DELETE", getURL.RequestURI(), "")

		putURL, err := sdk.PresignedPutObject(t.Context(), testBucket, "new", time.Minute)
		requireNoError(t, err)
		gateway.checkRequest("200", "", "PUT", putURL.RequestURI(), "data")
		gateway.checkRequest("403 SignatureDoesNotMatch", "", "PUT", putURL.RequestURI()+"&extract=tar", "")
		gateway.checkRequest("403 SignatureDoesNotMatch", "", "PUT", putURL.RequestURI()+"&x-amz-copy-source=tiles/a%20b", "")
	}
	gateway.checkRequest("403 AccessDenied", "", "GET", "/tiles/new?AWSAccessKeyId=admin&Signature=a&Expires=1", "")
}
