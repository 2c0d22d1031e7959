package s3

import (
	"container/list"
	"net/netip"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/filelimit"
	"stripeseal/internal/base/sched"
)

const (
	// A body of up to unreservedSize bytes is bounded by Config.MaxConnections alone.
	unreservedSize = 64 << 10
	// maxOrdinarySize covers an image tile of 256 KiB in any encoding of the body.
	maxOrdinarySize = 320 << 10
)

// connectionUsage is what a connection holds of the server's pools, and whether it waits for its caller.
type connectionUsage struct {
	// source is a result of getSourceNetwork.
	source     netip.Prefix
	queueEntry *list.Element
	// isAdmitted means that the connection counts against Config.MaxConnections.
	isAdmitted   bool
	reservedSize int64
	workSize     int64
	// waitCount is positive while the connection does nothing but wait, usually for its caller.
	waitCount atomic.Int32
	// activeAt is when the gateway last worked on a request of the connection.
	activeAt atomic.Int64
}

func (u *connectionUsage) markActive() { u.activeAt.Store(int64(sched.Real{}.Now())) }

func (c *connection) getStallTime(now time.Duration) time.Duration {
	if c.waitCount.Load() <= 0 {
		return 0
	}
	progressAt := max(time.Duration(c.activeAt.Load()), c.socket.GetLastProgress())
	if now-progressAt >= stallTimeout {
		progressAt = max(progressAt, c.socket.getLastDelivery(now))
	}
	return now - progressAt
}

func (c *connection) getAccount() poolAccount {
	return poolAccount{c.readOrigin.AccessKey, c.source}
}

func (c *connection) evict() {
	// Close waits for the socket's reader and writer, and the caller holds a mutex.
	go func() { _ = c.socket.Close() }()
}

func (s *Server) getConnectionLimit() int {
	return filelimit.S3Connections.LimitCount(s.config.MaxConnections)
}

// admitConnection follows authentication. It moves the connection out of the admission queue.
func (r *request) admitConnection() error {
	server, current := r.server, r.connection
	current.markActive()
	if current.isAdmitted {
		return nil
	}
	if !server.connections.acquire(current, 1, int64(server.getConnectionLimit()), 2*stallTimeout) {
		return errTooManyConnections
	}
	current.isAdmitted = true
	current.markActive()
	server.admissionQueue.remove(current.queueEntry)
	return nil
}

// reserveRequestMemory counts size bytes against Config.MemoryLimit until the response has been sent.
func (c *connection) reserveRequestMemory(size int64) error {
	if size <= unreservedSize {
		return nil
	}
	// The request has had no effect yet, so it can yield its connection meanwhile.
	c.waitCount.Add(1)
	defer c.waitCount.Add(-1)
	return c.reserveMemory(size, c.request.server.config.MemoryLimit, reserveTimeout)
}

// reserveTileMemory is reserveRequestMemory for a tile that is loaded already, so waiting would not
// bound it. Its limit is higher, so that uploads cannot exclude reads.
func (c *connection) reserveTileMemory(size int64) error {
	if size <= unreservedSize {
		return nil
	}
	limit := c.request.server.config.MemoryLimit
	return c.reserveMemory(size, limit+limit/8, 0)
}

// reserveStreamMemory is reserveRequestMemory for a response that may have started. A refusal would
// cut it, so it has precedence over new requests, waits longer, and is not evicted meanwhile.
func (c *connection) reserveStreamMemory(size int64) error {
	config := &c.request.server.config
	return c.reserveMemory(size, config.MemoryLimit+config.MemoryLimit/8, config.Timeout)
}

// reserveMemory replaces limit by the highest one for an ordinary size, so that large bodies cannot
// exclude image tiles.
func (c *connection) reserveMemory(size, limit int64, timeout time.Duration) error {
	server := c.request.server
	if size <= maxOrdinarySize {
		limit = server.config.MemoryLimit + server.config.MemoryLimit/4
	}
	if !server.memory.acquire(c, size, limit, timeout) {
		return errMemoryExhausted
	}
	c.reservedSize += size
	c.markActive()
	return nil
}

func (c *connection) releaseMemory() {
	if c.reservedSize > 0 {
		c.request.server.memory.release(c, c.reservedSize)
		c.reservedSize = 0
	}
}

// releaseConnection follows Close.
func (c *connection) releaseConnection() {
	c.request.server.admissionQueue.remove(c.queueEntry)
	c.request.server.connections.release(c, 1)
}
