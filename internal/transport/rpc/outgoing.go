package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	dialTimeout = 2 * time.Second
	redialDelay = 50 * time.Millisecond
	idleTimeout = 2 * time.Minute

	maxQueuedMessageBytes = 32 << 20
)

var (
	// errConnectionClosed means that a call was not queued, and needs a new connection.
	errConnectionClosed = errors.New("connection is closed")
	errSecretReplaced   = errors.New("node secret was replaced")
	errPeerUnresponsive = errors.New("peer is unresponsive")
	errConnectionIdle   = errors.New("connection is idle")
)

// outgoingConnection is the side that sends requests and messages. It accepts frames while it is still connecting.
type outgoingConnection struct {
	endpoint *Endpoint
	// secret is the one that both sides prove.
	secret     string
	writer     *frameWriter
	cancelDial context.CancelFunc
	isClosed   atomic.Bool
	// lastReceivedAt is when bytes last arrived, or when dialing started.
	lastReceivedAt atomic.Int64
	// isReceiving means that a frame has arrived in part.
	isReceiving atomic.Bool
	// excludesTransfers stops the timeouts of calls while frames are in transit. The link of a client may be slow.
	excludesTransfers bool
	// meanResponseSize is a moving average, which only the reader changes.
	meanResponseSize atomic.Int64

	// isAccepted means that the peer has dialed the socket. See sharing.go for it and the next three fields.
	isAccepted bool
	hasSentID  atomic.Bool
	// peerID is 0 until the peer has sent its ID.
	peerID atomic.Uint64
	// replacement is nil, or the accepted connection that carries all further frames.
	replacement atomic.Pointer[outgoingConnection]

	mutex sync.Mutex
	// socket is nil until the handshake is complete.
	socket     *socket
	calls      map[uint32]*pendingCall
	nextCallID uint32
	idleTimer  *time.Timer
	usedAt     time.Duration
	pingedAt   time.Duration
	isSwept    bool
	// silence is how long calls have waited without traffic, as of silenceCheckedAt.
	silence, silenceCheckedAt time.Duration
	// answeredQueuedAt is the latest getQueuedAt of an answered call. All responses from before then have arrived.
	answeredQueuedAt time.Duration
	// sweptBatchCount is the writer's batchCount at the last sweep.
	sweptBatchCount int64
	dialError       error
	closedAt        time.Duration
}

func openConnection(endpoint *Endpoint, address, secret string) *outgoingConnection {
	ctx, cancel := context.WithCancel(context.Background())
	c := &outgoingConnection{endpoint: endpoint, secret: secret, cancelDial: cancel, calls: map[uint32]*pendingCall{}}
	c.excludesTransfers = endpoint.config.AccessKey != ""
	c.writer = endpoint.newWriter(c.close)
	endpoint.traffic.dialCount.Add(1)
	c.recordRead(false)
	go func() {
		socket, err := c.dial(ctx, address)
		switch {
		case err != nil:
			c.close(err)
		case c.setSocket(socket):
			(&duplexReceiver{endpoint: endpoint, outgoing: c}).readFrames(socket)
		default:
			socket.close()
		}
	}()
	return c
}

func (c *outgoingConnection) dial(ctx context.Context, address string) (*socket, error) {
	socket, err := c.dialVersion(ctx, address, offeredVersion)
	if !errors.Is(err, errNoVerdict) {
		return socket, err
	}
	// A node of release 1 gives no reason, so it is recognized by accepting only protocolVersion.
	probe, probeErr := c.dialVersion(ctx, address, protocolVersion)
	if probeErr != nil {
		return nil, err
	}
	probe.close()
	if socket, err = c.dialVersion(ctx, address, offeredVersion); errors.Is(err, errNoVerdict) {
		return nil, ErrVersion1Peer
	}
	return socket, err
}

func (c *outgoingConnection) dialVersion(ctx context.Context, address string, version byte) (*socket, error) {
	dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: keepAliveIdle}
	stream, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		// Not wrapped, because a dial timeout matches context.DeadlineExceeded.
		return nil, errors.New(err.Error())
	}
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	socket, err := c.authenticate(stream.(*net.TCPConn), address, version)
	if err != nil {
		stream.Close()
	}
	return socket, err
}

func (c *outgoingConnection) authenticate(tcp *net.TCPConn, address string, version byte) (*socket, error) {
	config := &c.endpoint.config
	if err := tcp.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	var stream *tlsStream
	if config.TLS != nil {
		host, _, _ := net.SplitHostPort(address) // The dial has validated address.
		tlsConfig := config.TLS.Clone()
		tlsConfig.ServerName = cmp.Or(tlsConfig.ServerName, host)
		stream = newTLSStream(tcp, tls.Client, tlsConfig)
		if err := stream.session.Handshake(); err != nil {
			return nil, fmt.Errorf("TLS handshake: %w", err)
		}
		c.recordRead(false)
	}
	socket, err := newSocket(tcp, stream)
	if err != nil {
		return nil, err
	}
	if err := authenticateAsDialer(socket.getStream(), version, config.AccessKey, c.secret, func() { c.recordRead(false) }); err != nil {
		return nil, err
	}
	c.recordRead(false)
	return socket, socket.endHandshake()
}

func (c *outgoingConnection) setSocket(socket *socket) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed.Load() {
		return false
	}
	c.socket, c.idleTimer = socket, time.AfterFunc(idleTimeout, c.closeIfIdle)
	c.writer.start(socket)
	return true
}

// closeIfIdle spares a connection that either node may be using as a shared one.
func (c *outgoingConnection) closeIfIdle() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.calls) == 0 && !c.hasSentID.Load() && getMonotonicTime()-c.usedAt >= idleTimeout {
		c.closeLocked(errConnectionIdle)
	} else if !c.isClosed.Load() {
		c.idleTimer.Reset(idleTimeout)
	}
}

// close fails all calls, and never blocks.
func (c *outgoingConnection) close(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeLocked(cause)
}

func (c *outgoingConnection) closeLocked(cause error) {
	if c.isClosed.Swap(true) {
		return
	}
	c.cancelDial()
	c.writer.close()
	err := fmt.Errorf("%w: %w", ErrConnectionLost, cause)
	if c.socket == nil {
		if err = cause; !errors.Is(cause, ErrDenied) {
			err = fmt.Errorf("%w: %w", ErrNotSent, cause)
		}
		c.dialError, c.closedAt = err, getMonotonicTime()
	} else if c.idleTimer != nil {
		c.idleTimer.Stop()
	}
	socket, calls := c.socket, c.calls
	c.calls = nil
	go func() {
		if replacement := c.replacement.Load(); replacement != nil {
			replacement.close(cause)
		}
		// Once the socket is closed, no write reads the bodies of the calls.
		if socket != nil {
			if errors.Is(cause, errConnectionReset) || errors.Is(cause, errPeerUnresponsive) {
				discardUnsentOnClose(socket.tcp)
			}
			socket.close()
		}
		for _, call := range calls {
			if socket != nil && call.transferTime > 0 {
				call.finish(nil, &TransferError{err, call.transferTime})
			} else {
				call.finish(nil, err)
			}
		}
	}()
}

func (c *outgoingConnection) getRecentDialError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if getMonotonicTime()-c.closedAt >= redialDelay {
		return nil
	}
	return c.dialError
}

func (c *outgoingConnection) send(header frameHeader, body [][]byte) bool {
	now := getMonotonicTime()
	c.mutex.Lock()
	c.recordUse(now)
	needsPing := now-c.getLastReceivedAt() >= lazyPingDelay && c.startPing(now)
	c.mutex.Unlock()
	isAccepted := !c.isClosed.Load() && c.writer.hasCapacity(header.size, maxQueuedMessageBytes)
	if isAccepted {
		c.writer.writeFrame(header, body, 0)
	}
	if needsPing {
		c.sendPing()
	}
	return isAccepted
}
