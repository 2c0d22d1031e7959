// Package s3client reads a bucket of any S3 store, for an import, and writes one of Stripeseal, for an upload.
// It contacts only the given endpoints, and returns content only for the version that a listing has described.
// Only the writes build for Windows, because the reads depend on package client.
package s3client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

const (
	// exactAttributesHeader asks a Stripeseal source for the attributes that other headers cannot hold. See docs/s3.md.
	exactAttributesHeader = "x-stripeseal-attributes"

	minBackoff = 50 * time.Millisecond
	maxBackoff = 5 * time.Second
	// avoidanceTime is how long an endpoint that did not answer is skipped, unless all are. Trying a hung one
	// again stalls the listing.
	avoidanceTime = 5 * time.Minute
	// unavailableAvoidanceTime is that for one that has answered 503 to a request that another has then served.
	unavailableAvoidanceTime = 10 * time.Second
	maxIdleConnectionCount   = 1024
)

// Config selects a bucket. Requests are path-style.
type Config struct {
	// Endpoints are URLs of the same store, which are used in turn.
	Endpoints                          []string
	Region, Bucket                     string
	AccessKey, SecretKey, SessionToken string
	// TLS is nil for the system's certificate authorities.
	TLS *tls.Config
	// Timeout is how long a request is retried without progress. An attempt may be unresponsive for half of it.
	Timeout time.Duration
}

// Bucket is safe for concurrent use.
type Bucket struct {
	config       Config
	credentials  credentials.StaticCredentialsProvider
	httpClient   *http.Client
	endpoints    []*endpoint
	requestCount atomic.Uint64
	leaders      leaderCache
	link         linkLimiter
	// hasBatchReads is set by DetectBatchReads.
	hasBatchReads bool
	// objectErrorTimeout, unless 0, is how long a read of one object is retried while the source answers with an error.
	objectErrorTimeout time.Duration
	// batchRetryCount is the repetitions of a failed batch read, before single reads replace it.
	batchRetryCount int
}

type endpoint struct {
	url    string
	client *s3.Client
	// avoidedUntil is in Unix nanoseconds.
	avoidedUntil atomic.Int64
	// isMisconfigured describes the error of the last request.
	isMisconfigured atomic.Bool
}

func (e *endpoint) avoidFor(duration time.Duration) {
	e.avoidedUntil.Store(time.Now().Add(duration).UnixNano())
}

// NewBucket validates config. It makes no request.
func NewBucket(config Config) (*Bucket, error) {
	if len(config.Endpoints) == 0 || config.Timeout <= 0 {
		return nil, fmt.Errorf("the endpoint count is %d and the timeout %v; both must be positive", len(config.Endpoints), config.Timeout)
	}
	b := &Bucket{config: config, httpClient: newHTTPClient(config)}
	b.credentials = credentials.NewStaticCredentialsProvider(config.AccessKey, config.SecretKey, config.SessionToken)
	for index, text := range config.Endpoints {
		parsed, err := url.Parse(text)
		if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" || strings.TrimSuffix(text, "/") != parsed.Scheme+"://"+parsed.Host {
			// The text may have a password.
			return nil, fmt.Errorf("endpoint %d of %d is invalid; expected http[s]://HOST[:PORT]", index+1, len(config.Endpoints))
		}
		base := strings.TrimSuffix(text, "/")
		b.endpoints = append(b.endpoints, &endpoint{url: base, client: s3.New(s3.Options{
			BaseEndpoint: &base, Region: config.Region, UsePathStyle: true, Credentials: b.credentials, HTTPClient: b.httpClient,
			Retryer: aws.NopRetryer{}, DisableLogOutputChecksumValidationSkipped: true,
			APIOptions: []func(*middleware.Stack) error{smithyhttp.SetHeaderValue(exactAttributesHeader, "1")},
		})})
	}
	return b, nil
}

// SelectBucket returns another bucket of the same store, which shares the connections.
func (b *Bucket) SelectBucket(name string) *Bucket {
	other := &Bucket{config: b.config, credentials: b.credentials, httpClient: b.httpClient, endpoints: b.endpoints}
	other.config.Bucket = name
	return other
}

// Close closes the idle connections.
func (b *Bucket) Close() { b.httpClient.CloseIdleConnections() }

func newHTTPClient(config Config) *http.Client {
	dialer := net.Dialer{Timeout: config.Timeout / 2}
	return &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, TLSClientConfig: config.TLS, MaxIdleConnsPerHost: maxIdleConnectionCount, ReadBufferSize: 64 << 10,
			// Content with a Content-Encoding is copied as it is stored.
			DisableCompression: true,
			DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				connection, err := dialer.DialContext(ctx, network, address)
				if err != nil {
					return nil, err
				}
				return timedConnection{connection, dialer.Timeout}, nil
			},
		},
	}
}

// timedConnection fails after timeout without a byte. A limit on the whole request would not suit large objects.
type timedConnection struct {
	net.Conn
	timeout time.Duration
}

func (c timedConnection) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // Read reports a closed connection.
	return c.Conn.Read(buffer)
}

func (c timedConnection) Write(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // Write reports a closed connection.
	return c.Conn.Write(buffer)
}

// chooseEndpoint returns the next endpoint that is not avoided, or else the one that has failed first.
func (b *Bucket) chooseEndpoint() *endpoint {
	for range b.endpoints {
		next := b.endpoints[b.requestCount.Add(1)%uint64(len(b.endpoints))]
		if next.avoidedUntil.Load() < time.Now().UnixNano() {
			return next
		}
	}
	return slices.MinFunc(b.endpoints, func(a, b *endpoint) int { return cmp.Compare(a.avoidedUntil.Load(), b.avoidedUntil.Load()) })
}

// getStatusCode returns 0 if err has no response.
func getStatusCode(err error) int {
	if failure, isResponse := errors.AsType[*smithyhttp.ResponseError](err); isResponse && failure.Response != nil && failure.Response.Response != nil {
		return failure.Response.StatusCode
	}
	return 0
}

// IsDenied reports whether the source has refused a request with the status 403.
func IsDenied(err error) bool { return getStatusCode(err) == http.StatusForbidden }

func isMisconfigured(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isUntrusted || errors.Is(err, http.ErrSchemeMismatch)
}

// isRetryable takes a failed request. One with the status 200 had a truncated or malformed body, and a truncated error is retried too.
func isRetryable(err error) bool {
	if isMisconfigured(err) {
		return false
	}
	_, isSent := errors.AsType[*smithyhttp.ResponseError](err)
	status := getStatusCode(err)
	return isSent && (errors.Is(err, io.ErrUnexpectedEOF) || status < http.StatusMultipleChoices || isLinkError(err) || status == http.StatusTooManyRequests ||
		status >= http.StatusInternalServerError && status != http.StatusNotImplemented)
}

// retrier spaces the attempts of one request. Its zero value has had no failure.
type retrier struct {
	deadline time.Time
	backoff  time.Duration
}

// waitForRetry follows a failure, and reports whether another attempt is due.
func (r *retrier) waitForRetry(ctx context.Context, timeout time.Duration) bool {
	if r.deadline.IsZero() {
		r.deadline, r.backoff = time.Now().Add(timeout), minBackoff
	}
	if time.Now().Add(r.backoff).After(r.deadline) {
		return false
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(r.backoff):
		r.backoff = min(2*r.backoff, maxBackoff)
		return true
	}
}

// sendRequest retries send on the endpoints in turn. The library's retries would stay on one.
func sendRequest[Output any](ctx context.Context, b *Bucket, send func(*endpoint) (Output, error)) (Output, error) {
	var unavailable []*endpoint
	for retries, target := (retrier{}), b.findLeader(ctx); ; target = nil {
		if target == nil {
			target = b.chooseEndpoint()
		}
		output, err := send(target)
		if err == nil {
			// Those endpoints have failed, and not the whole store.
			for _, other := range unavailable {
				other.avoidFor(unavailableAvoidanceTime)
			}
			target.avoidedUntil.Store(0)
		}
		if target.isMisconfigured.Store(isMisconfigured(err)); err == nil || ctx.Err() != nil {
			return output, err
		}
		switch status := getStatusCode(err); {
		case isMisconfigured(err) && slices.ContainsFunc(b.endpoints, func(other *endpoint) bool { return !other.isMisconfigured.Load() }):
			target.avoidFor(avoidanceTime)
			err = errors.New(err.Error()) // It is not permanent while another endpoint may work.
		case !isRetryable(err):
			return output, err
		case status == 0:
			target.avoidFor(avoidanceTime)
		case status == http.StatusServiceUnavailable:
			unavailable = append(unavailable, target)
		}
		if !retries.waitForRetry(ctx, b.config.Timeout) {
			return output, err
		}
	}
}

// sendAttempt signs and sends one request, and returns a response with any status.
func (b *Bucket) sendAttempt(ctx context.Context, target *endpoint, method, path, query string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, target.url+httpbinding.EscapePath("/"+b.config.Bucket+path, false)+"?"+query, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	payloadHash := fmt.Sprintf("%x", sha256.Sum256(body))
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	requestLeaderHint(request)
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	if err := signer.SignHTTP(ctx, b.credentials.Value, request, payloadHash, "s3", b.config.Region, time.Now()); err != nil {
		return nil, err
	}
	response, err := b.httpClient.Do(request)
	if err != nil {
		return nil, transportError{err}
	}
	b.recordLeader(ctx, response)
	return response, nil
}

// transportError is an attempt without a response. Its message omits the status code 0.
type transportError struct{ cause error }

func (e transportError) Error() string { return e.cause.Error() }

func (e transportError) Unwrap() error { return newResponseError(&http.Response{}, e.cause) }

func newResponseError(response *http.Response, err error) error {
	return &smithyhttp.ResponseError{Response: &smithyhttp.Response{Response: response}, Err: err}
}
