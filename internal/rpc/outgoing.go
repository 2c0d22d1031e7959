package rpc

import (
	"bytes"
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
	// pingDelay is how long a call waits without traffic from the peer before a ping is sent.
	pingDelay = 100 * time.Millisecond
	// A connection without a waiting call is checked only when it is used: by a ping after
	// lazyPingDelay without traffic from the peer, which then has lazyPingTimeout to answer.
	lazyPingDelay   = 2 * time.Second
	lazyPingTimeout = 2 * SilenceTimeout

	maxQueuedRequestBytes = 256 << 20
	maxQueuedMessageBytes = 32 << 20
	// responseSizeSmoothing is about the number of responses in meanResponseSize.
	responseSizeSmoothing = 16
)

var (
	// errConnectionClosed means that a call was not queued, and needs a new connection.
	errConnectionClosed = errors.New("connection is closed")
	errPeerSilent       = errors.New("peer is silent")
	errConnectionIdle   = errors.New("connection is idle")
)

var pendingCalls = sync.Pool{New: func() any { return &pendingCall{done: make(chan struct{}, 1)} }}

// pendingCall is finished by whoever removes it from its connection.
type pendingCall struct {
	startedAt, timeout time.Duration
	// buffers is nil unless the response's memory will be reused.
	buffers *ResponseBuffers
	// handler is nil if a task waits for done.
	handler  ResponseHandler
	done     chan struct{}
	response []byte
	err      error
}

// finish calls the handler, if there is one, so it must not be called with a mutex held.
func (c *pendingCall) finish(response []byte, err error) {
	if handler := c.handler; handler != nil {
		c.release()
		handler(response, err)
		return
	}
	c.response, c.err = response, err
	c.done <- struct{}{}
}

func (c *pendingCall) release() {
	c.buffers, c.handler, c.response, c.err = nil, nil, nil, nil
	pendingCalls.Put(c)
}

// outgoingConnection is the dialer's side. It accepts frames while it is still connecting.
type outgoingConnection struct {
	endpoint   *Endpoint
	writer     frameWriter
	cancelDial context.CancelFunc
	isClosed   atomic.Bool
	// heardAt is when bytes last arrived, or when dialing started.
	heardAt atomic.Int64
	// meanResponseSize is a moving average, which only the reader changes.
	meanResponseSize atomic.Int64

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
	// sweptBatchCount is the writer's batchCount at the last sweep.
	sweptBatchCount int64
	dialError       error
	closedAt        time.Duration
}

func openConnection(endpoint *Endpoint, address string) *outgoingConnection {
	ctx, cancel := context.WithCancel(context.Background())
	c := &outgoingConnection{endpoint: endpoint, cancelDial: cancel, calls: map[uint32]*pendingCall{}}
	c.writer.onError = c.close
	c.recordRead(false)
	go func() {
		socket, err := c.dial(ctx, address)
		if err == nil {
			if c.setSocket(socket) {
				err = socket.readFrames(&frameParser{receiver: c})
			}
			socket.close()
		}
		c.close(err)
	}()
	return c
}

func (c *outgoingConnection) dial(ctx context.Context, address string) (*socket, error) {
	dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: keepAliveIdle}
	stream, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		// Not wrapped, because a dial timeout matches context.DeadlineExceeded.
		return nil, errors.New(err.Error())
	}
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	socket, err := c.authenticate(stream.(*net.TCPConn), address)
	if err != nil {
		stream.Close()
	}
	return socket, err
}

func (c *outgoingConnection) authenticate(tcp *net.TCPConn, address string) (*socket, error) {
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
	secret := cmp.Or(c.endpoint.getNodeSecrets()[0], config.SecretKey)
	if err := authenticateAsDialer(socket.getStream(), config.AccessKey, secret, func() { c.recordRead(false) }); err != nil {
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

func (c *outgoingConnection) closeIfIdle() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.calls) == 0 && getMonotonicTime()-c.usedAt >= idleTimeout {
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
	} else {
		c.idleTimer.Stop()
	}
	socket, calls := c.socket, c.calls
	c.calls = nil
	go func() {
		// Once the socket is closed, no write reads the bodies of the calls.
		if socket != nil {
			socket.close()
		}
		for _, call := range calls {
			call.finish(nil, err)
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

// recordUse closes the connection if the answer to a ping is overdue. It requires c.mutex.
func (c *outgoingConnection) recordUse(now time.Duration) {
	c.usedAt = now
	if c.pingedAt > c.getHeardAt() && now-c.pingedAt >= lazyPingTimeout && len(c.calls) == 0 {
		c.closeLocked(errPeerSilent)
	}
}

// startPing reports whether the caller must send a ping, because none is outstanding. It requires
// c.mutex.
func (c *outgoingConnection) startPing(now time.Duration) bool {
	if c.socket == nil || c.pingedAt > c.getHeardAt() {
		return false
	}
	c.pingedAt = now
	return true
}

func (c *outgoingConnection) getHeardAt() time.Duration { return time.Duration(c.heardAt.Load()) }

func (c *outgoingConnection) sendPing() { c.writer.writeFrame(frameHeader{kind: framePing}, nil, 0) }

func (c *outgoingConnection) send(header frameHeader, body [][]byte) bool {
	now := getMonotonicTime()
	c.mutex.Lock()
	c.recordUse(now)
	needsPing := now-c.getHeardAt() >= lazyPingDelay && c.startPing(now)
	c.mutex.Unlock()
	isAccepted := !c.isClosed.Load() && c.writer.hasRoom(header.size, maxQueuedMessageBytes)
	if isAccepted {
		c.writer.writeFrame(header, body, 0)
	}
	if needsPing {
		c.sendPing()
	}
	return isAccepted
}

func (c *outgoingConnection) call(ctx context.Context, header frameHeader, timeout time.Duration, body [][]byte) ([]byte, error) {
	call := pendingCalls.Get().(*pendingCall)
	defer call.release()
	call.timeout, call.buffers = timeout, findResponseBuffers(ctx, header.method)
	if err := c.sendRequest(call, &header, body); err != nil {
		return nil, err
	}
	if cancelled := ctx.Done(); cancelled == nil {
		<-call.done
	} else {
		select {
		case <-call.done:
		case <-cancelled:
			if c.removeCall(header.callID) != nil {
				return nil, ctx.Err()
			}
			<-call.done
		}
	}
	call.buffers.add(call.response)
	return call.response, call.err
}

// startCall calls handler unless it returns an error.
func (c *outgoingConnection) startCall(header frameHeader, timeout time.Duration, handler ResponseHandler, body [][]byte) error {
	call := pendingCalls.Get().(*pendingCall)
	call.timeout, call.handler = timeout, handler
	err := c.sendRequest(call, &header, body)
	if err != nil {
		call.release()
	}
	return err
}

func (c *outgoingConnection) sendRequest(call *pendingCall, header *frameHeader, body [][]byte) error {
	call.startedAt = getMonotonicTime()
	callCount, err := c.addCall(call, header)
	if err == nil {
		c.writer.writeFrame(*header, body, callCount)
	}
	return err
}

// addCall sets the call ID of header, and returns the number of waiting calls.
func (c *outgoingConnection) addCall(call *pendingCall, header *frameHeader) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordUse(call.startedAt)
	if c.isClosed.Load() {
		return 0, errConnectionClosed
	}
	if !c.writer.hasRoom(header.size, maxQueuedRequestBytes) {
		return 0, ErrOverloaded
	}
	if len(c.calls) == 0 {
		c.silence, c.silenceCheckedAt = 0, call.startedAt
	}
	c.nextCallID++
	c.calls[c.nextCallID], header.callID = call, c.nextCallID
	if !c.isSwept {
		c.isSwept = true
		c.endpoint.sweeper.addConnection(c)
	}
	return len(c.calls), nil
}

// estimateResponseBacklog returns the expected size of the responses to the waiting calls.
func (c *outgoingConnection) estimateResponseBacklog() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return int64(len(c.calls)) * c.meanResponseSize.Load()
}

func (c *outgoingConnection) removeCall(callID uint32) *pendingCall {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call := c.calls[callID]
	delete(c.calls, callID)
	return call
}

// sweepCalls applies timeouts and SilenceTimeout, and reports whether calls remain.
func (c *outgoingConnection) sweepCalls(now time.Duration) (hasCalls, needsPing bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if heardAt := c.getHeardAt(); heardAt > c.silenceCheckedAt {
		c.silence, c.silenceCheckedAt = 0, heardAt
	}
	// A late sweep means that this process was paused or starved, which is not the peer's silence.
	if !c.isStalledLocally() {
		c.silence += min(max(now-c.silenceCheckedAt, 0), 2*sweepInterval)
	}
	c.silenceCheckedAt = now
	hadCalls := len(c.calls) > 0
	if hadCalls && c.silence >= SilenceTimeout {
		c.closeLocked(errPeerSilent)
	}
	hasTimedOut := false
	for callID, call := range c.calls {
		if now-call.startedAt >= call.timeout {
			hasTimedOut = true
			delete(c.calls, callID)
			go call.finish(nil, ErrTimeout)
		}
	}
	needsPing = hadCalls && (c.silence >= pingDelay || hasTimedOut) && c.startPing(now)
	c.isSwept = len(c.calls) > 0
	return c.isSwept, needsPing
}

// isStalledLocally reports whether a silent connection waits for its own reader or writer. Timers,
// and so the sweeps, overtake the run queue of an overloaded process. It requires c.mutex.
func (c *outgoingConnection) isStalledLocally() bool {
	previousCount := c.sweptBatchCount
	if c.sweptBatchCount = c.writer.batchCount.Load(); c.socket == nil || c.silence < pingDelay {
		return false
	}
	isReadable, isWritable := c.socket.getReadiness()
	return isReadable || isWritable && c.sweptBatchCount == previousCount && c.writer.queuedSize.Load() > 0
}

func (c *outgoingConnection) admitFrame(header frameHeader) (bool, error) {
	if header.kind < framePong || header.kind > frameDenied {
		return false, fmt.Errorf("unexpected frame of kind %d from an acceptor", header.kind)
	}
	return header.kind != framePong, nil
}

func (c *outgoingConnection) getBodyBuffer(header frameHeader) []byte {
	c.mutex.Lock()
	call := c.calls[header.callID]
	isPooled := call != nil && (call.buffers != nil || call.handler != nil)
	c.mutex.Unlock()
	if !isPooled {
		return nil
	}
	return getPooledBuffer(header.size)
}

// takeAnsweredCall returns nil if the call has ended already.
func (c *outgoingConnection) takeAnsweredCall(header frameHeader) *pendingCall {
	c.meanResponseSize.Add((int64(header.size) - c.meanResponseSize.Load()) / responseSizeSmoothing)
	return c.removeCall(header.callID)
}

func (c *outgoingConnection) inspectFrame(header frameHeader, body []byte) {
	call := c.takeAnsweredCall(header)
	switch {
	case call == nil:
		return
	case call.buffers != nil:
		body = append(getPooledBuffer(len(body))[:0], body...)
	case call.handler == nil:
		body = bytes.Clone(body)
	}
	call.finish(convertReply(header.kind, body))
}

func (c *outgoingConnection) receiveFrame(header frameHeader, body []byte) {
	switch call := c.takeAnsweredCall(header); {
	case call == nil:
	case call.handler == nil:
		call.finish(convertReply(header.kind, body))
	case len(body) > readBufferSize:
		// The handler takes time in proportion to the body, and other responses wait behind it.
		go call.finishAndRecycle(header.kind, body)
	default:
		call.finishAndRecycle(header.kind, body)
	}
}

// finishAndRecycle requires a handler, and takes body from getPooledBuffer.
func (c *pendingCall) finishAndRecycle(kind frameKind, body []byte) {
	c.finish(convertReply(kind, body))
	putPooledBuffer(body)
}

func (c *outgoingConnection) recordRead(bool) { c.heardAt.Store(int64(getMonotonicTime())) }
