package sigv4

import (
	"crypto/subtle"
	"fmt"
	"strings"
)

// Verifier checks signatures. It caches the latest signing key, so a server keeps one for each
// connection. The zero value is ready. It is not safe for concurrent use.
type Verifier struct {
	calculator calculator
}

// Verify checks that authorization signs request, its host and all its x-amz headers.
func (v *Verifier) Verify(request *Request, authorization *Authorization, secretKey string) error {
	if authorization.isVersion2 {
		return verifyVersion2(request, authorization.signature, secretKey)
	}
	for _, header := range request.Headers {
		// The canonical request covers the payload hash on a line of its own.
		isRequired := header.Name == "host" || strings.HasPrefix(header.Name, "x-amz-") && header.Name != "x-amz-content-sha256"
		if isRequired && !containsName(authorization.signedHeaders, header.Name) {
			return fmt.Errorf("%w: %s", ErrUnsignedHeader, header.Name)
		}
	}
	v.calculator.selectKey(secretKey, authorization.scope)
	for _, keepsTabs := range [...]bool{false, true} {
		v.calculator.keepsTabs = keepsTabs
		expected := v.calculator.signRequest(request, authorization.signedHeaders, authorization.PayloadHash, authorization.timestamp)
		if checkSignature(expected, authorization.signature) == nil {
			return nil
		}
	}
	return ErrMismatch
}

func containsName(signedHeaders, name string) bool {
	for signedName := range strings.SplitSeq(signedHeaders, ";") {
		if signedName == name {
			return true
		}
	}
	return false
}

func checkSignature(expected []byte, actual string) error {
	if subtle.ConstantTimeCompare(expected, []byte(actual)) != 1 {
		return ErrMismatch
	}
	return nil
}
