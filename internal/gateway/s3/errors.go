package s3

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/valyala/fasthttp"

	"stripeseal/client"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/gateway/sigv4"
)

// apiError is an S3 error response.
type apiError struct {
	Status  int
	Code    string
	Message string
}

func (e *apiError) Error() string { return e.Code + ": " + e.Message }

func newError(status int, code, format string, arguments ...any) *apiError {
	return &apiError{Status: status, Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func newBadRequest(code, format string, arguments ...any) *apiError {
	return newError(http.StatusBadRequest, code, format, arguments...)
}

func newNotImplemented(format string, arguments ...any) *apiError {
	return newError(http.StatusNotImplemented, "NotImplemented", format+" is not supported", arguments...)
}

var (
	errMethodNotAllowed   = newError(http.StatusMethodNotAllowed, "MethodNotAllowed", "the method is not allowed on this resource")
	errOutOfScope         = newError(http.StatusForbidden, "AccessDenied", "the request is outside the scope of the credential")
	errPreconditionFailed = newError(http.StatusPreconditionFailed, "PreconditionFailed", "a precondition does not hold")
	errStarting           = newError(http.StatusServiceUnavailable, "ServiceUnavailable", "the node is starting or has not joined a cluster")
	errWrongClock         = newError(http.StatusServiceUnavailable, "ServiceUnavailable", "the clock of this gateway differs from those of the other nodes")
	errTooManyConnections = newError(http.StatusServiceUnavailable, "SlowDown", "the gateway has too many active connections")
	errMemoryExhausted    = newError(http.StatusServiceUnavailable, "SlowDown", "the gateway has too many large requests in flight")
)

// errorMappings is searched in order. An unknown outcome comes first because it can wrap a refusal.
var errorMappings = []struct {
	cause  error
	status int
	code   string
}{
	{client.ErrUnknownOutcome, http.StatusInternalServerError, "InternalError"},
	{router.ErrNotApplied, http.StatusConflict, "WriteNotApplied"},
	{client.ErrOverloaded, http.StatusServiceUnavailable, "SlowDown"},
	{client.ErrRefused, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{client.ErrNotFound, http.StatusNotFound, "NoSuchKey"},
	{client.ErrCursorExpired, http.StatusGone, "CursorExpired"},
	{client.ErrNoSuchUpload, http.StatusNotFound, "NoSuchUpload"},
	{client.ErrPartTooSmall, http.StatusBadRequest, "EntityTooSmall"},
	{client.ErrPartLost, http.StatusBadRequest, "InvalidPart"},
	{client.ErrNoSuchBucket, http.StatusNotFound, "NoSuchBucket"},
	{client.ErrBucketExists, http.StatusConflict, "BucketAlreadyOwnedByYou"},
	{client.ErrBucketNotEmpty, http.StatusConflict, "BucketNotEmpty"},
	{client.ErrConditionFailed, http.StatusPreconditionFailed, "PreconditionFailed"},
	{client.ErrTooLarge, http.StatusBadRequest, "EntityTooLarge"},
	{errors.ErrUnsupported, http.StatusNotImplemented, "NotImplemented"},
	{client.ErrInvalid, http.StatusBadRequest, "InvalidArgument"},
	{client.ErrQuotaExceeded, http.StatusForbidden, "QuotaExceeded"},
	{client.ErrDenied, http.StatusForbidden, "AccessDenied"},
	{sigv4.ErrUnsigned, http.StatusForbidden, "AccessDenied"},
	{sigv4.ErrUnsignedHeader, http.StatusForbidden, "AccessDenied"},
	{sigv4.ErrExpired, http.StatusForbidden, "AccessDenied"},
	{sigv4.ErrClockSkew, http.StatusForbidden, "RequestTimeTooSkewed"},
	{sigv4.ErrMismatch, http.StatusForbidden, "SignatureDoesNotMatch"},
	{sigv4.ErrMalformed, http.StatusBadRequest, "AuthorizationHeaderMalformed"},
	{sigv4.ErrMalformedChunk, http.StatusBadRequest, "IncompleteBody"},
}

// convertError returns the response for err. An unrecognized error is an unknown outcome.
func convertError(err error) *apiError {
	if converted, isConverted := errors.AsType[*apiError](err); isConverted {
		return converted
	}
	for _, mapping := range errorMappings {
		if errors.Is(err, mapping.cause) {
			return &apiError{Status: mapping.status, Code: mapping.code, Message: err.Error()}
		}
	}
	return &apiError{Status: http.StatusInternalServerError, Code: "InternalError", Message: err.Error()}
}

// convertReadError returns the response for a failure to read a request: a timeout, or else code.
func convertReadError(err error, code string) *apiError {
	if networkError, isNetworkError := errors.AsType[net.Error](err); isNetworkError && networkError.Timeout() {
		return newBadRequest("RequestTimeout", "the request was not received within the timeout")
	}
	return newBadRequest(code, "%v", err)
}

func writeError(exchange *fasthttp.RequestCtx, err error) {
	response := convertError(err)
	exchange.SetStatusCode(response.Status)
	if errors.Is(err, sigv4.ErrClockSkew) {
		exchange.Response.Header.Del(ageHeader)
	} else {
		preventClockCorrection(exchange)
	}
	if exchange.IsHead() {
		return
	}
	// writeXML would add a sixth to the cost of a refusal. Writes to a bytes.Buffer cannot fail.
	body := bytes.NewBuffer(make([]byte, 0, 128+len(response.Message)))
	body.WriteString(xml.Header + "<Error><Code>" + response.Code + "</Code><Message>")
	_ = xml.EscapeText(body, []byte(response.Message))
	body.WriteString("</Message></Error>")
	setXMLBody(exchange, body.Bytes())
}
