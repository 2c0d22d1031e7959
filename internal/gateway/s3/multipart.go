package s3

import (
	"context"
	"encoding/xml"
	"errors"
	"hash"
	"io"
	"net/http"
	"strconv"
	"strings"

	"stripeseal/client"
)

const (
	uploadsParameter    = "uploads"
	uploadIDParameter   = "uploadId"
	partNumberParameter = "partNumber"
	// maxCompleteDocumentSize allows 400 bytes for each part.
	maxCompleteDocumentSize = 400 * client.MaxPartCount
)

// createUpload serves CreateMultipartUpload.
var errCreationAbandoned = newError(http.StatusInternalServerError, "InternalError", "the caller closed its connection while the upload was opened")

func (r *request) createUpload() error {
	attributes, err := r.parseAttributes()
	if err != nil {
		return err
	}
	checksum, err := parseUploadChecksum(r.Headers.Get("x-amz-checksum-algorithm"), r.Headers.Get("x-amz-checksum-type"))
	if err != nil {
		return err
	}
	checksum.storeIn(&attributes)
	uploadID, err := r.server.store.CreateUpload(r.connection.ctx, r.bucket, r.key, attributes)
	if err != nil {
		return err
	}
	// Without an invocation ID, the retry of a caller that has left opens an upload of its own.
	if !r.connection.arrival.invocationID.IsSet() && r.connection.socket.getState() == socketClosed {
		_ = r.server.store.AbortUpload(context.Background(), r.bucket, r.key, uploadID) // The upload otherwise expires.
		return errCreationAbandoned
	}
	r.setHeader("x-amz-checksum-algorithm", checksum.getName())
	r.setHeader("x-amz-checksum-type", checksum.kind)
	return writeXML(r.exchange, struct {
		XMLName  xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ InitiateMultipartUploadResult"`
		Bucket   string
		Key      keyText
		UploadID string `xml:"UploadId"`
	}{Bucket: r.bucket, Key: newKeyText(r.key), UploadID: uploadID})
}

func (r *request) getUploadID() string { return r.Query.Get(uploadIDParameter) }

func (r *request) parsePartNumber() (int, error) {
	number, err := strconv.Atoi(r.Query.Get(partNumberParameter))
	if err != nil || number < 1 || number > client.MaxPartCount {
		return 0, newBadRequest("InvalidArgument", "%s must be an integer from 1 to %d", partNumberParameter, client.MaxPartCount)
	}
	return number, nil
}

func (r *request) loadUpload() (client.MultipartUpload, uploadChecksum, error) {
	upload, err := r.server.store.GetUpload(r.connection.ctx, r.bucket, r.key, r.getUploadID())
	if err != nil {
		return upload, uploadChecksum{}, err
	}
	checksum, err := loadUploadChecksum(&upload.Attributes)
	return upload, checksum, err
}

// uploadPart serves UploadPart and UploadPartCopy.
func (r *request) uploadPart() error {
	number, err := r.parsePartNumber()
	if err != nil {
		return err
	}
	_, checksum, err := r.loadUpload()
	// An earlier attempt may have stored the part before the upload ended. UploadPart finds that, or repeats the error.
	if err != nil && (!errors.Is(err, client.ErrNoSuchUpload) || !r.mayFollowEarlierAttempt(err)) {
		return err
	}
	if source, isCopy := r.Headers.Lookup("x-amz-copy-source"); isCopy {
		return r.copyPart(source, number, checksum.algorithm)
	}
	if err := r.checkContentLength(); err != nil {
		return err
	}
	switch {
	case r.body.algorithm == nil:
		r.body.algorithm = checksum.algorithm
	case checksum.algorithm != nil && checksum.algorithm != r.body.algorithm:
		return newBadRequest("InvalidRequest", "the part has a %s checksum, but the upload was created with %s", r.body.algorithm.name, checksum.algorithm.name)
	}
	body, err := r.openBodyStream()
	if err != nil {
		return err
	}
	part, err := r.server.store.UploadPart(r.connection.ctx, r.bucket, r.getUploadID(), number, r.authorizeObject(client.Object{Key: r.key, Content: body, ExpectedSize: int(r.body.size), Verify: body.verify}))
	if err != nil {
		r.discardRefusedBody(err)
		return err
	}
	r.setETag(&part.MD5, 0)
	if r.body.algorithm != nil {
		r.setHeader(r.body.algorithm.header, formatChecksum(part.Checksum, 0))
	}
	return nil
}

// copyPart computes the checksum of algorithm, unless that is nil.
func (r *request) copyPart(header string, number int, algorithm *checksumAlgorithm) error {
	source, err := r.parseCopyRequest(header)
	if err != nil {
		return err
	}
	part, err := r.storeCopiedPart(source, number, algorithm)
	if r.mayFollowEarlierAttempt(err) {
		part, err = r.findEarlierPart(number, err)
	}
	if err != nil {
		return err
	}
	return writeXML(r.exchange, struct {
		XMLName      xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ CopyPartResult"`
		LastModified string
		ETag         string
		Checksum     *checksumElement
	}{LastModified: formatXMLTime(part.ModifiedAt), ETag: string(appendETag(nil, &part.MD5, 0)), Checksum: newChecksumElement(algorithm, part.Checksum, 0)})
}

func (r *request) storeCopiedPart(source copySource, number int, algorithm *checksumAlgorithm) (client.Part, error) {
	_, info, err := r.loadSource(source, false)
	if err != nil {
		return client.Part{}, err
	}
	start, end, err := parseCopyRange(r.Headers.Get("x-amz-copy-source-range"), info.Size)
	if err != nil {
		return client.Part{}, err
	}
	content, err := r.openSourceRange(source, &info, start, end)
	if err != nil {
		return client.Part{}, err
	}
	defer content.Close()
	object := client.Object{Key: r.key, Content: content, ExpectedSize: end - start}
	if algorithm != nil {
		addChecksum(&object, algorithm.newHash())
	}
	return r.server.store.UploadPart(r.connection.ctx, r.bucket, r.getUploadID(), number, r.authorizeObject(object))
}

// addChecksum makes object store the checksum of its content.
func addChecksum(object *client.Object, checksum hash.Hash) {
	object.Content = io.TeeReader(object.Content, checksum)
	object.Verify = func(info *client.Info) error {
		info.Attributes.Checksum = checksum.Sum(nil)
		return nil
	}
}

// parseCopyRange is stricter than parseRange: a range needs both ends, inside the source.
func parseCopyRange(header string, size int) (start, end int, err error) {
	if header == "" {
		return 0, size, nil
	}
	specification, isBytes := strings.CutPrefix(header, "bytes=")
	firstText, lastText, _ := strings.Cut(specification, "-")
	first, hasFirst := parseOffset(firstText, size)
	last, hasLast := parseOffset(lastText, size)
	switch {
	case !isBytes || !hasFirst || !hasLast || first > last:
		return 0, 0, newBadRequest("InvalidArgument", "x-amz-copy-source-range must be bytes=FIRST-LAST")
	case last >= size:
		return 0, 0, newError(http.StatusRequestedRangeNotSatisfiable, "InvalidRange", "x-amz-copy-source-range exceeds the source of %d bytes", size)
	}
	return first, last + 1, nil
}

// abortUpload serves AbortMultipartUpload.
func (r *request) abortUpload() error {
	return r.setNoContent(r.server.store.AbortUpload(r.connection.ctx, r.bucket, r.key, r.getUploadID()))
}
