package s3

import (
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"stripeseal/client"
)

const (
	metadataPrefix  = "x-amz-meta-"
	overridePrefix  = "response-"
	awsChunked      = "aws-chunked"
	maxMetadataSize = 2 << 10
)

// parseAttributes returns the content headers and the user metadata of the request.
func (r *request) parseAttributes() (client.Attributes, error) {
	var attributes client.Attributes
	metadataSize := 0
	for _, header := range r.Headers {
		switch header.Name {
		case "content-type":
			attributes.ContentType = header.Value
		case "content-encoding":
			attributes.ContentEncoding = joinValues(attributes.ContentEncoding, removeAWSChunked(header.Value))
		case "content-disposition":
			attributes.ContentDisposition = header.Value
		case "content-language":
			attributes.ContentLanguage = joinValues(attributes.ContentLanguage, header.Value)
		case "cache-control":
			attributes.CacheControl = joinValues(attributes.CacheControl, header.Value)
		case "expires":
			attributes.Expires = header.Value
		}
		name, isMetadata := strings.CutPrefix(header.Name, metadataPrefix)
		if !isMetadata {
			continue
		}
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(header.Value) {
			return attributes, newBadRequest("InvalidArgument", "%q is not a valid metadata header", header.Name)
		}
		if attributes.Metadata == nil {
			attributes.Metadata = make(map[string]string, 1)
		}
		attributes.Metadata[name] = joinValues(attributes.Metadata[name], header.Value)
		metadataSize += len(name) + len(header.Value)
	}
	if metadataSize > maxMetadataSize {
		return attributes, newBadRequest("MetadataTooLarge", "the user metadata has %d bytes; the limit is %d", metadataSize, maxMetadataSize)
	}
	return attributes, nil
}

func joinValues(first, second string) string {
	if first == "" || second == "" {
		return cmp.Or(first, second)
	}
	return first + "," + second
}

// removeAWSChunked removes the transport's encoding from a Content-Encoding value.
func removeAWSChunked(value string) string {
	if !strings.Contains(value, awsChunked) {
		return value
	}
	result := ""
	for encoding := range strings.SplitSeq(value, ",") {
		if strings.TrimSpace(encoding) != awsChunked {
			result = joinValues(result, encoding)
		}
	}
	return strings.TrimSpace(result)
}

// setAttributeHeaders returns the stored content headers, or the query's overrides of them.
func (r *request) setAttributeHeaders(attributes *client.Attributes) {
	r.setHeader("Content-Type", cmp.Or(r.Query.Get("response-content-type"), attributes.ContentType, "binary/octet-stream"))
	r.setHeader("Content-Encoding", cmp.Or(r.Query.Get("response-content-encoding"), attributes.ContentEncoding))
	r.setHeader("Content-Disposition", cmp.Or(r.Query.Get("response-content-disposition"), attributes.ContentDisposition))
	r.setHeader("Content-Language", cmp.Or(r.Query.Get("response-content-language"), attributes.ContentLanguage))
	omittedCount := 0
	for name, value := range attributes.Metadata {
		// The Go client can store a name that is not valid in a header.
		if httpguts.ValidHeaderFieldName(name) {
			r.exchange.Response.Header.Set(metadataPrefix+name, value)
		} else {
			omittedCount++
		}
	}
	if omittedCount > 0 {
		r.setHeader("x-amz-missing-meta", strconv.Itoa(omittedCount))
	}
	if r.Headers.Has(exactAttributesHeader) {
		r.setHeader(exactAttributesHeader, formatExactAttributes(attributes))
	}
}

// exactAttributesHeader has all attributes, since the other headers alter or omit some that the Go client can store.
const exactAttributesHeader = "x-stripeseal-attributes"

func formatExactAttributes(attributes *client.Attributes) string {
	return "1:" + base64.StdEncoding.EncodeToString(client.EncodeAttributes(attributes))
}

// setCacheHeaders sets the headers that both a 200 and a 304 response have.
func (r *request) setCacheHeaders(info *client.Info) {
	r.setETag(&info.MD5, info.GetPartCount())
	r.exchange.Response.Header.SetLastModified(info.ModifiedAt)
	r.setHeader("Cache-Control", cmp.Or(r.Query.Get("response-cache-control"), info.Attributes.CacheControl))
	r.setHeader("Expires", cmp.Or(r.Query.Get("response-expires"), info.Attributes.Expires))
}

func (r *request) setETag(digest *[md5.Size]byte, partCount int) {
	r.scratch = appendETag(r.scratch[:0], digest, partCount)
	r.exchange.Response.Header.SetBytesV("ETag", r.scratch)
}

// appendETag takes a partCount of 0 unless a multipart upload has written the object.
func appendETag(buffer []byte, digest *[md5.Size]byte, partCount int) []byte {
	return append(appendPartCount(hex.AppendEncode(append(buffer, '"'), digest[:]), partCount), '"')
}

// parseETag returns the fields of a strong ETag, with or without quotes.
func parseETag(text string) (digest [md5.Size]byte, partCount int, isValid bool) {
	text, countText, hasCount := strings.Cut(strings.Trim(text, `" `), "-")
	if hasCount {
		partCount, _ = strconv.Atoi(countText)
	}
	if len(text) != hex.EncodedLen(md5.Size) || hasCount && partCount <= 0 {
		return digest, 0, false
	}
	_, err := hex.Decode(digest[:], []byte(text))
	return digest, partCount, err == nil
}
