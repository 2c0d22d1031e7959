package sigv4

import (
	"slices"
	"strings"
)

// IsPresigned reports whether query has a signature of either version.
func IsPresigned(query Fields) bool {
	return query.Has("X-Amz-Signature") || query.Has("AWSAccessKeyId")
}

// HasSignedDigest reports whether the verified signature of request covers a digest of the body that is no CRC, which anyone can match.
func (a *Authorization) HasSignedDigest(request *Request) bool {
	isDigest := func(field Field) bool {
		name := strings.ToLower(field.Name)
		return field.Value != "" && field.Value != UnsignedPayload && (name == "x-amz-content-sha256" || name == "x-amz-checksum-sha256" || name == "x-amz-checksum-sha1")
	}
	return slices.ContainsFunc(request.Query, isDigest) || slices.ContainsFunc(request.Headers, func(header Field) bool {
		return (isDigest(header) || header.Name == "content-md5" && request.Headers.Get(header.Name) != "") && (a.isVersion2 || containsName(a.signedHeaders, header.Name))
	})
}
