package s3

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/textproto"
	"net/url"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/valyala/fasthttp"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/gateway/sigv4"
)

const maxFieldCount = 256

var errInvalidURI = newBadRequest("InvalidURI", "the request target is not a percent-encoded path and query")

// request is the current request of a connection. Its strings are immutable copies, so the client
// may retain them.
type request struct {
	sigv4.Request
	server     *Server
	connection *connection
	exchange   *fasthttp.RequestCtx

	bucket, key   string
	authorization sigv4.Authorization
	// scope is what the signature or the token permits.
	scope      clustermap.Credential
	operation  *operation
	ticket     *router.TicketRequest
	body       bodyDescription
	isPrepared bool
	parsedAt   time.Duration
	scratch    []byte
	audit      requestAudit
	// source is the IP address of the connection's peer, once a request has needed it.
	source string
}

func (r *request) isRead() bool { return r.Method == http.MethodGet || r.Method == http.MethodHead }

// parse copies the method, the target and the headers out of the server's buffers, in one
// allocation, and finds the bucket and the key.
func (r *request) parse() error {
	r.parsedAt, r.audit, r.operation = sched.Real{}.Now(), requestAudit{}, nil
	header := &r.exchange.Request.Header
	r.scratch = append(append(r.scratch[:0], header.Method()...), '\n')
	r.scratch = append(append(r.scratch, header.RequestURI()...), '\n')
	r.scratch = appendHeaderLines(r.scratch, header.RawHeaders())
	return r.parseLines(string(r.scratch))
}

// appendHeaderLines appends a line for the lowercase name and one for the value of each header in block, which the
// HTTP server has validated. The server's own fields would break signatures, because it rewrites some values.
func appendHeaderLines(buffer, block []byte) []byte {
	for line := range bytes.Lines(block) {
		if line[0] == ' ' || line[0] == '\t' { // A folded line continues the previous value.
			buffer, line = buffer[:len(buffer)-1], textproto.TrimBytes(line)
			if buffer[len(buffer)-1] != '\n' && len(line) > 0 {
				buffer = append(buffer, ' ')
			}
			buffer = append(append(buffer, line...), '\n')
			continue
		}
		name, value, isHeader := bytes.Cut(line, []byte(":"))
		if !isHeader {
			break
		}
		for _, character := range name {
			if 'A' <= character && character <= 'Z' {
				character += 'a' - 'A'
			}
			buffer = append(buffer, character)
		}
		buffer = append(append(append(buffer, '\n'), textproto.TrimBytes(value)...), '\n')
	}
	return buffer
}

// parseLines parses the lines method, target, and then each header's name and value.
func (r *request) parseLines(text string) (err error) {
	var target string
	r.Method, text, _ = strings.Cut(text, "\n")
	target, text, _ = strings.Cut(text, "\n")
	r.Headers = r.Headers[:0]
	for text != "" && len(r.Headers) <= maxFieldCount {
		var header sigv4.Field
		header.Name, text, _ = strings.Cut(text, "\n")
		header.Value, text, _ = strings.Cut(text, "\n")
		r.Headers = append(r.Headers, header)
	}
	path, query, _ := strings.Cut(target, "?")
	path = removeOrigin(path, r.Headers.Get("host"))
	if len(r.Headers) > maxFieldCount || strings.Count(query, "&") >= maxFieldCount {
		return newBadRequest("InvalidRequest", "the request has more than %d headers or query parameters", maxFieldCount)
	}
	if r.Path, err = url.PathUnescape(path); err != nil || !strings.HasPrefix(path, "/") {
		return errInvalidURI
	}
	if r.Query, err = appendQuery(r.Query[:0], query); err != nil {
		return err
	}
	r.HostBucket = findHostBucket(r.Headers.Get("host"), r.server.config.Domains)
	if r.bucket, r.key = r.HostBucket, r.Path[1:]; r.bucket == "" {
		r.bucket, r.key, _ = strings.Cut(r.key, "/")
	}
	if strings.Contains(r.bucket, "/") {
		return newBadRequest("InvalidBucketName", "the Host header has a slash")
	}
	return checkKey(r.key)
}

// removeOrigin returns the path of an absolute-form target. The signature covers only host, so a
// target with another authority is returned unchanged.
func removeOrigin(target, host string) string {
	if strings.HasPrefix(target, "/") {
		return target
	}
	scheme, rest, _ := strings.Cut(target, "://")
	authority, path, _ := strings.Cut(rest, "/")
	if (scheme == "http" || scheme == "https") && strings.EqualFold(authority, host) {
		return "/" + path
	}
	return target
}

func appendQuery(fields sigv4.Fields, query string) (sigv4.Fields, error) {
	for parameter := range strings.SplitSeq(query, "&") {
		if parameter == "" {
			continue
		}
		escapedName, escapedValue, _ := strings.Cut(parameter, "=")
		name, nameError := url.QueryUnescape(escapedName)
		value, valueError := url.QueryUnescape(escapedValue)
		if nameError != nil || valueError != nil {
			return fields, errInvalidURI
		}
		fields = append(fields, sigv4.Field{Name: name, Value: value})
	}
	return fields, nil
}

// findHostBucket returns the bucket of a host of the form BUCKET.DOMAIN[:PORT], or "". The longest domain applies.
func findHostBucket(host string, domains []string) (bucket string) {
	host, _, _ = strings.Cut(strings.ToLower(host), ":")
	matchedLength := 0
	for _, domain := range domains {
		labels, hasSuffix := strings.CutSuffix(host, strings.ToLower(domain))
		if hasSuffix && len(domain) > matchedLength && (labels == "" || strings.HasSuffix(labels, ".")) {
			bucket, matchedLength = strings.TrimSuffix(labels, "."), len(domain)
		}
	}
	return bucket
}

func checkKey(key string) error {
	if len(key) > tile.MaxKeyLength {
		return newBadRequest("KeyTooLongError", "the key has %d bytes; the limit is %d", len(key), tile.MaxKeyLength)
	}
	if !utf8.ValidString(key) {
		return newBadRequest("InvalidURI", "the key is not valid UTF-8")
	}
	return nil
}

// setHeader sets a response header, unless value is empty.
func (r *request) setHeader(name, value string) {
	if value != "" {
		r.exchange.Response.Header.Set(name, value)
	}
}

// writeJSON sends value in a response that no cache may store.
func (r *request) writeJSON(value any) error {
	var body bytes.Buffer
	if err := json.NewEncoder(&body).Encode(value); err != nil {
		return err
	}
	r.setHeader("Cache-Control", "no-store")
	return r.writeBody("application/json", body.Bytes())
}

// writeBody counts body against the memory limit until it has been sent. A copy in the buffer of the response would stay
// with the connection.
func (r *request) writeBody(contentType string, body []byte) error {
	if err := r.connection.reserveTileMemory(int64(cap(body))); err != nil {
		return err
	}
	r.exchange.SetContentType(contentType)
	r.exchange.Response.SetBodyRaw(body)
	return nil
}

// setNoContent makes the response 204 unless err is not nil. It returns err.
func (r *request) setNoContent(err error) error {
	if err == nil {
		r.exchange.SetStatusCode(http.StatusNoContent)
	}
	return err
}
