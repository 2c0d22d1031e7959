//go:build unix

package s3client

import (
	"encoding/base64"
	"fmt"
	"regexp"
	"strings"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"stripeseal/client"
)

// Headers describes an object's version, as a read has returned it.
type Headers struct {
	Attributes client.Attributes
	// IsEncrypted means that the ETag is no MD5 of the content, even if it looks like one.
	IsEncrypted bool

	etag, checksumType string
	// isExact means that Attributes is from exactAttributesHeader.
	isExact         bool
	attributesError error
}

func parseResponseHeaders(metadata middleware.Metadata) (headers Headers) {
	for name, values := range awsmiddleware.GetRawResponse(metadata).(*smithyhttp.Response).Header {
		headers.setHeader(strings.ToLower(name), strings.Join(values, ","))
	}
	return headers
}

func (h *Headers) setHeader(name, value string) {
	if h.isExact && name != "etag" {
		return
	}
	attributes := &h.Attributes
	switch name {
	case exactAttributesHeader:
		h.setExactAttributes(value)
	case "etag":
		h.etag = trimETag(value)
	case "content-type":
		attributes.ContentType = value
	case "content-encoding":
		attributes.ContentEncoding = value
	case "content-disposition":
		attributes.ContentDisposition = value
	case "content-language":
		attributes.ContentLanguage = value
	case "cache-control":
		attributes.CacheControl = value
	case "expires":
		attributes.Expires = value
	case "x-amz-checksum-type":
		h.checksumType = value
	case "x-amz-server-side-encryption":
		h.IsEncrypted = value != "AES256"
	case "x-amz-checksum-crc32", "x-amz-checksum-crc32c", "x-amz-checksum-crc64nvme", "x-amz-checksum-md5",
		"x-amz-checksum-sha1", "x-amz-checksum-sha256", "x-amz-checksum-sha512":
		h.setChecksum(strings.ToUpper(strings.TrimPrefix(name, "x-amz-checksum-")), value)
	}
	if metadataName, isMetadata := strings.CutPrefix(name, "x-amz-meta-"); isMetadata {
		h.SetMetadata(metadataName, value)
	}
}

func (h *Headers) setExactAttributes(value string) {
	encoded, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(value, "1:"))
	h.isExact, h.attributesError = true, err
	if err == nil {
		h.Attributes, h.attributesError = client.DecodeAttributes(encoded)
	}
}

// SetMetadata sets one field of the user metadata.
func (h *Headers) SetMetadata(name, value string) {
	if h.Attributes.Metadata == nil {
		h.Attributes.Metadata = map[string]string{}
	}
	h.Attributes.Metadata[name] = value
}

// setChecksum stores the part count of a composite checksum after its algorithm, as the gateway does.
func (h *Headers) setChecksum(algorithm, value string) {
	encoded, partCount, isComposite := strings.Cut(value, "-")
	if isComposite {
		algorithm += "-" + partCount
	}
	if checksum, err := base64.StdEncoding.DecodeString(encoded); err == nil && len(checksum) > 0 {
		h.Attributes.ChecksumAlgorithm, h.Attributes.Checksum = algorithm, checksum
	}
}

// removeAmbiguousChecksum removes the checksum of a multipart object unless its type is stated, and reports whether it has.
// Garage returns a composite one in the form of a checksum of the content.
func (h *Headers) removeAmbiguousChecksum(listed Entry) bool {
	algorithm := h.Attributes.ChecksumAlgorithm
	if algorithm == "" || h.isExact || strings.Contains(algorithm, "-") || h.checksumType == "FULL_OBJECT" || !multipartETagPattern.MatchString(listed.ETag) {
		return false
	}
	h.Attributes.ChecksumAlgorithm, h.Attributes.Checksum = "", nil
	return true
}

var multipartETagPattern = regexp.MustCompile(`^[[:xdigit:]]{32}-\d+$`)

// checkVersion fails unless the headers are those of listed. Not every store has ETags.
func (h *Headers) checkVersion(listed Entry) error {
	if h.etag != listed.ETag && h.etag != "" && listed.ETag != "" {
		return fmt.Errorf("%w: it has the ETag %q, expected %q", ErrMismatch, h.etag, listed.ETag)
	}
	if h.attributesError != nil {
		return fmt.Errorf("decode the header %s: %s", exactAttributesHeader, h.attributesError.Error())
	}
	return nil
}
