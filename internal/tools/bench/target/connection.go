package target

import (
	"errors"
	"net"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"

	"stripeseal/internal/transport/rawsocket"
)

// idleCheckTime is the idle time after which a connection is checked before it is used again.
const idleCheckTime = 500 * time.Millisecond

var errClosedWhileIdle = errors.New("the server has closed the idle connection")

// connection sends no request after the server has closed it. Unlike net/http, fasthttp does not watch idle connections.
type connection struct {
	*rawsocket.Conn
	// lastReadTime is zero after a write.
	lastReadTime time.Time
}

func dialEndpoint(address string) (net.Conn, error) {
	socket, err := fasthttp.DialDualStack(address)
	if err != nil {
		return nil, err
	}
	conn, err := rawsocket.NewConn(socket.(*net.TCPConn))
	return &connection{Conn: conn}, err
}

// Read implements net.Conn.
func (c *connection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.lastReadTime = time.Now()
	return size, err
}

// Write implements net.Conn.
func (c *connection) Write(buffer []byte) (int, error) {
	wasIdle := !c.lastReadTime.IsZero() && time.Since(c.lastReadTime) > idleCheckTime
	c.lastReadTime = time.Time{}
	if wasIdle && c.isReadable() {
		return 0, errClosedWhileIdle
	}
	return c.Conn.Write(buffer)
}

// isReadable reports a FIN, a reset or a TLS alert. It consumes one byte.
func (c *connection) isReadable() bool {
	var errno syscall.Errno
	err := c.Control(func(descriptor uintptr) { _, errno = rawsocket.Receive(descriptor, make([]byte, 1)) })
	return err != nil || errno != syscall.EAGAIN
}
