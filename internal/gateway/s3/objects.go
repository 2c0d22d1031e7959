package s3

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/transport/protocol"
)

// maxReadAttempts limits the retries of a read whose object changes before the response starts.
const maxReadAttempts = 3

// ObjectStore is the part of Store for large objects and multipart uploads.
type ObjectStore interface {
	FindLostTiles(ctx context.Context, bucket string, infos []client.Info) (map[string]bool, error)
	ReadSlideStates(ctx context.Context, bucket string, slides []string) ([]client.SlideState, error)
	ListSlideRanges(ctx context.Context, bucket string, ranges []tile.SlideRange) (protocol.SlideRangePage, error)
	ListOrigins(ctx context.Context, bucket, prefix string) (protocol.OriginList, error)
	GetMaxObjectSize() int
	PutObject(ctx context.Context, bucket string, source client.Object) (client.Info, error)
	OpenRange(ctx context.Context, bucket string, info client.Info, offset, length int) *client.RangeReader
	FindPart(ctx context.Context, bucket string, info client.Info, index int) (offset, length int, err error)
	CreateUpload(ctx context.Context, bucket, key string, attributes client.Attributes) (string, error)
	GetUpload(ctx context.Context, bucket, key, uploadID string) (client.MultipartUpload, error)
	UploadPart(ctx context.Context, bucket, uploadID string, number int, source client.Object) (client.Part, error)
	FindEarlierPart(ctx context.Context, bucket, key, uploadID string, number int) (time.Time, client.Info, error)
	ListParts(ctx context.Context, bucket, key, uploadID string, startAfter, limit int) ([]client.Part, error)
	CompleteUpload(ctx context.Context, bucket, key, uploadID string, parts []client.Part, attributes client.Attributes, condition client.Condition) (client.Info, error)
	AbortUpload(ctx context.Context, bucket, key, uploadID string) error
	ListUploads(ctx context.Context, bucket string, options client.ListUploadsOptions) (client.UploadPage, error)
}

// getPutLimit returns the limit of the content of one request.
func (r *request) getPutLimit() int64 {
	return min(int64(r.server.store.GetMaxObjectSize()), maxSingleBodySize)
}

// mayExceedTile reports whether the body of a PutObject needs putLargeObject.
func (r *request) mayExceedTile() bool {
	return r.body.limit > r.getTileLimit() && (r.body.size == chunkedLength || r.body.size > r.getTileLimit())
}

// putLargeObject stores the body with the key, the attributes and the condition of target.
func (r *request) putLargeObject(target client.Tile) error {
	body, err := r.openBodyStream()
	if err != nil {
		return err
	}
	source := client.Object{Key: target.Key, Content: body, ExpectedSize: int(r.body.size), Attributes: target.Attributes, Condition: target.Condition, Verify: body.verify}
	source.CompletesNoSlide = target.CompletesNoSlide
	info, err := r.server.store.PutObject(r.connection.ctx, r.bucket, r.authorizeObject(source))
	if err != nil {
		return err
	}
	r.setExpirationHeader(info.ModifiedAt)
	r.setETag(&info.MD5, 0)
	r.setChecksumHeaders(&info.Attributes)
	return nil
}

// getLargeObject serves a read whose key has had a large object.
func (r *request) getLargeObject() (err error) {
	for range maxReadAttempts {
		var info client.Info
		if info, err = r.server.store.Head(r.connection.ctx, r.bucket, r.key); err != nil {
			return err
		}
		if err = r.setTileResponse(nil, &info); !errors.Is(err, client.ErrChanged) || r.connection.hasStreamed {
			return err
		}
	}
	return err
}

// selectPart is selectRange for a read by partNumber. It blocks only for a large object.
func (r *request) selectPart(info *client.Info) (start, end, status int, err error) {
	number, err := r.parsePartNumber()
	switch {
	case err != nil:
		return 0, 0, 0, err
	case r.Headers.Has("range"):
		return 0, 0, 0, newBadRequest("InvalidRequest", "the request has both Range and %s", partNumberParameter)
	case number > max(info.GetPartCount(), 1):
		return 0, 0, 0, newError(http.StatusRequestedRangeNotSatisfiable, "InvalidPartNumber", "the object has no part %d", number)
	}
	start, length, err := r.server.store.FindPart(r.connection.ctx, r.bucket, *info, number-1)
	if info.GetPartCount() > 0 {
		r.setHeader("x-amz-mp-parts-count", strconv.Itoa(info.GetPartCount()))
	}
	if info.Size == 0 {
		return 0, 0, http.StatusOK, err
	}
	return start, start + length, http.StatusPartialContent, err
}

// getTagging serves GetObjectTagging, with which the AWS CLI starts a multipart copy. No object has tags.
func (r *request) getTagging() error {
	if _, err := r.server.store.Head(r.connection.ctx, r.bucket, r.key); err != nil {
		return err
	}
	return writeXML(r.exchange, struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ Tagging"`
		TagSet  struct{}
	}{})
}

// openRange returns a reader that has received its first bytes, so that most failures still get a status. It reserves
// uploadMemory in the same step as its own, because a request that waits with a reservation counts as stalled.
func (r *request) openRange(bucket string, info *client.Info, start, end, uploadMemory int) (*client.RangeReader, error) {
	if err := r.connection.reserveRequestMemory(int64(min(end-start, client.RangeReadMemory) + uploadMemory)); err != nil {
		return nil, err
	}
	reader := r.server.store.OpenRange(r.connection.ctx, bucket, *info, start, end-start)
	if _, err := reader.Read(nil); err != nil && start < end {
		return nil, errors.Join(err, reader.Close())
	}
	return reader, nil
}

// sendContent sends the response header, and content as a body of size bytes. After a failure it closes
// the socket short of Content-Length, and without a TLS close_notify.
func (r *request) sendContent(content *client.RangeReader, size int) error {
	current, header := r.connection, &r.exchange.Response.Header
	r.restrictCaching()
	header.SetContentLength(size)
	current.setConnectionHeader(header)
	current.hasStreamed = true
	err := current.sendBytes(header.Header())
	if err == nil {
		// As in S3, a download outlasts the expiry of its URL.
		_, err = content.WriteTo(authorizedWriter{r.getCredentialAccess(), contentWriter{current}})
	}
	if err != nil {
		r.server.config.Logger.Info("object read ended early", "bucket", r.bucket, "code", convertError(err).Code)
		r.exchange.SetConnectionClose()
		_ = current.socket.Close() // An eviction may have closed it.
	}
	return err
}

// contentWriter sends a body that may take longer than idleTimeout.
type contentWriter struct{ connection *connection }

func (w contentWriter) Write(buffer []byte) (int, error) {
	_ = w.connection.socket.SetReadDeadline(time.Now().Add(idleTimeout)) // The write reports a closed socket.
	if err := w.connection.sendBytes(buffer); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

// openSourceRange returns a reader of a range of the source of a copy, and reserves the memory to upload it.
func (r *request) openSourceRange(source copySource, info *client.Info, start, end int) (*client.RangeReader, error) {
	if end-start > maxSingleBodySize {
		return nil, newBadRequest("EntityTooLarge", "the source has %d bytes; one request copies at most %d, so use UploadPartCopy", end-start, maxSingleBodySize)
	}
	return r.openRange(source.bucket, info, start, end, min(end-start, client.UploadMemory))
}

// copyLargeObject stores the content of info with the key, the attributes and the condition of target.
func (r *request) copyLargeObject(source copySource, info *client.Info, target client.Tile) (client.Info, error) {
	content, err := r.openSourceRange(source, info, 0, info.Size)
	if err != nil {
		return client.Info{}, err
	}
	defer content.Close()
	object := client.Object{Key: target.Key, Content: content, ExpectedSize: info.Size, Attributes: target.Attributes, Condition: target.Condition}
	return r.server.store.PutObject(r.connection.ctx, r.bucket, r.authorizeObject(object))
}

// computeSourceChecksum returns source.algorithm's checksum of a large object.
func (r *request) computeSourceChecksum(source copySource, info *client.Info) ([]byte, error) {
	defer r.connection.releaseMemory() // The copy reserves its own.
	content, err := r.openSourceRange(source, info, 0, info.Size)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	checksum := source.algorithm.newHash()
	if _, err := io.Copy(authorizedWriter{r.getCredentialAccess(), checksum}, content); err != nil {
		return nil, fmt.Errorf("read the source: %w", err)
	}
	return checksum.Sum(nil), nil
}
