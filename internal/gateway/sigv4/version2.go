package sigv4

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// version2Subresources lists, besides Request.Subresources, the query parameters that a Version 2 signature covers.
var version2Subresources = []string{
	"acl", "cors", "delete", "lifecycle", "location", "partNumber", "policy",
	"response-cache-control", "response-content-disposition", "response-content-encoding",
	"response-content-language", "response-content-type", "response-expires",
	"tagging", "uploadId", "uploads", "versionId", "versioning", "versions",
}

func parseVersion2(query Fields, now time.Time) (Authorization, error) {
	result := Authorization{AccessKey: query.Get("AWSAccessKeyId"), PayloadHash: UnsignedPayload, isVersion2: true, signature: query.Get("Signature")}
	expiresAt, err := strconv.ParseInt(query.Get("Expires"), 10, 64)
	if err != nil {
		return result, fmt.Errorf("%w: Expires must be a Unix time", ErrMalformed)
	}
	if now.Unix() > expiresAt {
		return result, ErrExpired
	}
	// The URL is valid throughout its last second. The limit keeps a time.Time from overflowing.
	result.ExpiresAt = time.Unix(min(expiresAt, 1<<40)+1, 0)
	return result, nil
}

// ErrUnsignedPrefix refuses a listing whose signer may have given it a prefix, which its holder can remove.
var ErrUnsignedPrefix = fmt.Errorf("%w: Signature Version 2 does not cover the prefix of a listing; presign with Version 4", ErrUnsigned)

// verifyVersion2 also accepts the signature of a bucket's path with a final slash, which boto3 adds.
func verifyVersion2(request *Request, signature, secretKey string) error {
	if slices.ContainsFunc(request.Query, isAmbiguousHeader) {
		return fmt.Errorf("%w: an x-amz parameter has a line break, or a colon in its name", ErrMismatch)
	}
	if slices.ContainsFunc(request.Query, request.isAmbiguousSubresource) {
		return fmt.Errorf("%w: the value of a signed parameter contains another one; presign with Version 4", ErrMismatch)
	}
	err := checkSignature(signVersion2(request, request.Path, secretKey), signature)
	if err != nil && request.HostBucket == "" && strings.Count(request.Path, "/") == 1 {
		err = checkSignature(signVersion2(request, request.Path+"/", secretKey), signature)
	}
	return err
}

// isAmbiguousHeader reports whether other x-amz headers have the same string to sign as parameter.
func isAmbiguousHeader(parameter Field) bool {
	return strings.HasPrefix(strings.ToLower(parameter.Name), "x-amz-") && (strings.ContainsAny(parameter.Name, ":\n") || strings.Contains(parameter.Value, "\n"))
}

// isAmbiguousSubresource reports whether two subresources have the same string to sign as parameter.
func (r *Request) isAmbiguousSubresource(parameter Field) bool {
	isSigned := func(text string) bool {
		name, _, _ := strings.Cut(text, "=")
		return slices.Contains(version2Subresources, name) || slices.Contains(r.Subresources, name)
	}
	return isSigned(parameter.Name) && slices.ContainsFunc(strings.Split(parameter.Value, "&")[1:], isSigned)
}

// IsVersion2 reports whether the signature covers no query parameters but the subresources.
func (a *Authorization) IsVersion2() bool { return a.isVersion2 }

func signVersion2(request *Request, path, secretKey string) []byte {
	text := appendStrings(nil, request.Method, "\n", request.Headers.Get("content-md5"), "\n",
		request.Headers.Get("content-type"), "\n", request.Query.Get("Expires"), "\n")

	// A presigner copies the x-amz headers into the query, and a caller may send both.
	var headers Fields
	for _, field := range slices.Concat(request.Headers, request.Query) {
		field.Name = strings.ToLower(field.Name)
		if strings.HasPrefix(field.Name, "x-amz-") && !slices.Contains(headers, field) {
			headers = append(headers, field)
		}
	}
	slices.SortStableFunc(headers, compareNames)
	for _, header := range headers {
		text = appendStrings(text, header.Name, ":", header.Value, "\n")
	}

	if request.HostBucket != "" {
		text = appendStrings(text, "/", request.HostBucket)
	}
	text = AppendEscapedPath(text, path)
	separator := "?"
	names := slices.Concat(version2Subresources, request.Subresources)
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if value, isPresent := request.Query.Lookup(name); isPresent {
			text = appendStrings(text, separator, name)
			if value != "" {
				text = appendStrings(text, "=", value)
			}
			separator = "&"
		}
	}
	mac := hmac.New(sha1.New, []byte(secretKey))
	mac.Write(text)
	return base64.StdEncoding.AppendEncode(nil, mac.Sum(nil))
}
