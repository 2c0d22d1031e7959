//go:build unix

package s3client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
)

var (
	// ErrNotFound means that the source answered 404 for a listed key.
	ErrNotFound = errors.New("the source lists the key, but does not find it")
	// ErrMismatch means that a read is damaged, or is not of the listed version.
	ErrMismatch = errors.New("the source's answer does not match its listing")
	// ErrNoParts means that the store does not read an object by the number of a part.
	ErrNoParts = errors.New("the source does not return single parts")
)

const contentRangeFormat = "bytes %d-%d/%d"

func convertReadError(err error) error {
	switch getStatusCode(err) {
	case http.StatusNotFound:
		return fmt.Errorf("%w: %w", ErrNotFound, err)
	case http.StatusRequestedRangeNotSatisfiable:
		return fmt.Errorf("%w: %w", ErrMismatch, err)
	}
	return err
}

// Reader reads a range of one version. After a broken response it continues with a new request. It returns
// io.EOF only after the whole range, and must be closed.
type Reader struct {
	Headers

	ctx         context.Context
	bucket      *Bucket
	listed      Entry
	offset, end int
	body        io.ReadCloser
	retries     retrier
}

// OpenObject returns a reader of a whole object. The library verifies its stored checksum.
func (b *Bucket) OpenObject(ctx context.Context, listed Entry) (*Reader, error) {
	listed.waitUntilReadable()
	reader := &Reader{ctx: ctx, bucket: b, listed: listed, end: listed.Size}
	if _, err := reader.sendRequest(s3.GetObjectInput{ChecksumMode: types.ChecksumModeEnabled}); err != nil {
		return nil, err
	}
	if reader.removeAmbiguousChecksum(listed) {
		_ = reader.Close()
		if _, err := reader.sendRequest(s3.GetObjectInput{}); err != nil {
			return nil, err
		}
	}
	return reader, nil
}

// GetOffset returns the offset in the object of the next byte to read.
func (r *Reader) GetOffset() int { return r.offset }

// OpenPart returns a reader of one of the partCount parts of a multipart object, or ErrNoParts.
func (b *Bucket) OpenPart(ctx context.Context, listed Entry, number, partCount int) (*Reader, error) {
	reader := &Reader{ctx: ctx, bucket: b, listed: listed}
	contentRange, err := reader.sendRequest(s3.GetObjectInput{PartNumber: new(int32(number))})
	if status := getStatusCode(err); status == http.StatusBadRequest || status == http.StatusNotImplemented || status == http.StatusRequestedRangeNotSatisfiable {
		return nil, ErrNoParts
	}
	if err != nil {
		return nil, err
	}
	// No Content-Range can describe an empty part, which only the last one may be.
	if contentRange == "" && number == partCount {
		if reader.offset, reader.end = listed.Size, listed.Size; reader.ReadAll(nil) == nil {
			return reader, nil
		}
	}
	var last, size int
	_, err = fmt.Sscanf(contentRange, contentRangeFormat, &reader.offset, &last, &size)
	reader.end = last + 1
	if err != nil || size != listed.Size || reader.end-reader.offset == size && (number != 1 || partCount != 2) {
		_ = reader.Close()
		return nil, ErrNoParts
	}
	return reader, nil
}

// sendRequest sets body and Headers, and returns the Content-Range.
func (r *Reader) sendRequest(input s3.GetObjectInput) (string, error) {
	input.Bucket, input.Key = &r.bucket.config.Bucket, &r.listed.Key
	startedAt, timeout := time.Now(), r.bucket.objectErrorTimeout
	output, err := sendRequest(r.ctx, r.bucket, func(target *endpoint) (*s3.GetObjectOutput, error) {
		output, err := target.client.GetObject(r.ctx, &input)
		if getStatusCode(err) >= http.StatusInternalServerError && timeout > 0 && time.Since(startedAt) > timeout {
			return nil, errors.New(err.Error()) // Without its status, it is not retried.
		}
		return output, err
	})
	if err != nil {
		return "", convertReadError(err)
	}
	headers := parseResponseHeaders(output.ResultMetadata)
	if err := headers.checkVersion(r.listed); err != nil {
		_ = output.Body.Close()
		return "", err
	}
	// A response with a range lacks the checksum.
	if r.body == nil {
		r.Headers = headers
	}
	r.body = output.Body
	return aws.ToString(output.ContentRange), nil
}

// resumeResponse sets body to the rest of the range.
func (r *Reader) resumeResponse() error {
	_ = r.Close()
	contentRange, err := r.sendRequest(s3.GetObjectInput{Range: new(fmt.Sprintf("bytes=%d-%d", r.offset, r.end-1))})
	if expected := fmt.Sprintf(contentRangeFormat, r.offset, r.end-1, r.listed.Size); err == nil && contentRange != expected {
		return fmt.Errorf("%w: it has the Content-Range %q, expected %q", ErrMismatch, contentRange, expected)
	}
	return err
}

// Read implements io.Reader.
func (r *Reader) Read(buffer []byte) (int, error) {
	count, err := r.body.Read(buffer)
	r.offset += count
	if count > 0 {
		r.retries = retrier{}
	}
	switch {
	case r.offset > r.end:
		return 0, fmt.Errorf("%w: it has more than %d bytes", ErrMismatch, r.listed.Size)
	case err == nil, err == io.EOF && r.offset == r.end:
		return count, err
	case r.offset == r.end:
		return 0, fmt.Errorf("%w: %v", ErrMismatch, err) //nolint:errorlint // The cause is a failed checksum.
	case err == io.EOF:
		return 0, fmt.Errorf("%w: it ends after %d of %d bytes", ErrMismatch, r.offset, r.listed.Size)
	case !r.retries.waitForRetry(r.ctx, r.bucket.config.Timeout):
		return 0, fmt.Errorf("the source's answer ends after %d of %d bytes: %w", r.offset, r.listed.Size, err)
	}
	return count, r.resumeResponse()
}

// ReadAll fills content, which has the length of the range, and verifies the end of the response.
func (r *Reader) ReadAll(content []byte) error {
	for size := 0; ; {
		target := content[size:]
		if len(target) == 0 {
			target = make([]byte, 1)
		}
		count, err := r.Read(target)
		if err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a failure.
			return nil
		}
		if err != nil {
			return err
		}
		size += count
	}
}

// Close implements io.Closer.
func (r *Reader) Close() error { return r.body.Close() }

// HeadObject returns the headers of the listed version.
func (b *Bucket) HeadObject(ctx context.Context, listed Entry) (Headers, error) {
	listed.waitUntilReadable()
	input := s3.HeadObjectInput{Bucket: &b.config.Bucket, Key: &listed.Key, ChecksumMode: types.ChecksumModeEnabled}
	output, err := sendRequest(ctx, b, func(target *endpoint) (*s3.HeadObjectOutput, error) { return target.client.HeadObject(ctx, &input) })
	if err != nil {
		return Headers{}, convertReadError(err)
	}
	headers := parseResponseHeaders(output.ResultMetadata)
	headers.removeAmbiguousChecksum(listed)
	return headers, headers.checkVersion(listed)
}

// IsAbsent reports whether the source answers NoSuchKey for key. Any other 404 is an error, since a
// missing bucket or a proxy can cause it.
func (b *Bucket) IsAbsent(ctx context.Context, key string) (bool, error) {
	input := s3.GetObjectInput{Bucket: &b.config.Bucket, Key: &key, Range: new("bytes=0-0")}
	output, err := sendRequest(ctx, b, func(target *endpoint) (*s3.GetObjectOutput, error) { return target.client.GetObject(ctx, &input) })
	if err == nil {
		return false, output.Body.Close()
	}
	if failure, hasCode := errors.AsType[smithy.APIError](err); hasCode && strings.EqualFold(failure.ErrorCode(), "NoSuchKey") {
		return true, nil
	}
	if getStatusCode(err) == http.StatusRequestedRangeNotSatisfiable { // The object is empty.
		return false, nil
	}
	return false, err
}
