package sigv4

import (
	"slices"
	"strings"
	"time"
)

// Signer computes Authorization headers. It is not safe for concurrent use.
type Signer struct {
	accessKey, secretKey, region string

	calculator    calculator
	second        int64
	timestamp     string
	headers       Fields
	authorization []byte
}

// NewSigner returns a Signer for one credential.
func NewSigner(accessKey, secretKey, region string) *Signer {
	return &Signer{accessKey: accessKey, secretKey: secretKey, region: region}
}

// Sign returns the values of the x-amz-date and Authorization headers of request. The caller also
// sends host as Host, payloadHash as x-amz-content-sha256, and request.Headers, which are further
// headers to sign. authorization is valid until the next call. For a request
// without Query or Headers, Sign allocates only when the second of now changes.
func (s *Signer) Sign(request Request, host, payloadHash string, now time.Time) (timestamp string, authorization []byte) {
	if s.timestamp == "" || s.second != now.Unix() {
		s.second, s.timestamp = now.Unix(), now.UTC().Format(timestampLayout)
		s.calculator.selectKey(s.secretKey, s.timestamp[:dateLength]+"/"+s.region+scopeSuffix)
	}
	s.headers = append(s.headers[:0], Field{"host", host}, Field{"x-amz-content-sha256", payloadHash}, Field{"x-amz-date", s.timestamp})
	signedHeaders := "host;x-amz-content-sha256;x-amz-date"
	if len(request.Headers) > 0 {
		s.headers = append(s.headers, request.Headers...)
		names := make([]string, len(s.headers))
		for index, header := range s.headers {
			names[index] = header.Name
		}
		slices.Sort(names)
		signedHeaders = strings.Join(slices.Compact(names), ";")
	}
	request.Headers = s.headers
	signature := s.calculator.signRequest(&request, signedHeaders, payloadHash, s.timestamp)
	s.authorization = appendStrings(s.authorization[:0], algorithm, " Credential=", s.accessKey, "/", s.calculator.scope,
		", SignedHeaders=", signedHeaders, ", Signature=")
	s.authorization = append(s.authorization, signature...)
	return s.timestamp, s.authorization
}
