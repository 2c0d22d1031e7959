package s3

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"stripeseal/client"
	"stripeseal/internal/protocol"
	"stripeseal/internal/rawsocket"
	"stripeseal/internal/router"
	"stripeseal/internal/sigv4"
)

const lingerTimeout = 2 * time.Second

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
	withOrigin := protocol.WithReadOrigin(context.Background(), &result.readOrigin)
	result.ctx = router.WithCaller(withOrigin, &result.callerStream)
	result.readContext = client.WithBuffer(withOrigin, &result.readBuffer)
	result.request = request{server: l.server, connection: result}
	result.handleTile = result.finishGet
	result.queueEntry = l.server.admissionQueue.add(result, l.server.config.MaxConnections)
	return result, nil
}

// connection is the state that the sequential requests of one socket reuse.
type connection struct {
	callerStream
	connectionUsage
	// readContext is for a tile that is needed only until the response has been sent.
	readContext context.Context
	readBuffer  client.Buffer
	// readOrigin has the credential of the current request, which is charged for its reads and memory.
	readOrigin protocol.ReadOrigin
	// ctx is passed to the other client calls. It stops a write whose caller has closed the socket.
	ctx      context.Context
	verifier sigv4.Verifier
	request  request
	// hasUnreadBody is atomic because a shutdown closes idle connections from another goroutine.
	hasUnreadBody atomic.Bool

	// isIdle means that the HTTP server has answered a request, and has no byte of the next.
	isIdle bool
	// hasInput means that the HTTP server has received a byte.
	hasInput bool
	// hasStreamed means that the handler has sent the response, so Write drops the HTTP server's.
	hasStreamed bool
	// handleTile is finishGet, allocated once.
	handleTile func(*client.Result)
	// responseMutex is held from startGet until endResponse. Meanwhile request belongs to finishGet.
	responseMutex sync.Mutex
	responseError error
}

// Close first discards the rest of a refused body. Closing with unread data sends a reset, and
// a caller that is still sending would report that instead of the error response.
func (c *connection) Close() error {
	c.waitCount.Add(1)
	_ = c.waitForResponse() // A shutdown takes the connection for idle after startGet.
	if c.hasUnreadBody.Load() && c.SetDeadline(time.Now().Add(lingerTimeout)) == nil {
		_ = c.Conn.(interface{ CloseWrite() error }).CloseWrite()
		_, _ = io.Copy(io.Discard, c.Conn)
	}
	return c.Conn.Close()
}

func (c *connection) Write(buffer []byte) (int, error) {
	if c.hasStreamed {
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
			_ = c.SetWriteDeadline(time.Now().Add(c.request.server.config.Timeout)) // The write reports a closed socket.
			if _, err := c.callerStream.Write(part); err != nil {
				return fmt.Errorf("send the response: %w", err)
			}
		}
	}
	return nil
}

func handleStateChange(accepted net.Conn, state fasthttp.ConnState) {
	current := accepted.(*connection)
	if current.isIdle = state == fasthttp.StateIdle; current.isIdle {
		current.hasUnreadBody.Store(false)
	}
	current.hasStreamed = false
	current.readBuffer.Release()
	current.releaseMemory()
	if state == fasthttp.StateClosed {
		current.releaseConnection()
	}
}
