package faulttest

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"
)

// minProxiedTimeout is how long a caller behind a proxy must wait for its promise to hold.
const minProxiedTimeout = 100 * time.Millisecond

// proxiedConnection is what a gateway sees of a caller behind a proxy that hides its close: the
// connection stays open, and acknowledges all data.
type proxiedConnection struct {
	net.Conn
	deadline    time.Time
	hasTimedOut bool
}

func (c *proxiedConnection) SetDeadline(deadline time.Time) error {
	c.deadline = deadline
	return nil
}

// Write extends the deadline to minProxiedTimeout.
func (c *proxiedConnection) Write(buffer []byte) (int, error) {
	if err := c.extendDeadline(); err != nil {
		return 0, err
	}
	size, err := c.Conn.Write(buffer)
	if err != nil {
		return size, err
	}
	return size, c.extendDeadline()
}

func (c *proxiedConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.hasTimedOut = errors.Is(err, os.ErrDeadlineExceeded)
	return size, err
}

func (c *proxiedConnection) extendDeadline() error {
	return c.Conn.SetDeadline(time.Now().Add(max(time.Until(c.deadline), minProxiedTimeout)))
}

// Close leaves the socket open for requestTimeout, if the gateway owes a response.
func (c *proxiedConnection) Close() error {
	if !c.hasTimedOut || c.Conn.SetDeadline(time.Now().Add(requestTimeout)) != nil {
		return c.Conn.Close()
	}
	go func() {
		defer c.Conn.Close()
		_, _ = io.Copy(io.Discard, c.Conn)
	}()
	return nil
}

// supportsProxy reports whether the promise covers a proxiedConnection to the cluster: a network between
// it and a gateway can delay a request unnoticed for up to a second.
func (s *session) supportsProxy() bool {
	isRemote := func(address string) bool {
		parsed, err := netip.ParseAddrPort(address)
		return err != nil || !parsed.Addr().IsLoopback()
	}
	return !slices.ContainsFunc(s.target.S3Addresses, isRemote)
}
