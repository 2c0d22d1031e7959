package s3client

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"stripeseal/internal/base/tile"
)

// This file has the requests of an upload to Stripeseal.

const (
	abortTimeout    = 5 * time.Second
	maxResponseSize = 32 << 20
)

// EnsureBucket creates the bucket if it does not exist.
func (b *Bucket) EnsureBucket(ctx context.Context) error {
	isMissing := false
	_, err := sendRequest(ctx, b, func(target *endpoint) ([]byte, error) {
		body, err := b.exchangeBodies(ctx, target, http.MethodGet, "location=", nil)
		if isMissing = getStatusCode(err) == http.StatusNotFound; isMissing {
			return b.exchangeBodies(ctx, target, http.MethodPut, "", nil)
		}
		return body, err
	})
	switch {
	case err == nil || getStatusCode(err) == http.StatusConflict:
		return nil
	case isMissing:
		return fmt.Errorf("the bucket %q does not exist, and its creation has failed: %w", b.config.Bucket, err)
	}
	return fmt.Errorf("open the bucket %q: %w", b.config.Bucket, err)
}

// exchangeBodies makes one attempt of a request to the bucket, and returns the body of a response with the status 200.
func (b *Bucket) exchangeBodies(ctx context.Context, target *endpoint, method, query string, body []byte) ([]byte, error) {
	response, err := b.sendAttempt(ctx, target, method, "", query, body)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	if response.StatusCode != http.StatusOK {
		failure := struct{ Code, Message string }{Code: response.Status}
		_ = xml.Unmarshal(content, &failure) // A proxy's error has only a status.
		if err = fmt.Errorf("%s: %s", failure.Code, failure.Message); slices.Contains(linkErrorCodes, failure.Code) {
			response.StatusCode = http.StatusRequestTimeout // The link has failed, so the request is retried.
		}
	}
	if err != nil {
		return nil, newResponseError(response, err)
	}
	return content, nil
}

// CompareETags takes each key followed by an ETag, and returns one comparison for each key.
func (b *Bucket) CompareETags(ctx context.Context, pairs []string) (comparisons []tile.Comparison, err error) {
	request, _ := json.Marshal(pairs) // Strings can be encoded.
	if middle := len(pairs) / 4 * 2; len(request) > tile.MaxKeyListSize && middle > 0 {
		if comparisons, err = b.CompareETags(ctx, pairs[:middle]); err != nil {
			return nil, err
		}
		rest, err := b.CompareETags(ctx, pairs[middle:])
		return append(comparisons, rest...), err
	}
	body, err := sendRequest(ctx, b, func(target *endpoint) ([]byte, error) {
		return b.exchangeBodies(ctx, target, http.MethodPost, "compare=", request)
	})
	if getStatusCode(err) == http.StatusNotImplemented {
		return nil, fmt.Errorf("the gateway must be newer than version 2.1: %w", err)
	} else if err != nil {
		return nil, err
	}
	if json.Unmarshal(body, &comparisons) != nil || len(comparisons) != len(pairs)/2 {
		return nil, fmt.Errorf("the response is not a JSON array of %d comparisons", len(pairs)/2)
	}
	return comparisons, nil
}

// ExtractArchive stores the members of a tar archive. It calls buildArchive for each attempt, and sends no empty result.
// Without overwrites, a key that has other content causes a denial.
func (b *Bucket) ExtractArchive(ctx context.Context, overwrites bool, buildArchive func(isRetry bool) ([]byte, error)) error {
	isRetry, query := false, "extract=tar"
	if !overwrites {
		query += "&overwrite=false"
	}
	_, err := sendRequest(ctx, b, func(target *endpoint) ([]byte, error) {
		archive, err := buildArchive(isRetry)
		if isRetry = true; err != nil || len(archive) == 0 {
			return nil, err
		}
		return sendBody(&b.link, len(archive), func() ([]byte, error) { return b.exchangeBodies(ctx, target, http.MethodPut, query, archive) })
	})
	return err
}

// MultipartUpload is safe for concurrent calls of SendPart.
type MultipartUpload struct {
	bucket  *Bucket
	key, id *string
	mutex   sync.Mutex
	parts   []types.CompletedPart
}

// CreateUpload starts a multipart upload.
func (b *Bucket) CreateUpload(ctx context.Context, key, contentType string) (*MultipartUpload, error) {
	output, err := sendRequest(ctx, b, func(target *endpoint) (*s3.CreateMultipartUploadOutput, error) {
		return target.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &b.config.Bucket, Key: &key, ContentType: &contentType})
	})
	if err != nil {
		return nil, err
	}
	return &MultipartUpload{bucket: b, key: &key, id: output.UploadId}, nil
}

// SendPart stores the part at index, which counts from 0. digest is the MD5 of content.
func (u *MultipartUpload) SendPart(ctx context.Context, index int, content, digest []byte) error {
	number := new(int32(index + 1))
	output, err := sendRequest(ctx, u.bucket, func(target *endpoint) (*s3.UploadPartOutput, error) {
		return sendBody(&u.bucket.link, len(content), func() (*s3.UploadPartOutput, error) {
			return target.client.UploadPart(ctx, &s3.UploadPartInput{
				Bucket: &u.bucket.config.Bucket, Key: u.key, UploadId: u.id, PartNumber: number,
				Body: bytes.NewReader(content), ContentMD5: new(base64.StdEncoding.EncodeToString(digest)),
			})
		})
	})
	if err != nil {
		return err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.parts = append(u.parts, types.CompletedPart{PartNumber: number, ETag: output.ETag})
	return nil
}

// CompleteUpload makes the object of the parts that were sent. It replaces only an object with replacedETag, and none if
// that is empty. It leaves any other, which may be that of an earlier attempt.
func (u *MultipartUpload) CompleteUpload(ctx context.Context, replacedETag string) error {
	ifMatch, ifNoneMatch := (*string)(nil), new("*")
	if replacedETag != "" {
		ifMatch, ifNoneMatch = new(`"`+replacedETag+`"`), nil
	}
	slices.SortFunc(u.parts, func(a, b types.CompletedPart) int { return int(*a.PartNumber - *b.PartNumber) })
	_, err := sendRequest(ctx, u.bucket, func(target *endpoint) (*s3.CompleteMultipartUploadOutput, error) {
		return target.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: &u.bucket.config.Bucket, Key: u.key, UploadId: u.id, MultipartUpload: &types.CompletedMultipartUpload{Parts: u.parts},
			IfMatch: ifMatch, IfNoneMatch: ifNoneMatch,
		})
	})
	if getStatusCode(err) == http.StatusPreconditionFailed {
		u.AbortUpload(ctx)
		return nil
	}
	return err
}

// AbortUpload makes one attempt, also after ctx has ended. If that fails, the upload expires.
func (u *MultipartUpload) AbortUpload(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
	defer cancel()
	_, _ = u.bucket.chooseEndpoint().client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &u.bucket.config.Bucket, Key: u.key, UploadId: u.id})
}
