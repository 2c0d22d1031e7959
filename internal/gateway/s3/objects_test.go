package s3_test

import (
	"archive/tar"
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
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
	"github.com/minio/crc64nvme"
	"github.com/minio/minio-go/v7"
	miniocredentials "github.com/minio/minio-go/v7/pkg/credentials"

	"stripeseal/client"
	"stripeseal/internal/gateway/s3"
	"stripeseal/internal/gateway/sigv4"
	"stripeseal/internal/gateway/viewertoken"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

// objectBucket has the longest valid name, so its internal buckets have longer ones.
var objectBucket = strings.Repeat("b", 63)

// objectFixture is an empty bucket of a cluster.
type objectFixture struct {
	*testing.T
	cluster *localcluster.Cluster
	sdk     *awss3.Client
}

func generateContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8), byte(size >> 20)}).Read(content)
	return content
}

func (f *objectFixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *objectFixture) requireCode(err error, expected string) {
	f.Helper()
	if failure, isFailure := errors.AsType[smithy.APIError](err); !isFailure || failure.ErrorCode() != expected {
		f.Fatalf("error = %v, expected %s", err, expected)
	}
}

func (f *objectFixture) putObject(key string, content []byte) {
	f.Helper()
	output, err := f.sdk.PutObject(f.Context(), &awss3.PutObjectInput{Bucket: &objectBucket, Key: &key, Body: bytes.NewReader(content)})
	f.requireNoError(err)
	if expected := fmt.Sprintf(`"%x"`, md5.Sum(content)); *output.ETag != expected {
		f.Fatalf("ETag = %s, expected %s", *output.ETag, expected)
	}
}

// requireContent also has the SDK validate the stored checksum, unless byteRange is set.
func (f *objectFixture) requireContent(key, byteRange string, expected []byte) *awss3.GetObjectOutput {
	f.Helper()
	output, err := f.sdk.GetObject(f.Context(), &awss3.GetObjectInput{Bucket: &objectBucket, Key: &key, Range: &byteRange, ChecksumMode: types.ChecksumModeEnabled})
	f.requireNoError(err)
	defer output.Body.Close()
	content, err := io.ReadAll(output.Body)
	if err != nil || !bytes.Equal(content, expected) {
		f.Fatalf("read %d bytes of range %q with error %v, expected %d other bytes", len(content), byteRange, err, len(expected))
	}
	return output
}

func (f *objectFixture) waitForLiveBytes(expected int) {
	f.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		current, err := f.cluster.GetStatus(f.Context())
		f.requireNoError(err)
		if current.HasAllShards() && current.LiveBytes == int64(expected) {
			return
		}
		if time.Now().After(deadline) {
			f.Fatalf("live_bytes = %d with the problems %q, expected %d", current.LiveBytes, current.Problems, expected)
		}
	}
}

// testUpload is a multipart upload and the parts that were sent.
type testUpload struct {
	*objectFixture
	key, id string
	parts   []types.CompletedPart
}

func (f *objectFixture) createUpload(key string, algorithm types.ChecksumAlgorithm, kind types.ChecksumType) *testUpload {
	f.Helper()
	output, err := f.sdk.CreateMultipartUpload(f.Context(), &awss3.CreateMultipartUploadInput{
		Bucket: &objectBucket, Key: &key, ChecksumAlgorithm: algorithm, ChecksumType: kind, ContentType: new("image/tiff"),
	})
	f.requireNoError(err)
	return &testUpload{objectFixture: f, key: key, id: *output.UploadId}
}

func (u *testUpload) sendPart(number int32, content []byte, algorithm types.ChecksumAlgorithm) error {
	output, err := u.sdk.UploadPart(u.Context(), &awss3.UploadPartInput{
		Bucket: &objectBucket, Key: &u.key, UploadId: &u.id, PartNumber: &number, Body: bytes.NewReader(content), ChecksumAlgorithm: algorithm,
	})
	if err == nil {
		u.parts = append(u.parts, types.CompletedPart{PartNumber: &number, ETag: output.ETag, ChecksumCRC32: output.ChecksumCRC32, ChecksumSHA256: output.ChecksumSHA256})
	}
	return err
}

func (u *testUpload) completeParts(parts ...types.CompletedPart) (*awss3.CompleteMultipartUploadOutput, error) {
	return u.sdk.CompleteMultipartUpload(u.Context(), &awss3.CompleteMultipartUploadInput{
		Bucket: &objectBucket, Key: &u.key, UploadId: &u.id, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
}

func (u *testUpload) abortUpload() error {
	_, err := u.sdk.AbortMultipartUpload(u.Context(), &awss3.AbortMultipartUploadInput{Bucket: &objectBucket, Key: &u.key, UploadId: &u.id})
	return err
}

// sendSigned sends a request with an unsigned payload, and returns the status.
func (f *objectFixture) sendSigned(method, key string, query sigv4.Fields, body io.Reader) int {
	f.Helper()
	path, endpoint := "/"+objectBucket+"/"+key, f.cluster.Nodes[0].S3Endpoint
	request, err := http.NewRequestWithContext(f.Context(), method, endpoint+path, body)
	f.requireNoError(err)
	for _, field := range query {
		request.URL.RawQuery = field.Name + "=" + field.Value
	}
	signer := sigv4.NewSigner(f.cluster.AccessKey, f.cluster.SecretKey, "any")
	timestamp, authorization := signer.Sign(sigv4.Request{Method: method, Path: path, Query: query}, request.URL.Host, sigv4.UnsignedPayload, time.Now())
	request.Header = http.Header{"X-Amz-Date": {timestamp}, "X-Amz-Content-Sha256": {sigv4.UnsignedPayload}, "Authorization": {string(authorization)}}
	response, err := http.DefaultClient.Do(request)
	f.requireNoError(err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestLargeObjects(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	// No sweep runs, so each removal must free its own pieces.
	cluster := clustertest.Start(t, localcluster.Options{ReclaimTime: 1000 * time.Hour})
	sdk := awss3.New(awss3.Options{
		BaseEndpoint: &cluster.Nodes[0].S3Endpoint, UsePathStyle: true, Region: "any", DisableLogOutputChecksumValidationSkipped: true,
		Credentials:                credentials.NewStaticCredentialsProvider(cluster.AccessKey, cluster.SecretKey, ""),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	})
	for name, scenario := range map[string]func(*objectFixture){
		"put": checkLargePut, "encodings": checkLargeEncodings, "multipart": checkMultipart, "checksums": checkMultipartChecksums,
		"small multipart": checkSmallMultipart, "listings": checkUploadListings, "copies": checkLargeCopies, "overwritten read": checkOverwrittenRead,
		"repeated completion": checkRepeatedCompletion,
	} {
		t.Run(name, func(t *testing.T) {
			f := &objectFixture{t, cluster, sdk}
			_, err := sdk.CreateBucket(t.Context(), &awss3.CreateBucketInput{Bucket: &objectBucket})
			f.requireNoError(err)
			defer f.removeBucket()
			scenario(f)
		})
	}
}

func (f *objectFixture) removeBucket() {
	listing, err := f.sdk.ListObjectsV2(f.Context(), &awss3.ListObjectsV2Input{Bucket: &objectBucket})
	f.requireNoError(err)
	for _, object := range listing.Contents {
		_, err = f.sdk.DeleteObject(f.Context(), &awss3.DeleteObjectInput{Bucket: &objectBucket, Key: object.Key})
		f.requireNoError(err)
	}
	_, err = f.sdk.DeleteBucket(f.Context(), &awss3.DeleteBucketInput{Bucket: &objectBucket})
	f.requireNoError(err)
	f.waitForLiveBytes(0)
}

func checkLargePut(f *objectFixture) {
	key, content := strings.Repeat("k", 1024), generateContent(35<<20+17)
	f.putObject(key, content)
	f.requireContent(key, "", content)
	for _, span := range [][2]int{{0, 0}, {256<<10 - 1, 256 << 10}, {4<<20 - 5, 30 << 20}, {len(content) - 1, len(content) - 1}} {
		f.requireContent(key, fmt.Sprintf("bytes=%d-%d", span[0], span[1]), content[span[0]:span[1]+1])
	}
	f.requireContent(key, "bytes=-100", content[len(content)-100:])
	listing, err := f.sdk.ListObjectsV2(f.Context(), &awss3.ListObjectsV2Input{Bucket: &objectBucket})
	if err != nil || len(listing.Contents) != 1 || *listing.Contents[0].Size != int64(len(content)) {
		f.Fatalf("listing = %+v with error %v, expected one object of %d bytes", listing, err, len(content))
	}
	f.waitForLiveBytes(len(content))

	_, err = f.sdk.PutObject(f.Context(), &awss3.PutObjectInput{Bucket: &objectBucket, Key: &key, Body: bytes.NewReader(content[1:]), ChecksumCRC32: new("AAAAAA==")})
	f.requireCode(err, "BadDigest")
	_, err = f.sdk.PutObject(f.Context(), &awss3.PutObjectInput{Bucket: &objectBucket, Key: &key, Body: bytes.NewReader(content[1:]), IfNoneMatch: new("*")})
	f.requireCode(err, "PreconditionFailed")
	f.requireContent(key, "", content)
	f.waitForLiveBytes(len(content))
	f.putObject(key, content[:5<<20])
	f.waitForLiveBytes(5 << 20)
	f.putObject(key, content[:7])
	f.waitForLiveBytes(7)
}

func checkLargeEncodings(f *objectFixture) {
	content := generateContent(6 << 20)
	// Over HTTP, minio-go signs each chunk.
	signing, err := minio.New(strings.TrimPrefix(f.cluster.Nodes[0].S3Endpoint, "http://"), &minio.Options{Creds: miniocredentials.NewStaticV4(f.cluster.AccessKey, f.cluster.SecretKey, "")})
	f.requireNoError(err)
	_, err = signing.PutObject(f.Context(), objectBucket, "signed", bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
	f.requireNoError(err)
	f.requireContent("signed", "", content)
	token := viewertoken.Token{AccessKey: f.cluster.AccessKey, Bucket: objectBucket, Prefix: "signed", ExpiresAt: time.Now().Add(time.Hour)}
	response, err := http.Get(f.cluster.Nodes[1].S3Endpoint + "/" + objectBucket + "/signed?" + s3.TokenParameter + "=" + token.Sign(f.cluster.SecretKey))
	f.requireNoError(err)
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(body, content) || response.Header.Get("Cache-Control") != "private, no-store" {
		f.Fatalf("a token read %d bytes with error %v and headers %v", len(body), err, response.Header)
	}

	for _, size := range []int{0, 100, len(content)} {
		if status := f.sendSigned(http.MethodPut, "chunked", nil, io.MultiReader(bytes.NewReader(content[:size]))); status != http.StatusOK {
			f.Fatalf("a PUT of unknown length %d has status %d", size, status)
		}
		f.requireContent("chunked", "", content[:size])
	}

	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	for _, size := range []int{10, len(content)} {
		f.requireNoError(writer.WriteHeader(&tar.Header{Name: "member", Size: int64(size)}))
		_, err = writer.Write(content[:size])
		f.requireNoError(err)
	}
	f.requireNoError(writer.Close())
	for _, upload := range []struct{ archiveSize, status, storedSize int }{{5 << 20, http.StatusBadRequest, 10}, {archive.Len(), http.StatusOK, len(content)}} {
		if status := f.sendSigned(http.MethodPut, "", sigv4.Fields{{Name: "extract", Value: "tar"}}, bytes.NewReader(archive.Bytes()[:upload.archiveSize])); status != upload.status {
			f.Fatalf("a tar upload of %d bytes has status %d, expected %d", upload.archiveSize, status, upload.status)
		}
		f.requireContent("member", "", content[:upload.storedSize])
	}
	f.waitForLiveBytes(3 * len(content))
}

func checkMultipart(f *objectFixture) {
	first, last := generateContent(client.MinPartSize+3), generateContent(1000)
	upload := f.createUpload("slide.tiff", "", "")
	for index, content := range [][]byte{last, first, last, last} {
		f.requireNoError(upload.sendPart([]int32{2, 2, 7, 9}[index], content, ""))
	}
	replaced, parts := upload.parts[0], upload.parts[1:]
	for code, invalid := range map[string][]types.CompletedPart{
		"InvalidPart": {replaced}, "InvalidPartOrder": {parts[1], parts[0]}, "EntityTooSmall": parts,
	} {
		_, err := upload.completeParts(invalid...)
		f.requireCode(err, code)
	}
	_, err := f.sdk.HeadObject(f.Context(), &awss3.HeadObjectInput{Bucket: &objectBucket, Key: &upload.key})
	f.requireCode(err, "NotFound")

	firstMD5, lastMD5 := md5.Sum(first), md5.Sum(last)
	expectedETag := fmt.Sprintf(`"%x-2"`, md5.Sum(slices.Concat(firstMD5[:], lastMD5[:])))
	for range 2 {
		output, err := upload.completeParts(parts[:2]...)
		if err != nil || *output.ETag != expectedETag {
			f.Fatalf("completion = %+v with error %v, expected ETag %s", output, err, expectedETag)
		}
	}
	for _, other := range [][]types.CompletedPart{parts[:1], parts, {replaced, parts[1]}} {
		_, err = upload.completeParts(other...)
		f.requireCode(err, "NoSuchUpload")
	}
	f.waitForLiveBytes(len(first) + len(last))
	if output := f.requireContent(upload.key, "", slices.Concat(first, last)); *output.ETag != expectedETag || *output.ContentType != "image/tiff" {
		f.Fatalf("ETag = %s and Content-Type = %s", *output.ETag, *output.ContentType)
	}
	for index, expected := range [][]byte{first, last} {
		output, err := f.sdk.GetObject(f.Context(), &awss3.GetObjectInput{Bucket: &objectBucket, Key: &upload.key, PartNumber: new(int32(index + 1))})
		f.requireNoError(err)
		content, err := io.ReadAll(output.Body)
		if errors.Join(err, output.Body.Close()) != nil || !bytes.Equal(content, expected) || *output.PartsCount != 2 {
			f.Fatalf("part %d of %d has %d bytes and error %v, expected %d other bytes", index+1, *output.PartsCount, len(content), err, len(expected))
		}
	}
	_, err = f.sdk.GetObject(f.Context(), &awss3.GetObjectInput{Bucket: &objectBucket, Key: &upload.key, PartNumber: new(int32(3))})
	f.requireCode(err, "InvalidPartNumber")
	f.requireCode(upload.sendPart(1, last, ""), "NoSuchUpload")
	f.requireCode(upload.abortUpload(), "NoSuchUpload")
	_, err = f.sdk.DeleteObject(f.Context(), &awss3.DeleteObjectInput{Bucket: &objectBucket, Key: &upload.key, IfMatch: &expectedETag})
	f.requireNoError(err)
	_, err = upload.completeParts(parts[:2]...)
	f.requireCode(err, "NoSuchUpload")

	aborted := f.createUpload("aborted", "", "")
	f.requireNoError(errors.Join(aborted.sendPart(1, first, ""), aborted.abortUpload()))
	f.waitForLiveBytes(0)
	f.requireNoError(f.createUpload("left open for the bucket's deletion", "", "").sendPart(1, first, ""))
}

func checkMultipartChecksums(f *objectFixture) {
	first, last := generateContent(client.MinPartSize+1), generateContent(12345)
	whole, encode := slices.Concat(first, last), base64.StdEncoding.EncodeToString
	firstSHA, lastSHA := sha256.Sum256(first), sha256.Sum256(last)
	compositeSHA := sha256.Sum256(slices.Concat(firstSHA[:], lastSHA[:]))
	for _, test := range []struct {
		algorithm types.ChecksumAlgorithm
		kind      types.ChecksumType
		expected  string
	}{
		{"CRC32", "FULL_OBJECT", encode(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(whole)))},
		{"CRC64NVME", "", encode(binary.BigEndian.AppendUint64(nil, crc64nvme.Checksum(whole)))},
		{"SHA256", "", encode(compositeSHA[:]) + "-2"},
	} {
		upload := f.createUpload("key", test.algorithm, test.kind)
		f.requireCode(upload.sendPart(1, last, "SHA1"), "InvalidRequest")
		f.requireNoError(errors.Join(upload.sendPart(1, first, test.algorithm), upload.sendPart(2, last, test.algorithm)))
		_, err := f.sdk.CompleteMultipartUpload(f.Context(), &awss3.CompleteMultipartUploadInput{
			Bucket: &objectBucket, Key: &upload.key, UploadId: &upload.id, MultipartUpload: &types.CompletedMultipartUpload{Parts: upload.parts}, ChecksumCRC32: new("AAAAAA=="),
		})
		f.requireCode(err, "BadDigest")
		completed, err := upload.completeParts(upload.parts...)
		f.requireNoError(err)
		read := f.requireContent(upload.key, "", whole)
		for _, values := range [][]*string{
			{completed.ChecksumCRC32, completed.ChecksumCRC64NVME, completed.ChecksumSHA256}, {read.ChecksumCRC32, read.ChecksumCRC64NVME, read.ChecksumSHA256},
		} {
			if actual := strings.Join(aws.ToStringSlice(values), ""); actual != test.expected {
				f.Fatalf("%s = %q, expected %q", test.algorithm, actual, test.expected)
			}
		}
	}
}

func checkRepeatedCompletion(f *objectFixture) {
	upload, content := f.createUpload("repeated", types.ChecksumAlgorithmCrc32, types.ChecksumTypeFullObject), generateContent(2000)
	f.requireNoError(upload.sendPart(1, content, types.ChecksumAlgorithmCrc32))
	completeUpload := func(size int64, checksum string) error {
		_, err := f.sdk.CompleteMultipartUpload(f.Context(), &awss3.CompleteMultipartUploadInput{
			Bucket: &objectBucket, Key: &upload.key, UploadId: &upload.id, MultipartUpload: &types.CompletedMultipartUpload{Parts: upload.parts},
			MpuObjectSize: &size, ChecksumCRC32: &checksum, IfNoneMatch: new("*"),
		})
		return err
	}
	checksum := *upload.parts[0].ChecksumCRC32
	for range 2 {
		f.requireCode(completeUpload(2001, checksum), "InvalidRequest")
		f.requireCode(completeUpload(2000, "AAAAAA=="), "BadDigest")
		f.requireNoError(completeUpload(2000, checksum))
	}
}

func checkSmallMultipart(f *objectFixture) {
	native, err := client.Dial(f.Context(), client.Config{Addresses: []string{f.cluster.Nodes[0].Address}, AccessKey: f.cluster.AccessKey, SecretKey: f.cluster.SecretKey})
	f.requireNoError(err)
	defer native.Close()
	for _, size := range []int{0, 2000, 256 << 10} {
		content, upload := generateContent(size), f.createUpload("tile", "", "")
		f.requireNoError(upload.sendPart(1, content, ""))
		_, err := upload.completeParts(upload.parts...)
		f.requireNoError(err)
		if data, info, err := native.Get(f.Context(), objectBucket, "tile"); err != nil || !bytes.Equal(data, content) || info.GetPartCount() != 1 {
			f.Fatalf("Get returned %d bytes, %+v and error %v, expected %d bytes", len(data), info, err, size)
		}
		f.waitForLiveBytes(size)
	}
}

func checkUploadListings(f *objectFixture) {
	var upload *testUpload
	for _, key := range []string{"a", "a", "ab", "b/1", "b/2", "c"} {
		upload = f.createUpload(key, "", "")
	}
	for delimiter, expected := range map[string]string{"": "a a ab b/1 b/2 c", "/": "a a ab b/ c"} {
		var names []string
		for pages := awss3.NewListMultipartUploadsPaginator(f.sdk, &awss3.ListMultipartUploadsInput{Bucket: &objectBucket, Delimiter: &delimiter, MaxUploads: new(int32(1))}); pages.HasMorePages(); {
			page, err := pages.NextPage(f.Context())
			f.requireNoError(err)
			for _, listed := range page.Uploads {
				names = append(names, *listed.Key)
			}
			for _, listed := range page.CommonPrefixes {
				names = append(names, *listed.Prefix)
			}
		}
		if strings.Join(names, " ") != expected {
			f.Fatalf("uploads with delimiter %q = %q, expected %q", delimiter, names, expected)
		}
	}
	expected := []int32{1, 20, client.MaxPartCount}
	for _, number := range expected {
		f.requireNoError(upload.sendPart(number, generateContent(int(number)), ""))
	}
	f.requireCode(upload.sendPart(client.MaxPartCount+1, nil, ""), "InvalidArgument")
	var sizes []int32
	for pages := awss3.NewListPartsPaginator(f.sdk, &awss3.ListPartsInput{Bucket: &objectBucket, Key: &upload.key, UploadId: &upload.id, MaxParts: new(int32(2))}); pages.HasMorePages(); {
		page, err := pages.NextPage(f.Context())
		f.requireNoError(err)
		for _, part := range page.Parts {
			sizes = append(sizes, int32(*part.Size))
		}
	}
	if !slices.Equal(sizes, expected) {
		f.Fatalf("part sizes = %v, expected %v", sizes, expected)
	}
}

func checkLargeCopies(f *objectFixture) {
	content, source := generateContent(12<<20), objectBucket+"/source"
	f.putObject("source", content)
	upload := f.createUpload("parts", "SHA256", "")
	for index, byteRange := range []string{"bytes=6000000-12000000", "bytes=5-9"} {
		number := int32(index + 1)
		output, err := f.sdk.UploadPartCopy(f.Context(), &awss3.UploadPartCopyInput{Bucket: &objectBucket, Key: &upload.key, UploadId: &upload.id, PartNumber: &number, CopySource: &source, CopySourceRange: &byteRange})
		f.requireNoError(err)
		upload.parts = append(upload.parts, types.CompletedPart{PartNumber: &number, ETag: output.CopyPartResult.ETag, ChecksumSHA256: output.CopyPartResult.ChecksumSHA256})
	}
	_, err := upload.completeParts(upload.parts...)
	f.requireNoError(err)
	expected := slices.Concat(content[6000000:12000001], content[5:10])
	for _, input := range []awss3.CopyObjectInput{
		{Key: new("parts"), MetadataDirective: "REPLACE", Metadata: map[string]string{"mtime": "1"}}, {Key: new("copy"), ChecksumAlgorithm: "CRC32C"},
	} {
		input.Bucket, input.CopySource = &objectBucket, new(objectBucket+"/parts")
		_, err = f.sdk.CopyObject(f.Context(), &input)
		f.requireNoError(err)
		if output := f.requireContent(*input.Key, "", expected); output.Metadata["mtime"] != "1" {
			f.Fatalf("metadata of %s = %v", *input.Key, output.Metadata)
		}
	}
	f.putObject("source", nil)
	f.putObject("parts", nil)
	f.waitForLiveBytes(len(expected))
	f.requireContent("copy", "", expected)
}

func checkOverwrittenRead(f *objectFixture) {
	// The object exceeds the gateway's read-ahead and the socket buffers.
	content := generateContent(64 << 20)
	f.putObject("key", content)
	output, err := f.sdk.GetObject(f.Context(), &awss3.GetObjectInput{Bucket: &objectBucket, Key: new("key"), Range: new("bytes=0-")})
	f.requireNoError(err)
	defer output.Body.Close()
	replacement := generateContent(5 << 20)
	f.putObject("key", replacement)
	f.requireContent("key", "", replacement)
	f.waitForLiveBytes(len(replacement))
	f.requireContent("key", "", replacement)
	if received, err := io.ReadAll(output.Body); err == nil || !bytes.HasPrefix(content, received) {
		f.Fatalf("read %d bytes with error %v, expected a part of the old version and an error", len(received), err)
	}
}
