package s3

import (
	"encoding/xml"
	"errors"
	"net/http"
	"net/url"
	"strings"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
)

// maxReplaceAttempts limits the retries of a metadata update that races with overwrites.
const maxReplaceAttempts = 3

// copySource is what a CopyObject request reads.
type copySource struct {
	bucket, key string
	conditions  readConditions
	// algorithm is the checksum to compute, or nil to keep the source's.
	algorithm *checksumAlgorithm
}

func parseCopySource(header string) (source copySource, err error) {
	escaped, version, hasVersion := strings.Cut(header, "?versionId=")
	if hasVersion && version != "null" {
		return source, newNotImplemented("copying a version")
	}
	// As in Amazon S3, a plus sign is a space here, unlike in a request's path.
	path, err := url.QueryUnescape(escaped)
	source.bucket, source.key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || source.bucket == "" || source.key == "" {
		return source, newBadRequest("InvalidArgument", "x-amz-copy-source must be a percent-encoded BUCKET/KEY")
	}
	return source, checkKey(source.key)
}

// parseCopyRequest returns the source that header names with its conditions, if the caller may read it.
func (r *request) parseCopyRequest(header string) (copySource, error) {
	source, err := parseCopySource(header)
	if err != nil {
		return source, err
	}
	source.conditions = readConditions{
		ifMatch: r.Headers.Get("x-amz-copy-source-if-match"), ifNoneMatch: r.Headers.Get("x-amz-copy-source-if-none-match"),
		ifModifiedSince: r.Headers.Get("x-amz-copy-source-if-modified-since"), ifUnmodifiedSince: r.Headers.Get("x-amz-copy-source-if-unmodified-since"),
	}
	return source, r.checkScope(clustermap.VerbRead, source.bucket, source.key)
}

// copyTile serves CopyObject. target has the key, the condition and the request's attributes.
func (r *request) copyTile(header string, target client.Tile) error {
	source, err := r.parseCopyRequest(header)
	if err != nil {
		return err
	}
	if r.Headers.Get("x-amz-copy-source-range") != "" {
		return newNotImplemented("x-amz-copy-source-range, other than on UploadPartCopy,")
	}
	if name := r.Headers.Get("x-amz-checksum-algorithm"); name != "" {
		if source.algorithm, err = findChecksumAlgorithm(name); err != nil {
			return err
		}
	}

	var info client.Info
	directive := r.Headers.Get("x-amz-metadata-directive")
	switch isReplace := directive == "REPLACE"; {
	case !isReplace && directive != "" && directive != "COPY":
		err = newBadRequest("InvalidArgument", "x-amz-metadata-directive must be COPY or REPLACE")
	case source.bucket != r.bucket || source.key != r.key:
		info, err = r.copyData(source, target, isReplace)
	case isReplace:
		info, err = r.replaceAttributes(source, target)
	default:
		err = newBadRequest("InvalidRequest", "a copy onto the same key needs x-amz-metadata-directive: REPLACE")
	}
	if r.mayFollowEarlierAttempt(err) {
		info, err = r.findEarlierCopy(source, err)
	}
	if err != nil {
		return err
	}
	r.setExpirationHeader(info.ModifiedAt)
	return writeXML(r.exchange, struct {
		XMLName      xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ CopyObjectResult"`
		LastModified string
		digestElements
	}{LastModified: formatXMLTime(info.ModifiedAt), digestElements: newDigestElements(&info)})
}

// loadSource checks the source's conditions. The returned Info has the checksum of the copy. A large
// object has no data.
func (r *request) loadSource(source copySource, needsData bool) (data []byte, info client.Info, err error) {
	if needsData || source.algorithm != nil {
		data, info, err = r.server.store.Get(r.connection.ctx, source.bucket, source.key)
	} else {
		info, err = r.server.store.Head(r.connection.ctx, source.bucket, source.key)
	}
	if err != nil && !errors.Is(err, client.ErrLargeObject) {
		return nil, info, err
	}
	r.audit.hasLargeSource = info.IsLarge()
	if source.conditions.evaluate(&info) != http.StatusOK {
		return nil, info, errPreconditionFailed
	}
	if source.algorithm != nil {
		info.Attributes.ChecksumAlgorithm, info.Attributes.Checksum = source.algorithm.name, source.algorithm.compute(data)
	}
	if source.algorithm != nil && info.IsLarge() {
		info.Attributes.Checksum, err = r.computeSourceChecksum(source, &info)
		return nil, info, err
	}
	return data, info, r.connection.reserveTileMemory(int64(len(data)))
}

func (r *request) copyData(source copySource, target client.Tile, isReplace bool) (client.Info, error) {
	data, info, err := r.loadSource(source, true)
	if err != nil {
		return info, err
	}
	if !isReplace {
		target.Attributes = info.Attributes
	}
	target.Attributes.ChecksumAlgorithm, target.Attributes.Checksum = info.Attributes.ChecksumAlgorithm, info.Attributes.Checksum
	// The copy has no parts, so the digests of the source's parts do not describe it.
	if _, partCount := parseStoredChecksum(&target.Attributes); partCount > 0 {
		target.Attributes.ChecksumAlgorithm, target.Attributes.Checksum = "", nil
	}
	if info.IsLarge() {
		return r.copyLargeObject(source, &info, target)
	}
	target.Data = data
	if info.GetPartCount() == 0 {
		target.MD5 = &info.MD5
	}
	return r.server.store.Put(r.connection.ctx, r.bucket, target)
}

// replaceAttributes rewrites only the index entry. The update is conditional on the MD5, because
// it keeps the checksum of the content that it has read, and on the source's date.
func (r *request) replaceAttributes(source copySource, target client.Tile) (client.Info, error) {
	ctx := router.ChangeWriteOptions(r.connection.ctx, func(options *router.WriteOptions) {
		options.ModificationLimit = source.conditions.getModificationLimit()
	})
	for range maxReplaceAttempts {
		_, info, err := r.loadSource(source, false)
		if err != nil {
			return info, err
		}
		if target.Condition.IfAbsent || target.Condition.IfMD5 != nil && *target.Condition.IfMD5 != info.MD5 {
			return info, errPreconditionFailed
		}
		target.Attributes.ChecksumAlgorithm, target.Attributes.Checksum = info.Attributes.ChecksumAlgorithm, info.Attributes.Checksum
		updated, err := r.server.store.SetAttributes(ctx, r.bucket, r.key, target.Attributes, client.Condition{IfMD5: &info.MD5})
		if !errors.Is(err, client.ErrConditionFailed) {
			return updated, err
		}
	}
	return client.Info{}, newError(http.StatusServiceUnavailable, "SlowDown", "the tile was overwritten during each of %d attempts", maxReplaceAttempts)
}
