package sigv4

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

const (
	testAccessKey = "ACCESS"
	testSecretKey = "secret"
	testHost      = "127.0.0.1:9000"
)

var testTime = time.Date(2027, 1, 7, 23, 59, 0, 0, time.UTC)

func newSignedRequest(request Request, payloadHash string) *Request {
	timestamp, authorization := NewSigner(testAccessKey, testSecretKey, "region").Sign(request, testHost, payloadHash, testTime)
	request.Headers = append(Fields{
		{"authorization", string(authorization)}, {"host", testHost}, {"x-amz-date", timestamp}, {"x-amz-content-sha256", payloadHash},
	}, request.Headers...)
	return &request
}

func verifyRequest(verifier *Verifier, request *Request, secretKey string, now time.Time) error {
	authorization, err := ParseAuthorization(request, now)
	if err != nil {
		return err
	}
	return verifier.Verify(request, &authorization, secretKey)
}

func TestSignerMatchesAWSSDK(t *testing.T) {
	reference, err := http.NewRequest(http.MethodGet, "http://"+testHost+"/b/a%20%2B%25%C3%A9//~?prefix=a%2Fb%20c&cors=", nil)
	if err != nil {
		t.Fatal(err)
	}
	reference.Header.Set("x-amz-content-sha256", UnsignedPayload)
	reference.Header.Set("x-amz-meta-a", "one   two")
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	credentials := aws.Credentials{AccessKeyID: testAccessKey, SecretAccessKey: testSecretKey}
	if err := signer.SignHTTP(t.Context(), credentials, reference, UnsignedPayload, "s3", "region", testTime); err != nil {
		t.Fatal(err)
	}
	request := newSignedRequest(Request{
		Method: "GET", Path: "/b/a +%é//~", Query: Fields{{"prefix", "a/b c"}, {"cors", ""}}, Headers: Fields{{"x-amz-meta-a", "one   two"}},
	}, UnsignedPayload)
	if actual, expected := request.Headers.Get("authorization"), reference.Header.Get("Authorization"); actual != expected {
		t.Errorf("Authorization = %s, expected %s", actual, expected)
	}
}

func TestVerify(t *testing.T) {
	var verifier Verifier
	for _, test := range []struct {
		name      string
		modify    func(*Request)
		secretKey string
		delay     time.Duration
		expected  error
	}{
		{"valid on the next day", func(*Request) {}, testSecretKey, MaxClockSkew, nil},
		{"other secret after a cached key", func(*Request) {}, "other", 0, ErrMismatch},
		{"late", func(*Request) {}, testSecretKey, MaxClockSkew + time.Second, ErrClockSkew},
		{"early", func(*Request) {}, testSecretKey, -MaxClockSkew - time.Second, ErrClockSkew},
		{"other method", func(r *Request) { r.Method = "DELETE" }, testSecretKey, 0, ErrMismatch},
		{"other path", func(r *Request) { r.Path += "x" }, testSecretKey, 0, ErrMismatch},
		{"added query", func(r *Request) { r.Query = Fields{{"cors", ""}} }, testSecretKey, 0, ErrMismatch},
		{"added header", func(r *Request) { r.Headers = append(r.Headers, Field{"x-amz-copy-source", "b/c"}) }, testSecretKey, 0, ErrUnsignedHeader},
		{"no signature", func(r *Request) { r.Headers = r.Headers[1:] }, testSecretKey, 0, ErrUnsigned},
		{"version 2 header", func(r *Request) { r.Headers[0].Value = "AWS a:b" }, testSecretKey, 0, ErrMalformed},
	} {
		request := newSignedRequest(Request{Method: "PUT", Path: "/b/k"}, UnsignedPayload)
		test.modify(request)
		if err := verifyRequest(&verifier, request, test.secretKey, testTime.Add(test.delay)); !errors.Is(err, test.expected) {
			t.Errorf("%s: error = %v, expected %v", test.name, err, test.expected)
		}
	}
}

func TestSignAndVerifyDoNotAllocate(t *testing.T) {
	signer := NewSigner(testAccessKey, testSecretKey, "region")
	request := newSignedRequest(Request{Method: "GET", Path: "/b/k"}, EmptyPayloadHash)
	var verifier Verifier
	allocationCount := testing.AllocsPerRun(100, func() {
		signer.Sign(Request{Method: "GET", Path: "/b/k"}, testHost, EmptyPayloadHash, testTime)
		if err := verifyRequest(&verifier, request, testSecretKey, testTime); err != nil {
			t.Fatal(err)
		}
	})
	if allocationCount != 0 {
		t.Errorf("allocation count = %v, expected 0", allocationCount)
	}
}

func TestDecodeUnsignedChunks(t *testing.T) {
	const body = "3\r\nabc\r\n2\r\nde\r\n0\r\nX-Amz-Checksum-CRC32:AAAA\r\n\r\n"
	authorization := &Authorization{PayloadHash: StreamingUnsignedTrailer}
	data, trailers, err := new(Verifier).DecodeChunks(authorization, []byte(body))
	if err != nil || string(data) != "abcde" || !slices.Equal(trailers, Fields{{"x-amz-checksum-crc32", "AAAA"}}) {
		t.Errorf("DecodeChunks = %q, %v, %v", data, trailers, err)
	}
	for length := range strings.Index(body, "X-Amz") {
		if _, _, err := new(Verifier).DecodeChunks(authorization, []byte(body[:length])); !errors.Is(err, ErrMalformedChunk) {
			t.Errorf("body truncated to %d bytes: error = %v", length, err)
		}
	}
}

func FuzzDecodeChunks(f *testing.F) {
	f.Add([]byte("3\r\nabc\r\n0\r\na:b\r\n\r\n"))
	f.Add([]byte("3;chunk-signature=00\r\nabc\r\n0;chunk-signature=00\r\n\r\n"))
	f.Fuzz(func(t *testing.T, body []byte) {
		var verifier Verifier
		verifier.calculator.selectKey(testSecretKey, "scope")
		if _, _, err := verifier.DecodeChunks(&Authorization{PayloadHash: StreamingSignedTrailer}, bytes.Clone(body)); err == nil {
			t.Error("accepted chunks without a valid signature")
		}
		data, _, err := verifier.DecodeChunks(&Authorization{PayloadHash: StreamingUnsignedTrailer}, body)
		if err == nil && len(data) >= len(body) {
			t.Errorf("decoded %d bytes from %d", len(data), len(body))
		}
	})
}

func FuzzAuthorization(f *testing.F) {
	f.Add(newSignedRequest(Request{Method: "GET", Path: "/"}, UnsignedPayload).Headers.Get("authorization"), "20270107T235900Z", "")
	f.Add("", "", "X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Signature=0&X-Amz-Expires=9&X-Amz-Date=20270107T235900Z&X-Amz-SignedHeaders=host&X-Amz-Credential=a/20270107/r/s3/aws4_request")
	f.Add("", "", "AWSAccessKeyId=a&Signature=b&Expires=9999999999&x-amz-acl=private&cors")
	f.Fuzz(func(t *testing.T, header, timestamp, query string) {
		request := &Request{Method: "GET", Path: "/", Headers: Fields{
			{"authorization", header}, {"host", testHost}, {"x-amz-content-sha256", UnsignedPayload},
		}}
		if timestamp != "" {
			request.Headers = append(request.Headers, Field{"x-amz-date", timestamp})
		}
		for parameter := range strings.SplitSeq(query, "&") {
			name, value, _ := strings.Cut(parameter, "=")
			request.Query = append(request.Query, Field{name, value})
		}
		if verifyRequest(new(Verifier), request, "unknown", testTime) == nil {
			t.Error("accepted a request that was not signed with the secret key")
		}
	})
}
