package target

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"stripeseal/client"
	"stripeseal/internal/base/filelimit"
	"stripeseal/internal/gateway/sigv4"
)

const (
	defaultS3Timeout = 30 * time.Second
	// firstRetryBackoff is that of the standard mode of the AWS SDKs.
	firstRetryBackoff = time.Second
	maxConnections    = 1024 // for each endpoint
	maxIdleTime       = 50 * time.Second
	dialFailureDelay  = time.Second
	maxErrorBodyBytes = 300
)

// ErrConnectionFailed reports a request that got no response, as when its endpoint is killed.
var ErrConnectionFailed = errors.New("connection failed")

var errServerFailed = errors.New("server error")

// S3Config selects the bucket of an S3 target.
type S3Config struct {
	// Endpoints are URLs of the form http://HOST:PORT or https://HOST:PORT.
	Endpoints            []string
	Bucket, Region       string
	AccessKey, SecretKey string
	TLS                  *tls.Config
	// Timeout limits each attempt of a request. Zero means defaultS3Timeout.
	Timeout time.Duration
	// RetryCount is the number of further attempts after a timeout, a lost connection or a status of 500 or more.
	RetryCount int
}

// S3 is a Target that sends path-style requests with an unsigned payload over persistent HTTP/1.1
// connections, to its endpoints in turn. It skips an endpoint that refuses connections, as a load
// balancer would, and repeats a request that was sent only with a RetryCount.
type S3 struct {
	bucketPath   string
	retryCount   int
	endpoints    []*endpoint
	requestCount atomic.Uint64
	exchanges    sync.Pool
}

type endpoint struct {
	scheme, host string
	client       *fasthttp.HostClient
	// limit is nil without TLS.
	limit *connectionLimit
	// skippedUntil is in Unix nanoseconds.
	skippedUntil atomic.Int64
}

// exchange holds the reusable buffers of one request and its response.
type exchange struct {
	signer   *sigv4.Signer
	uri      []byte
	request  fasthttp.Request
	response fasthttp.Response
}

// NewS3 validates the endpoints. It does not connect.
func NewS3(config S3Config) (*S3, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("no S3 endpoint is given")
	}
	s := &S3{bucketPath: "/" + config.Bucket, retryCount: config.RetryCount}
	timeout, connectionCount := cmp.Or(config.Timeout, defaultS3Timeout), maxConnections
	if config.RetryCount > 0 {
		connectionCount = math.MaxInt // Independent callers share no pool that would limit a storm of retries.
	}
	connectionCount = min(connectionCount, max(filelimit.BenchConnections.LimitCount(math.MaxInt)/len(config.Endpoints), 1))
	s.exchanges.New = func() any {
		return &exchange{signer: sigv4.NewSigner(config.AccessKey, config.SecretKey, config.Region)}
	}
	for _, text := range config.Endpoints {
		parsed, err := url.Parse(text)
		if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" || strings.Trim(parsed.Path, "/") != "" {
			return nil, fmt.Errorf("S3 endpoint %q is invalid; expected http://HOST:PORT or https://HOST:PORT", text)
		}
		isTLS := parsed.Scheme == "https"
		var limit *connectionLimit
		if isTLS {
			limit = newConnectionLimit(time.Tick(handshakeInterval))
		}
		s.endpoints = append(s.endpoints, &endpoint{scheme: parsed.Scheme, host: parsed.Host, limit: limit, client: &fasthttp.HostClient{
			Addr: fasthttp.AddMissingPort(parsed.Host, isTLS), IsTLS: isTLS, TLSConfig: config.TLS, Dial: dialEndpoint,
			MaxIdleConnDuration: maxIdleTime, MaxConns: connectionCount, MaxConnWaitTimeout: timeout, ReadTimeout: timeout, WriteTimeout: timeout,
			ReadBufferSize: 32 << 10, WriteBufferSize: 32 << 10, MaxIdemponentCallAttempts: 1,
			NoDefaultUserAgentHeader: true, DisablePathNormalizing: true,
			// As in net/http. The default would keep using every connection that a burst has opened.
			ConnPoolStrategy: fasthttp.LIFO,
		}})
	}
	return s, nil
}

// send performs one request, and passes the body of a successful response to consume, if not nil.
func (s *S3) send(ctx context.Context, request sigv4.Request, body []byte, consume func([]byte) error) error {
	// A later refusal says nothing about an attempt that may have had an effect.
	var unknownOutcome error
	for retryCount := 0; ; retryCount++ {
		err := s.sendOnce(ctx, request, body, consume)
		if errors.Is(err, ErrConnectionFailed) || errors.Is(err, errServerFailed) {
			unknownOutcome = err
		} else if !errors.Is(err, client.ErrRefused) {
			return err
		}
		if retryCount >= s.retryCount {
			return cmp.Or(unknownOutcome, err)
		}
		const maxDoublingCount = 4
		time.Sleep(rand.N(firstRetryBackoff << min(retryCount, maxDoublingCount)))
	}
}

func (s *S3) sendOnce(ctx context.Context, request sigv4.Request, body []byte, consume func([]byte) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	e := s.exchanges.Get().(*exchange)
	defer s.exchanges.Put(e)
	var err error
	for range s.endpoints {
		selected := s.selectEndpoint(time.Now())
		err = e.run(selected, request, body)
		if err == nil {
			if err = getStatusError(&e.response); err == nil && consume != nil {
				err = consume(e.response.Body())
			}
			return err
		}
		if _, isDialError := errors.AsType[*fasthttp.ErrDialWithUpstream](err); !isDialError {
			return fmt.Errorf("%w: %s: %w", ErrConnectionFailed, selected.host, err)
		}
		selected.skippedUntil.Store(time.Now().Add(dialFailureDelay).UnixNano())
	}
	return fmt.Errorf("%w: %w", client.ErrRefused, err)
}

func (s *S3) selectEndpoint(now time.Time) (selected *endpoint) {
	count := uint64(len(s.endpoints))
	first := s.requestCount.Add(1)
	for offset := range count {
		if selected = s.endpoints[(first+offset)%count]; selected.skippedUntil.Load() < now.UnixNano() {
			break
		}
	}
	return selected
}

func (e *exchange) run(to *endpoint, request sigv4.Request, body []byte) error {
	if to.limit != nil {
		to.limit.acquire()
		defer to.limit.release()
	}
	e.buildRequest(to, request, body, time.Now())
	for {
		if err := to.client.Do(&e.request, &e.response); !errors.Is(err, errClosedWhileIdle) {
			return err
		}
	}
}

func (e *exchange) buildRequest(to *endpoint, request sigv4.Request, body []byte, now time.Time) {
	e.uri = append(append(append(e.uri[:0], to.scheme...), "://"...), to.host...)
	e.uri = sigv4.AppendEscapedPath(e.uri, request.Path)
	separator := "?"
	for _, field := range request.Query {
		e.uri = append(e.uri, separator+field.Name+"="+url.QueryEscape(field.Value)...)
		separator = "&"
	}
	e.request.Reset()
	e.request.SetRequestURIBytes(e.uri)
	e.request.SetBodyRaw(body)
	timestamp, authorization := e.signer.Sign(request, to.host, sigv4.UnsignedPayload, now)
	header := &e.request.Header
	header.SetMethod(request.Method)
	header.Set("X-Amz-Date", timestamp)
	header.Set("X-Amz-Content-Sha256", sigv4.UnsignedPayload)
	header.SetBytesV("Authorization", authorization)
	for _, field := range request.Headers {
		header.Set(field.Name, field.Value)
	}
}

func getStatusError(response *fasthttp.Response) error {
	code, body := response.StatusCode(), response.Body()
	if code/100 == 2 {
		return nil
	}
	var kind error
	switch {
	case code == fasthttp.StatusNotFound && strings.Contains(string(body), "NoSuchBucket"):
		kind = client.ErrNoSuchBucket
	case code == fasthttp.StatusNotFound:
		return client.ErrNotFound
	case code == fasthttp.StatusConflict:
		kind = client.ErrBucketExists
	case code == fasthttp.StatusForbidden:
		kind = client.ErrDenied
	case code == fasthttp.StatusServiceUnavailable:
		kind = client.ErrRefused
	case code/100 == 5:
		kind = errServerFailed
	default:
		kind = client.ErrInvalid
	}
	return fmt.Errorf("%w: HTTP %d: %q", kind, code, body[:min(len(body), maxErrorBodyBytes)])
}
