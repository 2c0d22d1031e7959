// Package sigv4 signs and verifies S3 requests with AWS Signature Version 4. It also decodes
// aws-chunked bodies and verifies the Version 2 presigned URLs that boto3 generates by default.
package sigv4

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"hash"
	"slices"
	"strings"
	"sync/atomic"
	"unicode"
)

// The values of x-amz-content-sha256, other than the hexadecimal SHA-256 of the body.
const (
	UnsignedPayload          = "UNSIGNED-PAYLOAD"
	StreamingUnsignedTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	StreamingSigned          = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	StreamingSignedTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
)

const (
	// EmptyPayloadHash is the hexadecimal SHA-256 of an empty body.
	EmptyPayloadHash = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

	algorithm       = "AWS4-HMAC-SHA256"
	scopeSuffix     = "/s3/aws4_request"
	timestampLayout = "20060102T150405Z"
	dateLength      = len("20060102")
)

// Field is a header or a query parameter.
type Field struct {
	Name  string
	Value string
}

// Fields is a list of headers or query parameters, in which a name can repeat.
type Fields []Field

// Lookup returns the first value of name, and whether there is one.
func (f Fields) Lookup(name string) (string, bool) {
	for index := range f {
		if f[index].Name == name {
			return f[index].Value, true
		}
	}
	return "", false
}

// Get returns the first value of name, or "".
func (f Fields) Get(name string) string {
	value, _ := f.Lookup(name)
	return value
}

// Has reports whether name is present.
func (f Fields) Has(name string) bool {
	_, isPresent := f.Lookup(name)
	return isPresent
}

// Request is the part of an HTTP request that a signature covers.
type Request struct {
	Method string
	// Path and Query are percent-decoded.
	Path  string
	Query Fields
	// Headers have lowercase names.
	Headers Fields
	// HostBucket is the bucket that the host name addresses, if any. Only Version 2 uses it.
	HostBucket string
	// Subresources names every query parameter that selects an operation on the server. Only Version 2 uses it.
	Subresources []string
}

// AppendEscapedPath appends path with all but slashes and unreserved characters percent-encoded.
func AppendEscapedPath(buffer []byte, path string) []byte { return appendEscaped(buffer, path, true) }

func appendEscaped(buffer []byte, text string, keepsSlash bool) []byte {
	const digits = "0123456789ABCDEF"
	for index := range len(text) {
		switch character := text[index]; {
		case 'a' <= character && character <= 'z', '0' <= character && character <= '9', 'A' <= character && character <= 'Z',
			character == '-', character == '_', character == '.', character == '~', character == '/' && keepsSlash:
			buffer = append(buffer, character)
		default:
			buffer = append(buffer, '%', digits[character>>4], digits[character&15])
		}
	}
	return buffer
}

func compareNames(left, right Field) int { return strings.Compare(left.Name, right.Name) }

func appendCanonicalQuery(buffer []byte, query Fields) []byte {
	if len(query) == 0 {
		return buffer
	}
	escaped := make(Fields, 0, len(query))
	for _, field := range query {
		if field.Name != "X-Amz-Signature" {
			escaped = append(escaped, Field{string(appendEscaped(nil, field.Name, false)), string(appendEscaped(nil, field.Value, false))})
		}
	}
	slices.SortFunc(escaped, func(left, right Field) int {
		return cmp.Or(compareNames(left, right), strings.Compare(left.Value, right.Value))
	})
	for index, field := range escaped {
		if index > 0 {
			buffer = append(buffer, '&')
		}
		buffer = appendStrings(buffer, field.Name, "=", field.Value)
	}
	return buffer
}

// appendCanonicalValues appends the values of the header name, with runs of white space
// collapsed, or only runs of spaces if keepsTabs is set.
func appendCanonicalValues(buffer []byte, headers Fields, name string, keepsTabs bool) []byte {
	separator := ""
	for _, header := range headers {
		if header.Name != name {
			continue
		}
		value := header.Value
		if strings.Contains(value, "  ") || strings.Contains(value, "\t") {
			value = strings.Join(strings.FieldsFunc(value, func(character rune) bool {
				return character == ' ' || !keepsTabs && unicode.IsSpace(character)
			}), " ")
		}
		buffer = appendStrings(buffer, separator, value)
		separator = ","
	}
	return buffer
}

func appendStrings(buffer []byte, parts ...string) []byte {
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}

// calculator computes signatures without allocating. It caches the latest signing key.
type calculator struct {
	// keepsTabs selects the canonical header values of the Go SDK. Other SDKs replace a tab by a space.
	keepsTabs bool

	secretKey string
	scope     string
	mac       hash.Hash
	buffer    []byte
	digest    [sha256.Size]byte
	signature [2 * sha256.Size]byte
}

// selectKey derives the signing key of scope, which is "date/region/s3/aws4_request".
func (c *calculator) selectKey(secretKey, scope string) {
	if c.mac != nil && c.secretKey == secretKey && c.scope == scope {
		return
	}
	c.secretKey, c.scope, c.mac = secretKey, scope, hmac.New(sha256.New, deriveKey(secretKey, scope))
}

type signingKey struct {
	secretKey, scope string
	key              []byte
}

// lastKey saves most new connections the derivation, which is a tenth of their cost.
var lastKey atomic.Pointer[signingKey]

func deriveKey(secretKey, scope string) []byte {
	if last := lastKey.Load(); last != nil && last.scope == scope && subtle.ConstantTimeCompare([]byte(last.secretKey), []byte(secretKey)) == 1 {
		return last.key
	}
	key := []byte("AWS4" + secretKey)
	for part := range strings.SplitSeq(scope, "/") {
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(part))
		key = mac.Sum(nil)
	}
	lastKey.Store(&signingKey{secretKey, strings.Clone(scope), key})
	return key
}

// signDigest signs the lines kind, timestamp and scope, then preamble and the hexadecimal digest.
// The result is valid until the next call.
func (c *calculator) signDigest(kind, timestamp, preamble string, digest [sha256.Size]byte) []byte {
	c.buffer = appendStrings(c.buffer[:0], kind, "\n", timestamp, "\n", c.scope, "\n", preamble)
	c.buffer = hex.AppendEncode(c.buffer, digest[:])
	c.mac.Reset()
	c.mac.Write(c.buffer)
	return hex.AppendEncode(c.signature[:0], c.mac.Sum(c.digest[:0]))
}

func (c *calculator) signRequest(request *Request, signedHeaders, payloadHash, timestamp string) []byte {
	buffer := appendStrings(c.buffer[:0], request.Method, "\n")
	buffer = append(AppendEscapedPath(buffer, request.Path), '\n')
	buffer = append(appendCanonicalQuery(buffer, request.Query), '\n')
	for name := range strings.SplitSeq(signedHeaders, ";") {
		buffer = append(appendCanonicalValues(appendStrings(buffer, name, ":"), request.Headers, name, c.keepsTabs), '\n')
	}
	c.buffer = appendStrings(buffer, "\n", signedHeaders, "\n", payloadHash)
	return c.signDigest(algorithm, timestamp, "", sha256.Sum256(c.buffer))
}
