package s3

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"stripeseal/client"
	"stripeseal/internal/rawsocket"
	"stripeseal/internal/router"
	"stripeseal/internal/sigv4"
)

const (
	lingerTimeout = 2 * time.Second
	// A body of up to unreservedSize bytes is bounded by Config.MaxConnections alone.
	unreservedSize = 64 << 10
)

// listener attaches a connection's state to every accepted socket.
type listener struct {
	net.Listener
	server *Server
}

func (l *listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	socket, err := rawsocket.NewConn(accepted.(*net.TCPConn))
	if err != nil {
		_ = accepted.Close()
		return nil, err
	}
	result := &connection{}
	result.Conn, result.socket.Conn = &result.socket, socket
	if l.server.config.TLS != nil {
		result.Conn = tls.Server(&result.socket, l.server.config.TLS)
	}
	result.ctx = router.WithCaller(context.Background(), &result.callerStream)
	result.readContext = client.WithBuffer(context.Background(), &result.readBuffer)
	result.request = request{server: l.server, connection: result}
	result.handleTile = result.finishGet
	return result, nil
}

// connection is the state that the sequential requests of one socket reuse.
type connection struct {
	callerStream
	// readContext is for a tile that is needed only until the response has been sent.
	readContext context.Context
	readBuffer  client.Buffer
	// ctx is passed to the other client calls. It stops a write whose caller has closed the socket.
	ctx          context.Context
	verifier     sigv4.Verifier
	request      request
	reservedSize int64
	// hasUnreadBody is atomic because a shutdown closes idle connections from another goroutine.
	hasUnreadBody atomic.Bool

	// isIdle means that the HTTP server has answered a request, and has no byte of the next.
	isIdle bool
	// handleTile is finishGet, allocated once.
	handleTile func(*client.Result)
	// responseMutex is held from startGet until endResponse. Meanwhile request belongs to finishGet.
	responseMutex sync.Mutex
	responseError error
}

// Close first discards the rest of a refused body. Closing with unread data sends a reset, and
// a caller that is still sending would report that instead of the error response.
func (c *connection) Close() error {
	_ = c.waitForResponse() // A shutdown takes the connection for idle after startGet.
	if c.hasUnreadBody.Load() && c.SetDeadline(time.Now().Add(lingerTimeout)) == nil {
		_ = c.Conn.(interface{ CloseWrite() error }).CloseWrite()
		_, _ = io.Copy(io.Discard, c.Conn)
	}
	return c.Conn.Close()
}

// reserveMemory counts size bytes against Config.MemoryLimit until the response has been sent.
// It waits for at most timeout.
func (c *connection) reserveMemory(size int64, timeout time.Duration) error {
	if size <= unreservedSize {
		return nil
	}
	if memory := c.request.server.memory; !memory.TryAcquire(size) {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		if memory.Acquire(ctx, size) != nil {
			return errMemoryExhausted
		}
	}
	c.reservedSize += size
	return nil
}

func handleStateChange(accepted net.Conn, state fasthttp.ConnState) {
	current := accepted.(*connection)
	if current.isIdle = state == fasthttp.StateIdle; current.isIdle {
		current.hasUnreadBody.Store(false)
	}
	current.readBuffer.Release()
	current.releaseMemory()
}

func (c *connection) releaseMemory() {
	if c.reservedSize > 0 {
		c.request.server.memory.Release(c.reservedSize)
		c.reservedSize = 0
	}
}
