package sigv4

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
)

const maxTrailerSize = 1024

var lineEnd = []byte("\r\n")

// IsChunked reports whether the body has the aws-chunked encoding.
func (a *Authorization) IsChunked() bool {
	return a.PayloadHash == StreamingUnsignedTrailer || a.PayloadHash == StreamingSigned || a.PayloadHash == StreamingSignedTrailer
}

// DecodeChunks decodes a complete aws-chunked body in place, and verifies the signatures of its
// chunks and trailers. authorization is the one that Verify last accepted. The body is
//
//	HEX_SIZE[;chunk-signature=SIGNATURE] CRLF DATA CRLF    repeated
//	0[;chunk-signature=SIGNATURE] CRLF
//	NAME:VALUE CRLF                                        trailers, if any
//	CRLF
func (v *Verifier) DecodeChunks(authorization *Authorization, body []byte) (data []byte, trailers Fields, err error) {
	isSigned := authorization.PayloadHash != StreamingUnsignedTrailer
	previousSignature := authorization.signature
	data = body[:0]
	for {
		line, rest, hasLine := bytes.Cut(body, lineEnd)
		sizeText, signature, _ := bytes.Cut(line, []byte(";chunk-signature="))
		size, err := strconv.ParseUint(string(sizeText), 16, 31)
		if !hasLine || err != nil || int(size) > len(rest) {
			return nil, nil, fmt.Errorf("%w: invalid or truncated chunk after %d bytes", ErrMalformedChunk, len(data))
		}
		chunk := rest[:size]
		if isSigned {
			preamble := previousSignature + "\n" + EmptyPayloadHash + "\n"
			expected := v.calculator.signDigest(algorithm+"-PAYLOAD", authorization.timestamp, preamble, sha256.Sum256(chunk))
			previousSignature = string(signature)
			if err := checkSignature(expected, previousSignature); err != nil {
				return nil, nil, err
			}
		}
		if size == 0 {
			trailers, err = v.decodeTrailers(authorization, previousSignature, rest)
			return data, trailers, err
		}
		data = append(data, chunk...)
		if body, hasLine = bytes.CutPrefix(rest[size:], lineEnd); !hasLine {
			return nil, nil, fmt.Errorf("%w: no CRLF after %d bytes", ErrMalformedChunk, len(data))
		}
	}
}

func (v *Verifier) decodeTrailers(authorization *Authorization, previousSignature string, text []byte) (Fields, error) {
	if len(text) > maxTrailerSize {
		return nil, fmt.Errorf("%w: trailers exceed %d bytes", ErrMalformedChunk, maxTrailerSize)
	}
	var trailers Fields
	var canonical []byte
	var signature string
	// Clients differ in line ends and blank lines.
	for line := range strings.Lines(string(text)) {
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		name, value, hasValue := strings.Cut(line, ":")
		name, value = strings.ToLower(name), strings.TrimSpace(value)
		switch {
		case !hasValue || authorization.PayloadHash == StreamingSigned:
			return nil, fmt.Errorf("%w: unexpected data after the last chunk", ErrMalformedChunk)
		case name == "x-amz-trailer-signature":
			signature = value
		default:
			trailers = append(trailers, Field{name, value})
			canonical = appendStrings(canonical, name, ":", value, "\n")
		}
	}
	if authorization.PayloadHash != StreamingSignedTrailer {
		return trailers, nil
	}
	expected := v.calculator.signDigest(algorithm+"-TRAILER", authorization.timestamp, previousSignature+"\n", sha256.Sum256(canonical))
	return trailers, checkSignature(expected, signature)
}
