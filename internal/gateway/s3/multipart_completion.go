package s3

import (
	"cmp"
	"crypto/md5"
	"encoding/xml"
	"errors"
	"slices"
	"strconv"
	"strings"

	"stripeseal/client"
	"stripeseal/internal/gateway/sigv4"
)

// This file has CompleteMultipartUpload.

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
	if r.mayFollowEarlierAttempt(err) {
		info, err = r.findEarlierCompletion(document.Parts, err)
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
