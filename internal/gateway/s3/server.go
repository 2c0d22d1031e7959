// Package s3 is the S3 gateway: it serves the S3 API over HTTP or TLS on top of the Go client.
//
// A request is prepared from its headers alone (parsed, authenticated, routed, authorized and
// checked for size), so a refusal never waits for the body. Its handler then reads and verifies
// the whole body before any of it becomes visible. docs/s3.md lists the supported operations.
package s3

import (
	"cmp"
	"context"
	"crypto/md5"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"

	"stripeseal/client"
	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
)

// ExtraPathPrefix is the path prefix of Config.ExtraHandler. It is not a valid bucket name.
const ExtraPathPrefix = "/_stripeseal/"

const (
	defaultMaxConnections = 4096
	defaultMemoryLimit    = 512 << 20
	defaultTimeout        = 30 * time.Second
	idleTimeout           = 2 * time.Minute
	maxHeaderSize         = 16 << 10
	// A response that fits the write buffer takes one write call, and a larger one takes two.
	writeBufferSize = 32 << 10
)

// Store is the part of *client.Client that the gateway uses.
type Store interface {
	ObjectStore
	Put(ctx context.Context, bucket string, tile client.Tile) (client.Info, error)
	Upload(ctx context.Context, bucket string, tiles []client.Tile) []client.Result
	Get(ctx context.Context, bucket, key string) ([]byte, client.Info, error)
	StartReadFor(accessKey, bucket, key string, isInfoOnly bool, handler func(*client.Result))
	Head(ctx context.Context, bucket, key string) (client.Info, error)
	GetBatch(ctx context.Context, bucket string, keys []string) []client.Result
	HeadBatch(ctx context.Context, bucket string, keys []string) []client.Result
	ListStorageOrder(ctx context.Context, bucket, prefix, startAfter string) (client.StoragePage, error)
	Delete(ctx context.Context, bucket, key string) error
	DeleteBatch(ctx context.Context, bucket string, keys []string) []client.Result
	DeleteIf(ctx context.Context, bucket, key string, condition client.Condition) error
	SetAttributes(ctx context.Context, bucket, key string, attributes client.Attributes, condition client.Condition) (client.Info, error)
	List(ctx context.Context, bucket string, options client.ListOptions) (client.ListPage, error)
	ReadChanges(ctx context.Context, bucket string, options client.ChangeOptions) (client.ChangePage, error)
	CreateBucket(ctx context.Context, name string) error
	DeleteBucket(ctx context.Context, name string) error
	GetBucket(ctx context.Context, name string) (client.Bucket, error)
	ListBuckets(ctx context.Context) ([]client.Bucket, error)
	SetBucketLifecycle(ctx context.Context, name string, rules []client.LifecycleRule) error
	SetBucketCORS(ctx context.Context, name, document string) error
	SetBucketSettings(ctx context.Context, name string, settings client.BucketSettings) error
	GetMaxTileSize() int
	FindEarlierAttempt(ctx context.Context, bucket, key string, digest [md5.Size]byte) (time.Time, error)
	PreparePuts(ctx context.Context, bucket string, keys []string)
	IssueWriteTicket(ctx context.Context, callID, bucket string, keys []string) (string, error)
	FencePrefix(ctx context.Context, bucket, prefix string) error
}

// Config configures a Server. Zero values mean the defaults.
type Config struct {
	// IsCongested tells reads that wait for processors or links from those that wait for disks, whose queues protect
	// viewers. Only the former are limited. See admission.Limiter.
	IsCongested func() bool
	// Client is a *client.Client. If it is nil, S3 requests wait for Server.Attach.
	Client Store
	// Maps provides the credentials and the CORS rules.
	Maps   clustermap.Source
	Logger *slog.Logger
	// Audit may be nil.
	Audit *audit.Recorder
	// GetTime returns the time by which credentials, tokens and presigned URLs expire. The default is time.Now.
	GetTime func() time.Time
	// HasWrongClock, unless nil, reports whether this machine's clock is too far from the others to check the date of a signature.
	HasWrongClock func() bool
	// HasCurrentCredentials reports whether Maps has missed no revocation. The default is true.
	HasCurrentCredentials func() bool
	// OnWriteArrival, unless nil, is called once the headers of a write are authenticated. It must not block.
	OnWriteArrival func()
	// GetNodeID, unless nil, returns the node whose rpc.MethodQueryResponse reaches this server. It is called after Attach.
	GetNodeID func() clustermap.NodeID
	// TLS, if not nil, makes the server accept only TLS.
	TLS *tls.Config
	// Domains enables host addressing: BUCKET.DOMAIN selects a bucket. localhost is always included.
	Domains []string
	// ExtraHandler serves GET and HEAD under ExtraPathPrefix, and of that path without its final slash.
	// It sees the full path, and the gateway does not authenticate its requests.
	ExtraHandler http.Handler
	// MaxConnections limits the connections that have had an authenticated request, and separately
	// the others. The default is 4096.
	MaxConnections int
	// MemoryLimit limits the total size of large uploads in flight. Reads and smaller bodies may
	// exceed it by a quarter. The default is 512 MiB.
	MemoryLimit int64
	// Timeout limits the time to receive a request or send a response. A large request body gets
	// additional time. The default is 30 seconds.
	Timeout time.Duration
}

// Server is an S3 gateway.
type Server struct {
	config                    Config
	store                     Store
	http                      *fasthttp.Server
	extraHandler              fasthttp.RequestHandler
	memory                    resourcePool
	workMemory                resourcePool
	changePages, presentPages *sched.Semaphore
	connections               resourcePool
	admissionQueue            admissionQueue
	puts, reads               admission.SlideLimiter
	readDelays                readDelays
	backlog                   admission.Backlog
	credentials               credentialSource
	// corsCache maps a bucket name to its *corsConfiguration.
	corsCache sync.Map
	// openConnections has each *connection as a key, until its last request has been recorded.
	openConnections sync.Map
	// attached is set once store and credentials may be used.
	attached       sched.Event
	requestCounts  requestCounts
	responses      responseLog
	responseCopies responseCopies
	loadBalancers  loadBalancers
	isShuttingDown atomic.Bool
}

// NewServer returns a Server. It starts no background work.
func NewServer(config Config) *Server {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Timeout = cmp.Or(config.Timeout, defaultTimeout)
	config.MaxConnections = cmp.Or(config.MaxConnections, defaultMaxConnections)
	config.MemoryLimit = cmp.Or(config.MemoryLimit, defaultMemoryLimit)
	config.Domains = slices.Concat(config.Domains, []string{"localhost"})
	if config.TLS != nil {
		config.TLS = config.TLS.Clone()
		config.TLS.NextProtos = []string{"http/1.1"}
		// Small records let a browser parse a page early, but a tile is used whole, and each record would be a packet.
		config.TLS.DynamicRecordSizingDisabled = true
	}
	if config.GetTime == nil {
		config.GetTime = time.Now
	}
	if config.HasCurrentCredentials == nil {
		config.HasCurrentCredentials = func() bool { return true }
	}
	if config.GetNodeID == nil {
		config.GetNodeID = func() clustermap.NodeID { return 0 }
	}
	if config.ExtraHandler == nil {
		config.ExtraHandler = http.NotFoundHandler()
	}
	server := &Server{
		config:       config,
		presentPages: sched.NewSemaphore(sched.Real{}, maxChangePageCount),
		changePages:  sched.NewSemaphore(sched.Real{}, maxChangePageCount),
		credentials:  credentialSource{isCurrent: config.HasCurrentCredentials},
		extraHandler: fasthttpadaptor.NewFastHTTPHandler(config.ExtraHandler),
	}
	server.reads.IsCongested, server.reads.TargetTime = config.IsCongested, readTargetTime
	if config.Client != nil {
		server.Attach(config.Client, config.Maps)
	}
	server.http = &fasthttp.Server{
		Handler:        server.handleRequest,
		ExpectHandler:  server.handleExpect,
		HeaderReceived: refuseOversizedEarly,
		ErrorHandler:   handleProtocolError,
		ConnState:      handleStateChange,
		Logger:         slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
		ReadTimeout:    config.Timeout,
		WriteTimeout:   config.Timeout,
		IdleTimeout:    idleTimeout,

		ReadBufferSize:  maxHeaderSize,
		WriteBufferSize: writeBufferSize,
		// With streaming, this limits only how much of a body is read before the handler runs.
		MaxRequestBodySize:           1,
		StreamRequestBody:            true,
		DisablePreParseMultipartForm: true,
		SecureErrorLogMessage:        true,
		NoDefaultServerHeader:        true,
		NoDefaultContentType:         true,
		LazyRequestTime:              true,
	}
	return server
}

// Attach supplies the Client and the Maps that Config lacked. Until then the server answers only
// under ExtraPathPrefix, and holds other requests for at most Config.Timeout.
func (s *Server) Attach(store Store, maps clustermap.Source) {
	s.store, s.credentials.maps = store, maps
	s.attached.Set()
}

// Serve serves the connections of a TCP listener until it is closed, and then returns nil.
func (s *Server) Serve(tcpListener net.Listener) error {
	return s.http.Serve(&listener{Listener: tcpListener, server: s})
}

// handleExpect answers "Expect: 100-continue" with 100, or with the request's error.
func (s *Server) handleExpect(exchange *fasthttp.RequestCtx) int {
	current := &exchange.Conn().(*connection).request
	if err := current.runStep(exchange, (*request).prepare); err != nil {
		current.recordOutcome(err)
		return exchange.Response.StatusCode()
	}
	current.isPrepared = true
	return http.StatusContinue
}

func (s *Server) handleRequest(exchange *fasthttp.RequestCtx) {
	current := &exchange.Conn().(*connection).request
	var err error
	if !current.isPrepared {
		err = current.runStep(exchange, (*request).prepare)
	}
	current.isPrepared = false
	if err == nil && current.operation.handle == nil {
		current.connection.startRead(exchange)
	} else {
		current.serve(exchange, err)
	}
	if s.isShuttingDown.Load() {
		exchange.SetConnectionClose()
	}
	current.connection.noteAnswer(exchange)
	// This also makes the HTTP server flush the response, which a pipelined request's probe must follow.
	_ = exchange.SetWriteDeadline(time.Now().Add(s.config.Timeout)) // The write reports a closed socket.
}

// serve runs the operation, unless its preparation has failed with err.
func (r *request) serve(exchange *fasthttp.RequestCtx, err error) {
	if err == nil {
		err = r.runStep(exchange, r.operation.handle)
		r.connection.releaseWorkMemory()
	}
	r.recordOutcome(err)
	if err == nil && r.connection.isAdmitted {
		r.connection.markActive()
	}
}

var errPanicked = errors.New("the gateway failed; see its log")

// runRecovering returns the error of task, or errPanicked. A panic then fails only one request.
func (s *Server) runRecovering(task func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			s.config.Logger.Error("S3 request panicked", "cause", cause, "stack", string(debug.Stack()))
			err = errPanicked
		}
	}()
	return task()
}

// runStep runs step, and writes its error as the response.
func (r *request) runStep(exchange *fasthttp.RequestCtx, step func(*request) error) error {
	preventClockCorrection(exchange)
	r.exchange = exchange
	err := r.server.runRecovering(func() error { return step(r) })
	if errors.Is(err, errPanicked) {
		exchange.SetConnectionClose()
	}
	if err != nil {
		writeError(exchange, err)
	}
	r.restrictCaching()
	return err
}

// prepare does everything that needs only the headers, and sets r.operation.
func (r *request) prepare() error {
	r.connection.confirmResponse()
	// The first byte may be a line break that an earlier call has left, so only the last read shows that the call has begun.
	r.connection.arrival.readAt = r.connection.socket.lastArrival.readAt
	r.connection.hasUnreadBody.Store(hasBody(&r.exchange.Request.Header))
	r.exchange.Response.Header.DisableNormalizing()
	if err := r.parse(); err != nil {
		return err
	}
	if r.isExtraPath() {
		r.operation = &operation{handle: (*request).serveExtraPath}
		return nil
	}
	return r.admit()
}

func hasBody(header *fasthttp.RequestHeader) bool {
	return header.ContentLength() > 0 || header.ContentLength() == chunkedLength
}

// admit is the part of prepare for a parsed S3 request.
func (r *request) admit() error {
	if attached := &r.server.attached; !attached.IsSet() && !attached.Wait(r.connection.ctx, sched.Real{}, r.server.config.Timeout) {
		return errStarting
	}
	if r.Method == http.MethodOptions {
		r.operation = &operation{handle: (*request).answerPreflight}
		return nil
	}
	r.applyCORS(r.Method, "")
	for _, step := range [...]func(*request) error{
		(*request).checkOverload, (*request).authenticate, (*request).noteSignatureAge,
		(*request).reportWriteArrival, (*request).admitConnection,
		(*request).checkHeaders, (*request).route, (*request).authorize, (*request).setLeaderHint, (*request).parseTicket,
		(*request).identifyWrite, (*request).prepareBody,
	} {
		if err := step(r); err != nil {
			return err
		}
	}
	return nil
}

func (r *request) isExtraPath() bool {
	return r.HostBucket == "" && (strings.HasPrefix(r.Path, ExtraPathPrefix) || r.Path == ExtraPathPrefix[:len(ExtraPathPrefix)-1])
}

func (r *request) serveExtraPath() error {
	if r.connection.hasUnreadBody.Load() || !r.isRead() {
		return errMethodNotAllowed
	}
	if r.Path == readinessPath {
		r.server.loadBalancers.recordProbe(&r.connection.socket)
	}
	r.server.extraHandler(r.exchange)
	return nil
}

func handleProtocolError(exchange *fasthttp.RequestCtx, err error) {
	exchange.Conn().(*connection).hasUnreadBody.Store(true)
	var smallBuffer *fasthttp.ErrSmallBuffer
	if errors.As(err, &smallBuffer) {
		writeError(exchange, newBadRequest("RequestHeaderSectionTooLarge", "the request headers exceed %d bytes", maxHeaderSize))
		return
	}
	writeError(exchange, convertReadError(fmt.Errorf("read the request: %w", err), "BadRequest"))
}
