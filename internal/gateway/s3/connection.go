package s3

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"stripeseal/internal/cluster/router"
	"stripeseal/internal/gateway/sigv4"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rawsocket"
)

const (
	// A closing connection discards a refused body for lingerTimeout. It repeats that up to
	// maxLingerCount times while each period brings minLingerBytes.
	lingerTimeout    = 2 * time.Second
	maxLingerCount   = 8
	minLingerBytes   = 256 << 10
	acceptRetryDelay = 100 * time.Millisecond
)

// listener attaches a connection's state to every accepted socket.
type listener struct {
	net.Listener
	server *Server
}

// acceptSocket retries until the listener is closed, because any error ends the HTTP server.
func (l *listener) acceptSocket() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err == nil || errors.Is(err, net.ErrClosed) {
			return accepted, err
		}
		l.server.config.Logger.Warn("cannot accept an S3 connection", "error", err)
		time.Sleep(acceptRetryDelay)
	}
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.acceptSocket()
		if err != nil {
			return nil, err
		}
		socket, err := rawsocket.NewConn(accepted.(*net.TCPConn))
		if err != nil {
			_ = accepted.Close()
			return nil, err
		}
		if !l.server.isAbandoned(socket) {
			return l.newConnection(socket), nil
		}
		_ = socket.Close()
	}
}

func (l *listener) newConnection(socket *rawsocket.Conn) *connection {
	result := &connection{}
	result.Conn, result.socket.Conn = &result.socket, socket
	if l.server.config.TLS != nil {
		result.Conn, result.socket.records = tls.Server(&result.socket, l.server.config.TLS), &recordTracker{}
	}
	withOrigin := protocol.WithReadOrigin(context.Background(), &result.readOrigin)
	result.ctx = router.WithWriteOptions(withOrigin, &result.writeOptions)
	result.request = request{server: l.server, connection: result}
	result.handleResult = result.finishRead
	l.server.openConnections.Store(result, nil)
	result.source = getSourceNetwork(socket.RemoteAddr())
	result.queueEntry = l.server.admissionQueue.add(result, result.source, l.server.getConnectionLimit())
	return result
}

// connection is the state that the sequential requests of one socket reuse.
type connection struct {
	callerStream
	connectionUsage
	deferredResponse
	// readOrigin has the credential of the current request, which is charged for its reads and memory.
	readOrigin protocol.ReadOrigin
	// writeOptions is that of the current request, if it is a write.
	writeOptions router.WriteOptions
	// ctx is passed to client calls. It stops a write whose caller has closed the socket.
	ctx      context.Context
	verifier sigv4.Verifier
	request  request
	// lastResponse is nil unless the server's responseLog has the connection's last response.
	lastResponse atomic.Pointer[loggedResponse]
	// hasUnreadBody is atomic because a shutdown closes idle connections from another goroutine.
	hasUnreadBody atomic.Bool

	// readDeadline waits for the next Read. Most of them are replaced before one.
	readDeadline       time.Time
	hasNewReadDeadline bool
	// hasInput means that the HTTP server has received a byte.
	hasInput bool
	// hasStreamed means that the handler has started to send the response itself.
	hasStreamed bool
}

// Close first discards the rest of a refused body. Closing with unread data sends a reset, and
// a caller that is still sending would report that instead of the error response.
func (c *connection) Close() error {
	c.waitCount.Add(1)
	c.unsent.Wait() // The HTTP server takes the connection for idle after startRead.
	c.noteClose()
	if c.hasUnreadBody.Load() && c.SetDeadline(time.Now().Add(lingerTimeout)) == nil {
		_ = c.Conn.(interface{ CloseWrite() error }).CloseWrite()
		discardWhileFlowing(c.Conn)
	}
	return c.Conn.Close()
}

func discardWhileFlowing(conn net.Conn) {
	for range maxLingerCount {
		if conn.SetReadDeadline(time.Now().Add(lingerTimeout)) != nil {
			return
		}
		if size, err := io.Copy(io.Discard, conn); size < minLingerBytes || !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}

// Read ends a connection that has sent nothing without an error response. A pooled connection would
// take that for the response to its first request.
func (c *connection) Read(buffer []byte) (int, error) {
	c.waitCount.Add(1)
	defer c.waitCount.Add(-1)
	if c.hasNewReadDeadline {
		c.hasNewReadDeadline = false
		_ = c.socket.SetReadDeadline(c.readDeadline) // The read reports a closed socket.
	}
	size, err := c.Conn.Read(buffer)
	c.hasInput = c.hasInput || size > 0
	if err != nil && !c.hasInput {
		refusePlaintext(err)
		return 0, io.EOF
	}
	return size, err
}

// SetReadDeadline is for the goroutine that calls Read.
func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.readDeadline = deadline
	c.hasNewReadDeadline = true
	return nil
}

// SetWriteDeadline is for the HTTP server, which must not change the deadline of a deferred response.
func (c *connection) SetWriteDeadline(deadline time.Time) error {
	if c.isDeferred {
		return nil
	}
	return c.socket.SetWriteDeadline(deadline)
}

// Write drops the HTTP server's response if that is not the real one.
func (c *connection) Write(buffer []byte) (int, error) {
	if c.isDeferred || c.hasStreamed {
		return len(buffer), nil
	}
	c.waitCount.Add(1)
	defer c.waitCount.Add(-1)
	return c.callerStream.Write(buffer)
}

// sendBytes sends a part of a streamed response.
func (c *connection) sendBytes(buffers ...[]byte) error {
	c.markActive()
	c.waitCount.Add(1)
	defer c.waitCount.Add(-1)
	for _, buffer := range buffers {
		for part := range slices.Chunk(buffer, maxWriteSize) {
			_ = c.socket.SetWriteDeadline(time.Now().Add(c.request.server.config.Timeout)) // The write reports a closed socket.
			if _, err := c.callerStream.Write(part); err != nil {
				return fmt.Errorf("send the response: %w", err)
			}
		}
	}
	return nil
}

func handleStateChange(accepted net.Conn, state fasthttp.ConnState) {
	current := accepted.(*connection)
	if state == fasthttp.StateIdle {
		current.hasUnreadBody.Store(false)
		if current.isDeferred {
			return
		}
	}
	current.waitForDeferred()
	current.hasStreamed = false
	current.releaseMemory()
	if state == fasthttp.StateActive {
		current.request.noteArrival()
	}
	if state == fasthttp.StateClosed {
		current.releaseConnection()
		current.request.server.openConnections.Delete(current)
	}
}
