package s3

import (
	"cmp"
	"crypto/md5"
	"encoding/xml"
	"errors"
	"hash"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"stripeseal/client"
	"stripeseal/internal/gateway/sigv4"
)

const (
	uploadsParameter    = "uploads"
	uploadIDParameter   = "uploadId"
	partNumberParameter = "partNumber"
	// maxCompleteDocumentSize allows 400 bytes for each part.
	maxCompleteDocumentSize = 400 * client.MaxPartCount
)

// createUpload serves CreateMultipartUpload.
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
	if err != nil {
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
	_, info, err := r.loadSource(source, false)
	if err != nil {
		return err
	}
	start, end, err := parseCopyRange(r.Headers.Get("x-amz-copy-source-range"), info.Size)
	if err != nil {
		return err
	}
	content, err := r.openSourceRange(source, &info, start, end)
	if err != nil {
		return err
	}
	defer content.Close()
	object := client.Object{Key: r.key, Content: content, ExpectedSize: end - start}
	if algorithm != nil {
		addChecksum(&object, algorithm.newHash())
	}
	part, err := r.server.store.UploadPart(r.connection.ctx, r.bucket, r.getUploadID(), number, r.authorizeObject(object))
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

// completedPart is an element of a CompleteMultipartUpload request.
type completedPart struct {
	PartNumber int
	ETag       string
	Checksums  []checksumElement `xml:",any"`
}

func (p *completedPart) matches(stored *client.Part) bool {
	digest, partCount, isValid := parseETag(p.ETag)
	return isValid && partCount == 0 && digest == stored.MD5 && !slices.ContainsFunc(p.Checksums, func(element checksumElement) bool {
		return strings.HasPrefix(element.XMLName.Local, checksumElementPrefix) && element.Value != "" && element.Value != formatChecksum(stored.Checksum, 0)
	})
}

// selectParts returns the stored parts, which are in ascending order, that requested names.
func selectParts(requested []completedPart, stored []client.Part) ([]client.Part, error) {
	selected := make([]client.Part, len(requested))
	for index := range requested {
		number := requested[index].PartNumber
		if index > 0 && number <= requested[index-1].PartNumber {
			return nil, newBadRequest("InvalidPartOrder", "part %d follows part %d", number, requested[index-1].PartNumber)
		}
		position, isStored := slices.BinarySearchFunc(stored, number, func(part client.Part, number int) int { return part.Number - number })
		if !isStored || !requested[index].matches(&stored[position]) {
			return nil, newBadRequest("InvalidPart", "part %d was not uploaded, or has another ETag or checksum", number)
		}
		selected[index] = stored[position]
	}
	return selected, nil
}

// completeUpload serves CompleteMultipartUpload.
func (r *request) completeUpload() error {
	// The checksum header of this request is that of the object, not of the body.
	expected := expectedChecksum{r.body.algorithm, r.body.checksumText}
	r.body.algorithm, r.body.hasChecksum = nil, false
	if r.body.hasTrailer {
		return newNotImplemented("a trailer on CompleteMultipartUpload")
	}
	var document struct {
		XMLName xml.Name        `xml:"CompleteMultipartUpload"`
		Parts   []completedPart `xml:"Part"`
	}
	if err := r.readXML(&document); err != nil {
		return err
	}
	if len(document.Parts) == 0 {
		return newMalformedXML("the request has no Part")
	}
	info, err := r.commitParts(document.Parts, expected)
	if errors.Is(err, client.ErrNoSuchUpload) {
		info, err = r.findCompletedUpload(document.Parts, expected, r.keepsEqualObject())
	}
	if errors.Is(err, client.ErrNoSuchUpload) {
		info, err = r.findEarlierCompletion(document.Parts)
	}
	if err != nil {
		return err
	}
	r.setExpirationHeader(info.ModifiedAt)
	digests := newDigestElements(&info)
	digests.ETag = string(appendETag(nil, &info.MD5, len(document.Parts))) // findEarlierCompletion knows no manifest.
	return writeXML(r.exchange, struct {
		XMLName  xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ CompleteMultipartUploadResult"`
		Location string
		Bucket   string
		Key      keyText
		digestElements
	}{Location: r.formatURL(), Bucket: r.bucket, Key: newKeyText(r.key), digestElements: digests})
}

// formatURL returns the URL of the request without its query.
func (r *request) formatURL() string {
	scheme := "http://"
	if r.server.config.TLS != nil {
		scheme = "https://"
	}
	return string(sigv4.AppendEscapedPath([]byte(scheme+r.Headers.Get("host")), r.Path))
}

func (r *request) commitParts(requested []completedPart, expected expectedChecksum) (info client.Info, err error) {
	condition, err := r.parseWriteCondition()
	// An earlier attempt may have committed without closing the upload. Its condition would now fail.
	if condition != (client.Condition{}) {
		if info, err := r.findCompletedUpload(requested, expected, false); err == nil {
			// If the upload stayed open, a further attempt could restore the key after a delete.
			if err := r.server.store.AbortUpload(r.connection.ctx, r.bucket, r.key, r.getUploadID()); !errors.Is(err, client.ErrNoSuchUpload) {
				return info, err
			}
			return info, nil
		}
	}
	if err != nil {
		return info, err
	}
	upload, checksum, err := r.loadUpload()
	if err != nil {
		return info, err
	}
	// No more stored parts than this can have a number up to the greatest requested one.
	greatest := slices.MaxFunc(requested, func(a, b completedPart) int { return cmp.Compare(a.PartNumber, b.PartNumber) })
	storedCount := min(max(greatest.PartNumber, 1), client.MaxPartCount)
	if err := r.connection.reserveWorkMemory(storedCount*partMemory, reserveTimeout); err != nil {
		return info, err
	}
	stored, err := r.server.store.ListParts(r.connection.ctx, r.bucket, r.key, upload.ID, 0, storedCount)
	if err != nil {
		return info, err
	}
	parts, err := selectParts(requested, stored)
	if err != nil {
		return info, err
	}
	size := 0
	for _, part := range parts {
		size += part.Size
	}
	if err := r.checkObjectSize(size); err != nil {
		return info, err
	}
	if err := checksum.combineInto(&upload.Attributes, parts, expected); err != nil {
		return info, err
	}
	return r.server.store.CompleteUpload(r.connection.ctx, r.bucket, r.key, upload.ID, parts, upload.Attributes, condition)
}

func (r *request) checkObjectSize(size int) error {
	if text := r.Headers.Get("x-amz-mp-object-size"); text != "" && text != strconv.Itoa(size) {
		return newBadRequest("InvalidRequest", "the parts have %d bytes, which differs from x-amz-mp-object-size", size)
	}
	return nil
}

// findCompletedUpload answers the retry of a request whose response was lost. A request with other parts
// is no retry, and must not be acknowledged.
func (r *request) findCompletedUpload(requested []completedPart, expected expectedChecksum, acceptsEqualObject bool) (client.Info, error) {
	info, err := r.server.store.Head(r.connection.ctx, r.bucket, r.key)
	if errors.Is(err, client.ErrNotFound) || err == nil && (!acceptsEqualObject && !info.IsFromUpload(r.getUploadID()) || !hasParts(&info, requested)) {
		return info, client.ErrNoSuchUpload
	}
	return info, cmp.Or(err, r.checkObjectSize(info.Size), expected.checkObject(&info.Attributes))
}

// keepsEqualObject reports whether a completion leaves an equal object with the ID of its own upload.
func (r *request) keepsEqualObject() bool {
	holds := r.server.credentials.maps.GetMap().LegalHolds
	return r.scope.IsCreateOnly() || holds.Find(r.bucket, r.key) != nil || holds.GetPolicy(r.bucket).Retention != 0
}

// hasParts reports whether the content of an object is exactly parts.
func hasParts(info *client.Info, parts []completedPart) bool {
	digest, isValid := combineETags(parts)
	return isValid && digest == info.MD5
}

// combineETags returns the MD5 of an object that consists of parts.
func combineETags(parts []completedPart) (_ [md5.Size]byte, isValid bool) {
	var digests []byte
	for _, part := range parts {
		digest, _, isValid := parseETag(part.ETag)
		if !isValid {
			return digest, false
		}
		digests = append(digests, digest[:]...)
	}
	return md5.Sum(digests), true
}

// abortUpload serves AbortMultipartUpload.
func (r *request) abortUpload() error {
	return r.setNoContent(r.server.store.AbortUpload(r.connection.ctx, r.bucket, r.key, r.getUploadID()))
}
