package s3

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"stripeseal/internal/gateway/sigv4"
)

const (
	// chunkedLength is fasthttp's content length of a body with Transfer-Encoding: chunked.
	chunkedLength = -1
	// minTransferRate is the slowest accepted upload, in bytes a second after Config.Timeout.
	minTransferRate = 32 << 10
	reserveTimeout  = 5 * time.Second
)

// bodyDescription is what the headers declare about the request body.
type bodyDescription struct {
	// size is the decoded size, or chunkedLength if it is not declared.
	size  int64
	limit int64
	// contentMD5 and checksumText are the expected digests in base64, or empty.
	contentMD5   string
	checksumText string
	algorithm    *checksumAlgorithm
	// hasChecksum means that the caller sends checksumText, and hasTrailer that it follows the body.
	hasChecksum, hasTrailer bool

	// checksum is set by readBody, if there is an algorithm.
	checksum []byte
	// md5 is set by readBody. It is a separate allocation because the client may retain it.
	md5 *[md5.Size]byte
}

// prepareBody sets r.body, and refuses a body that is declared to exceed the operation's limit.
func (r *request) prepareBody() error {
	if r.operation.getBodyLimit == nil {
		return nil
	}
	r.body = bodyDescription{size: int64(r.exchange.Request.Header.ContentLength())}
	if err := r.adoptPayloadHash(); err != nil {
		return err
	}
	switch payloadHash := r.authorization.PayloadHash; {
	case r.authorization.IsChunked():
		size, err := strconv.ParseUint(r.Headers.Get("x-amz-decoded-content-length"), 10, 63)
		if err != nil {
			return newError(http.StatusLengthRequired, "MissingContentLength", "an aws-chunked body needs x-amz-decoded-content-length")
		}
		r.body.size = int64(size)
	case payloadHash != sigv4.UnsignedPayload && len(payloadHash) != hex.EncodedLen(sha256.Size):
		return newBadRequest("InvalidArgument", "x-amz-content-sha256 is neither a SHA-256 nor a supported payload mode")
	case r.Headers.Has("x-amz-decoded-content-length") && strings.Contains(r.Headers.Get("content-encoding"), awsChunked):
		return newBadRequest("InvalidRequest", "an aws-chunked body needs a STREAMING value in x-amz-content-sha256")
	}
	if err := r.parseDigests(); err != nil {
		return err
	}
	if r.body.limit = r.operation.getBodyLimit(r); r.body.size > r.body.limit {
		return newBadRequest("EntityTooLarge", "the body has %d bytes; the limit is %d", r.body.size, r.body.limit)
	}
	return nil
}

// adoptPayloadHash sets r.authorization.PayloadHash to a digest that a presigned request declares in a
// header or a query parameter, although its signature is computed with sigv4.UnsignedPayload.
func (r *request) adoptPayloadHash() error {
	if !sigv4.IsPresigned(r.Query) {
		return nil
	}
	for _, field := range slices.Concat(r.Query, r.Headers) {
		switch {
		case !strings.EqualFold(field.Name, "x-amz-content-sha256"), field.Value == sigv4.UnsignedPayload, field.Value == r.authorization.PayloadHash:
		case r.authorization.PayloadHash != sigv4.UnsignedPayload || len(field.Value) != hex.EncodedLen(sha256.Size):
			return newBadRequest("InvalidArgument", "x-amz-content-sha256 of a presigned request must be one SHA-256, or the value that is signed")
		default:
			r.authorization.PayloadHash = field.Value
		}
	}
	return nil
}

func (r *request) parseDigests() (err error) {
	for _, header := range r.Headers {
		name, hasTrailer := header.Name, header.Name == "x-amz-trailer"
		if hasTrailer {
			name = strings.ToLower(header.Value)
		}
		algorithmName, isChecksum := strings.CutPrefix(name, checksumHeaderPrefix)
		switch {
		case header.Name == "content-md5":
			if digest, err := base64.StdEncoding.DecodeString(header.Value); err != nil || len(digest) != md5.Size {
				return newBadRequest("InvalidDigest", "Content-MD5 is not an MD5 in base64")
			}
			// Signature Version 2 covers only the first.
			if header.Value != r.Headers.Get(header.Name) {
				return newBadRequest("InvalidDigest", "the request has more than one Content-MD5")
			}
			r.body.contentMD5 = header.Value
		case hasTrailer && (!isChecksum || !r.authorization.IsChunked()):
			return newBadRequest("InvalidRequest", "x-amz-trailer must name a checksum of an aws-chunked body")
		case !isChecksum || !hasTrailer && (algorithmName == "algorithm" || algorithmName == "mode" || algorithmName == "type"):
		case r.body.algorithm != nil:
			return newBadRequest("InvalidRequest", "the request has more than one x-amz-checksum")
		default:
			if r.body.algorithm, err = findChecksumAlgorithm(algorithmName); err != nil {
				return err
			}
			r.body.checksumText, r.body.hasChecksum, r.body.hasTrailer = header.Value, true, hasTrailer
		}
	}
	return nil
}

func (r *request) checkContentLength() error {
	if r.body.size == 0 && !r.hasContentLength() {
		return newError(http.StatusLengthRequired, "MissingContentLength", "a PUT needs Content-Length or Transfer-Encoding: chunked")
	}
	return nil
}

// hasContentLength reads the headers as they were sent, because fasthttp adds a length of 0.
func (r *request) hasContentLength() bool {
	return r.authorization.IsChunked() || bytes.Contains(bytes.ToLower(append([]byte{'\n'}, r.exchange.Request.Header.RawHeaders()...)), []byte("\ncontent-length:"))
}

// hasDigest reports whether the body can be verified only at its end.
func (r *request) hasDigest() bool {
	return r.authorization.PayloadHash != sigv4.UnsignedPayload || r.body.contentMD5 != "" || r.body.algorithm != nil
}

// readBody returns the decoded body in a new buffer, after verifying every digest of the request,
// and that the credential is still valid.
func (r *request) readBody() ([]byte, error) {
	data, err := r.readEncodedBody()
	if err == nil {
		err = r.getCredentialAccess().checkValidity()
	}
	if err != nil {
		return nil, err
	}
	var trailers sigv4.Fields
	var payloadHash []byte
	if r.authorization.IsChunked() {
		data, trailers, err = r.connection.verifier.DecodeChunks(&r.authorization, data)
	} else if r.authorization.PayloadHash != sigv4.UnsignedPayload {
		payloadHash = new(sha256.Sum256(data))[:]
	}
	if err == nil {
		err = r.checkBodyEnd(int64(len(data)), trailers)
	}
	if err != nil {
		return nil, err
	}
	r.body.md5 = new(md5.Sum(data))
	if r.body.algorithm != nil {
		r.body.checksum = r.body.algorithm.compute(data)
	}
	return data, r.checkDigests(payloadHash)
}

// checkDigests compares payloadHash, unless it is nil, and the digests in r.body with the headers.
func (r *request) checkDigests(payloadHash []byte) error {
	r.scratch = hex.AppendEncode(r.scratch[:0], payloadHash)
	switch body := &r.body; {
	case payloadHash != nil && !strings.EqualFold(string(r.scratch), r.authorization.PayloadHash):
		return newBadRequest("XAmzContentSHA256Mismatch", "the SHA-256 of the body differs from x-amz-content-sha256")
	case body.contentMD5 != "" && !r.matchesBase64(body.md5[:], body.contentMD5):
		return newBadRequest("BadDigest", "the MD5 of the body differs from Content-MD5")
	case body.hasChecksum && !r.matchesBase64(body.checksum, body.checksumText):
		return newBadRequest("BadDigest", "the %s of the body differs from %s", body.algorithm.name, body.algorithm.header)
	}
	return nil
}

func (r *request) matchesBase64(digest []byte, text string) bool {
	r.scratch = base64.StdEncoding.AppendEncode(r.scratch[:0], digest)
	return string(r.scratch) == text
}

// checkBodyEnd takes the decoded size of the body, and sets r.body.checksumText from trailers.
func (r *request) checkBodyEnd(size int64, trailers sigv4.Fields) error {
	switch {
	case r.body.size != chunkedLength && size != r.body.size:
		return newBadRequest("IncompleteBody", "the body has %d bytes, but its declared size is %d", size, r.body.size)
	case r.body.hasTrailer && len(trailers) == 1 && trailers[0].Name == r.body.algorithm.header:
		r.body.checksumText = trailers[0].Value
	case r.body.hasTrailer || len(trailers) > 0:
		return newBadRequest("MalformedTrailerError", "the trailers differ from x-amz-trailer")
	}
	return nil
}

// readEncodedBody reads the body as it was sent, apart from HTTP chunking.
func (r *request) readEncodedBody() ([]byte, error) {
	limit, capacity := r.body.limit, int64(0)
	if r.authorization.IsChunked() {
		// Signed chunks of 8 KiB, the minimum of S3, add 1.1%.
		limit, capacity = r.body.size+r.body.size/8+4096, r.body.size+r.body.size/64+1024
	}
	size := int64(r.exchange.Request.Header.ContentLength())
	if size > limit {
		return nil, newBadRequest("EntityTooLarge", "the encoded body has %d bytes; the limit is %d", size, limit)
	}
	if size != chunkedLength {
		limit = size
	}
	if limit == 0 {
		return nil, nil
	}
	if err := r.connection.reserveRequestMemory(limit); err != nil {
		return nil, err
	}
	if limit > unreservedSize {
		r.extendReadDeadline(limit)
	}

	var data []byte
	var err error
	if stream := r.exchange.RequestBodyStream(); size == chunkedLength {
		buffer := bytes.NewBuffer(make([]byte, 0, capacity))
		_, err = buffer.ReadFrom(io.LimitReader(stream, limit+1))
		data = buffer.Bytes()
	} else {
		data = make([]byte, size)
		_, err = io.ReadFull(stream, data)
	}
	switch {
	case err != nil:
		return nil, convertReadError(err, "IncompleteBody")
	case int64(len(data)) > limit:
		return nil, newBadRequest("EntityTooLarge", "the body exceeds %d bytes", limit)
	}
	r.connection.hasUnreadBody.Store(false)
	return data, nil
}

// extendReadDeadline allows the time to receive size further bytes.
func (r *request) extendReadDeadline(size int64) {
	// The call fails only on a closed connection, on which the next read fails too.
	_ = r.connection.SetReadDeadline(time.Now().Add(r.server.config.Timeout + time.Duration(size/minTransferRate)*time.Second))
}
