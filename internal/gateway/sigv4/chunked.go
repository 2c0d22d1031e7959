package sigv4

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"strconv"
	"strings"
)

const (
	maxTrailerSize   = 1024
	maxChunkLineSize = 256
)

var lineEnd = []byte("\r\n")

// IsChunked reports whether the body has the aws-chunked encoding.
func (a *Authorization) IsChunked() bool {
	return a.PayloadHash == StreamingUnsignedTrailer || a.PayloadHash == StreamingSigned || a.PayloadHash == StreamingSignedTrailer
}

// DecodeChunks decodes a complete aws-chunked body in place, as a ChunkReader does.
func (v *Verifier) DecodeChunks(authorization *Authorization, body []byte) (data []byte, trailers Fields, err error) {
	reader := v.NewChunkReader(authorization, bytes.NewReader(body))
	for size := 0; ; {
		count, err := reader.Read(body[size:])
		size += count
		if err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a failure.
			return body[:size], reader.Trailers, nil
		}
		if err != nil {
			return nil, nil, err
		}
	}
}

// ChunkInput is the source of a ChunkReader.
type ChunkInput interface {
	io.Reader
	io.ByteReader
}

// ChunkReader decodes an aws-chunked body, and verifies the signatures of its chunks and trailers. What
// it returns is authentic only once it has returned io.EOF. The body is
//
//	HEX_SIZE[;chunk-signature=SIGNATURE] CRLF DATA CRLF    repeated
//	0[;chunk-signature=SIGNATURE] CRLF
//	NAME:VALUE CRLF                                        trailers, if any
//	CRLF
type ChunkReader struct {
	// Trailers is set before Read returns io.EOF.
	Trailers Fields

	verifier      *Verifier
	authorization *Authorization
	input         ChunkInput
	// digest is that of the current chunk, or nil if chunks are unsigned.
	digest                       hash.Hash
	previousSignature, signature string
	// remainingSize is that of the current chunk, and decodedSize that of all data so far.
	remainingSize, decodedSize int
	line                       []byte
	err                        error
}

// NewChunkReader takes the authorization that Verify last accepted.
func (v *Verifier) NewChunkReader(authorization *Authorization, input ChunkInput) *ChunkReader {
	reader := &ChunkReader{verifier: v, authorization: authorization, input: input, signature: authorization.signature}
	if authorization.PayloadHash != StreamingUnsignedTrailer {
		reader.digest = sha256.New()
	}
	return reader
}

// Read implements io.Reader.
func (r *ChunkReader) Read(buffer []byte) (int, error) {
	if r.err == nil && r.remainingSize == 0 {
		r.err = r.startChunk()
	}
	if r.err != nil {
		return 0, r.err
	}
	count, err := r.input.Read(buffer[:min(len(buffer), r.remainingSize)])
	r.remainingSize -= count
	r.decodedSize += count
	if r.digest != nil {
		r.digest.Write(buffer[:count])
	}
	if r.remainingSize == 0 {
		r.err = r.finishChunk()
	} else if err != nil {
		r.err = r.newMalformedError(err)
	}
	return count, r.err
}

// newMalformedError wraps cause, unless it is nil or the end of the input.
func (r *ChunkReader) newMalformedError(cause error) error {
	err := fmt.Errorf("%w: invalid or truncated chunk after %d bytes", ErrMalformedChunk, r.decodedSize)
	if cause == nil || errors.Is(cause, io.EOF) {
		return err
	}
	return fmt.Errorf("%w: %w", err, cause)
}

// readLine returns the next line without its CRLF. It is valid until the next call.
func (r *ChunkReader) readLine() ([]byte, error) {
	for r.line = r.line[:0]; !bytes.HasSuffix(r.line, lineEnd); {
		character, err := r.input.ReadByte()
		if err != nil || len(r.line) == maxChunkLineSize {
			return nil, r.newMalformedError(err)
		}
		r.line = append(r.line, character)
	}
	return r.line[:len(r.line)-len(lineEnd)], nil
}

// startChunk returns io.EOF after the trailers.
func (r *ChunkReader) startChunk() error {
	line, err := r.readLine()
	if err != nil {
		return err
	}
	sizeText, signature, _ := bytes.Cut(line, []byte(";chunk-signature="))
	size, err := strconv.ParseUint(string(sizeText), 16, 40)
	if err != nil {
		return r.newMalformedError(nil)
	}
	r.previousSignature = r.signature
	r.signature, r.remainingSize = string(signature), int(size)
	if size > 0 {
		return nil
	}
	if err := r.checkChunkSignature(); err != nil {
		return err
	}
	text, err := io.ReadAll(io.LimitReader(r.input, maxTrailerSize+1))
	if err != nil {
		return r.newMalformedError(err)
	}
	r.Trailers, err = r.verifier.decodeTrailers(r.authorization, r.signature, text)
	return cmp.Or(err, io.EOF)
}

func (r *ChunkReader) finishChunk() error {
	if err := r.checkChunkSignature(); err != nil {
		return err
	}
	line, err := r.readLine()
	if len(line) > 0 {
		return r.newMalformedError(nil)
	}
	return err
}

func (r *ChunkReader) checkChunkSignature() error {
	if r.digest == nil {
		return nil
	}
	defer r.digest.Reset()
	preamble := r.previousSignature + "\n" + EmptyPayloadHash + "\n"
	expected := r.verifier.calculator.signDigest(algorithm+"-PAYLOAD", r.authorization.timestamp, preamble, [sha256.Size]byte(r.digest.Sum(nil)))
	return checkSignature(expected, r.signature)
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
