package s3

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"net/http"

	"stripeseal/client"
	"stripeseal/internal/gateway/sigv4"
)

// deadlineInterval is the number of body bytes for which a stream extends its read deadline at a time.
const deadlineInterval = 1 << 20

// bodyStream is the decoded body of a request that need not fit memory. Nothing that is read from it may
// become visible before verify has succeeded.
type bodyStream struct {
	request *request
	input   io.Reader
	// chunks is nil unless the body is aws-chunked.
	chunks *sigv4.ChunkReader
	// payloadHash and checksum are nil if the request needs none.
	payloadHash, checksum hash.Hash

	size, reservedSize, deadlineSize int64
}

// openBodyStream reserves the memory of an upload, as far as the size of the body is known.
func (r *request) openBodyStream() (*bodyStream, error) {
	stream := &bodyStream{request: r, input: cmp.Or(r.exchange.RequestBodyStream(), io.Reader(http.NoBody))}
	if r.authorization.IsChunked() {
		stream.chunks = r.connection.verifier.NewChunkReader(&r.authorization, bufio.NewReader(stream.input))
		stream.input = stream.chunks
	} else if r.authorization.PayloadHash != sigv4.UnsignedPayload {
		stream.payloadHash = sha256.New()
	}
	if r.body.algorithm != nil {
		stream.checksum = r.body.algorithm.newHash()
	}
	return stream, stream.reserveMemory(r.body.size)
}

// reserveMemory raises the reservation to what an upload of size bytes holds.
func (s *bodyStream) reserveMemory(size int64) error {
	missingSize := min(size, client.UploadMemory) - s.reservedSize
	if missingSize <= 0 {
		return nil
	}
	s.reservedSize += missingSize
	return s.request.connection.reserveRequestMemory(missingSize)
}

// Read implements io.Reader.
func (s *bodyStream) Read(buffer []byte) (int, error) {
	r := s.request
	if s.size >= s.deadlineSize {
		s.deadlineSize = s.size + deadlineInterval
		if r.body.size == chunkedLength {
			if err := s.reserveMemory(s.deadlineSize); err != nil {
				return 0, err
			}
		}
		r.extendReadDeadline(deadlineInterval)
	}
	r.connection.markActive()
	count, err := s.input.Read(buffer)
	s.size += int64(count)
	if err == io.EOF {
		r.connection.hasUnreadBody.Store(false)
	}
	for _, digest := range [...]hash.Hash{s.payloadHash, s.checksum} {
		if digest != nil {
			digest.Write(buffer[:count])
		}
	}
	switch {
	case s.size > r.body.limit:
		return 0, newBadRequest("EntityTooLarge", "the body exceeds %d bytes", r.body.limit)
	case r.body.size != chunkedLength && s.size > r.body.size:
		return 0, newBadRequest("IncompleteBody", "the body exceeds its declared size of %d bytes", r.body.size)
	case err == nil, err == io.EOF, errors.Is(err, sigv4.ErrMismatch): // A wrapped io.EOF is a failure.
		return count, err
	}
	return 0, convertReadError(err, "IncompleteBody")
}

// verify is a client.Object.Verify. It checks the size and every digest of the request.
func (s *bodyStream) verify(info *client.Info) error {
	r := s.request
	var trailers sigv4.Fields
	if s.chunks != nil {
		trailers = s.chunks.Trailers
	}
	if err := r.checkBodyEnd(s.size, trailers); err != nil {
		return err
	}
	var payloadHash []byte
	if s.payloadHash != nil {
		payloadHash = s.payloadHash.Sum(nil)
	}
	r.body.md5 = &info.MD5
	if s.checksum != nil {
		r.body.checksum = s.checksum.Sum(nil)
		info.Attributes.ChecksumAlgorithm, info.Attributes.Checksum = r.body.algorithm.name, r.body.checksum
	}
	return r.checkDigests(payloadHash)
}

// discardRefusedBody reads the rest of the body if err is a failed condition or a full cluster. The rest can take longer
// than lingerTimeout, and some callers read the response only after they have sent all of it.
func (r *request) discardRefusedBody(err error) {
	isRefused := errors.Is(err, errPreconditionFailed) || errors.Is(err, client.ErrConditionFailed) ||
		errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrFull)
	stream := r.exchange.RequestBodyStream()
	if !isRefused || stream == nil || !r.connection.hasUnreadBody.Load() {
		return
	}
	for range maxSingleBodySize / deadlineInterval {
		r.extendReadDeadline(deadlineInterval)
		r.connection.markActive()
		if _, err := io.CopyN(io.Discard, stream, deadlineInterval); err != nil {
			return
		}
	}
}
