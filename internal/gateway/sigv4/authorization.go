package sigv4

import (
	"cmp"
	"errors"
	"fmt"
	"net/mail"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// MaxClockSkew is the limit of the difference between a request's time and the server's.
	MaxClockSkew = 15 * time.Minute
	// MaxPresignedLifetime is the limit of X-Amz-Expires.
	MaxPresignedLifetime = 7 * 24 * time.Hour
)

// Every error of this package matches one of these.
var (
	ErrUnsigned       = errors.New("request has no signature")
	ErrMalformed      = errors.New("malformed signature")
	ErrClockSkew      = errors.New("request time is too far from the server's time")
	ErrExpired        = errors.New("request has expired")
	ErrMismatch       = errors.New("signature does not match; check the secret key")
	ErrUnsignedHeader = errors.New("header is not signed")
	ErrMalformedChunk = errors.New("malformed aws-chunked body")
)

// Authorization is the parsed, not yet verified, signature of a request.
type Authorization struct {
	AccessKey string
	// PayloadHash is what the signature says about the body: its hexadecimal SHA-256,
	// UnsignedPayload, or a Streaming constant. The caller checks the body against it.
	PayloadHash string
	// SignedAt is zero for a presigned request, whose time says nothing about when it was sent.
	SignedAt time.Time
	// ExpiresAt is zero unless the request is presigned.
	ExpiresAt time.Time

	isVersion2    bool
	timestamp     string
	scope         string
	signedHeaders string
	signature     string
}

// HashSignature returns a value that is equal for all copies of a request.
func (a *Authorization) HashSignature() uint32 { return uint32(xxh3.HashString(a.signature)) }

// ParseAuthorization finds the signature in the headers or the query, and checks its time.
func ParseAuthorization(request *Request, now time.Time) (Authorization, error) {
	switch header := request.Headers.Get("authorization"); {
	case header != "":
		return parseHeader(request.Headers, header, now)
	case request.Query.Has("X-Amz-Signature"):
		return parsePresigned(request.Query, now)
	case request.Query.Has("AWSAccessKeyId"):
		return parseVersion2(request.Query, now)
	}
	return Authorization{}, ErrUnsigned
}

func parseHeader(headers Fields, header string, now time.Time) (Authorization, error) {
	result := Authorization{PayloadHash: headers.Get("x-amz-content-sha256"), timestamp: headers.Get("x-amz-date")}
	parameters, isVersion4 := strings.CutPrefix(header, algorithm+" ")
	if !isVersion4 {
		return result, fmt.Errorf("%w: the Authorization header must use %s", ErrMalformed, algorithm)
	}
	if result.PayloadHash == "" {
		return result, fmt.Errorf("%w: header x-amz-content-sha256 is missing", ErrMalformed)
	}
	var credential string
	for parameter := range strings.SplitSeq(parameters, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(parameter), "="); name {
		case "Credential":
			credential = value
		case "SignedHeaders":
			result.signedHeaders = value
		case "Signature":
			result.signature = value
		}
	}
	if result.timestamp == "" {
		if date, err := mail.ParseDate(headers.Get("date")); err == nil {
			result.timestamp = date.UTC().Format(timestampLayout)
		}
	}
	signedAt, err := result.parseCredential(credential)
	result.SignedAt = signedAt
	if err == nil && now.Sub(signedAt).Abs() > MaxClockSkew {
		err = newClockSkewError(signedAt, now)
	}
	return result, err
}

func parsePresigned(query Fields, now time.Time) (Authorization, error) {
	result := Authorization{
		PayloadHash:   cmp.Or(query.Get("X-Amz-Content-Sha256"), UnsignedPayload),
		timestamp:     query.Get("X-Amz-Date"),
		signedHeaders: query.Get("X-Amz-SignedHeaders"),
		signature:     query.Get("X-Amz-Signature"),
	}
	if query.Get("X-Amz-Algorithm") != algorithm {
		return result, fmt.Errorf("%w: X-Amz-Algorithm must be %s", ErrMalformed, algorithm)
	}
	seconds, err := strconv.ParseInt(query.Get("X-Amz-Expires"), 10, 32)
	lifetime := time.Duration(seconds) * time.Second
	if err != nil || lifetime > MaxPresignedLifetime {
		return result, fmt.Errorf("%w: X-Amz-Expires must be at most %.0f seconds", ErrMalformed, MaxPresignedLifetime.Seconds())
	}
	signedAt, err := result.parseCredential(query.Get("X-Amz-Credential"))
	switch {
	case err != nil:
		return result, err
	case signedAt.Sub(now) > MaxClockSkew:
		return result, newClockSkewError(signedAt, now)
	case now.Sub(signedAt) > lifetime:
		return result, ErrExpired
	}
	result.ExpiresAt = signedAt.Add(lifetime)
	return result, nil
}

type parsedTimestamp struct {
	text  string
	value time.Time
}

// lastTimestamp saves most requests of a busy gateway the parser, which took 1% of a GET.
var lastTimestamp atomic.Pointer[parsedTimestamp]

func parseTimestamp(text string) (time.Time, error) {
	if last := lastTimestamp.Load(); last != nil && last.text == text {
		return last.value, nil
	}
	value, err := time.Parse(timestampLayout, text)
	if err == nil {
		lastTimestamp.Store(&parsedTimestamp{strings.Clone(text), value})
	}
	return value, err
}

// parseCredential sets AccessKey and scope, and returns the time of the signature.
func (a *Authorization) parseCredential(credential string) (time.Time, error) {
	signedAt, err := parseTimestamp(a.timestamp)
	if err != nil {
		return signedAt, fmt.Errorf("%w: x-amz-date must have the form YYYYMMDDTHHMMSSZ", ErrMalformed)
	}
	a.AccessKey, a.scope, _ = strings.Cut(credential, "/")
	date, _, _ := strings.Cut(a.scope, "/")
	if date != a.timestamp[:dateLength] || strings.Count(a.scope, "/") != 3 || !strings.HasSuffix(a.scope, scopeSuffix) {
		return signedAt, fmt.Errorf("%w: Credential must be ACCESS_KEY/%s/REGION%s", ErrMalformed, a.timestamp[:dateLength], scopeSuffix)
	}
	// A repeated name would let a short request expand to a very long canonical request.
	previousName := ""
	for name := range strings.SplitSeq(a.signedHeaders, ";") {
		if name <= previousName {
			return signedAt, fmt.Errorf("%w: SignedHeaders must be sorted and distinct", ErrMalformed)
		}
		previousName = name
	}
	return signedAt, nil
}

func newClockSkewError(signedAt, now time.Time) error {
	return fmt.Errorf("%w: %s and %s differ by more than %v", ErrClockSkew,
		signedAt.Format(time.RFC3339), now.UTC().Format(time.RFC3339), MaxClockSkew)
}
