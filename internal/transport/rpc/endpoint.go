package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/wire"
)

const (
	// keepAliveIdle is long because a node has hundreds of idle connections. Pings detect failures.
	keepAliveIdle    = 2 * time.Minute
	acceptRetryDelay = 50 * time.Millisecond

	// One core copies all bytes of a connection. A Public call therefore uses the first of up to
	// maxParallelConnections that expects less than maxResponseBacklog bytes of responses.
	maxParallelConnections = 8
	maxResponseBacklog     = 512 << 10
)

var errEndpointClosed = errors.New("endpoint is closed")

var clockOrigin = time.Now()

func getMonotonicTime() time.Duration { return time.Since(clockOrigin) }

// Config configures an Endpoint. It has either a NodeSecret, or an AccessKey and a SecretKey.
type Config struct {
	// ListenAddress is empty for an endpoint that only calls others.
	ListenAddress string
	// AdvertisedAddress is the endpoint's address in calls. The default is the listener's.
	AdvertisedAddress string
	NodeSecret        string
	// AcceptedNodeSecret, if not empty, also authenticates dialing nodes, during a rotation.
	AcceptedNodeSecret string
	AccessKey          string
	SecretKey          string
	// LookupSecret returns the secret key of a client. It is called for every request of a client,
	// so that revocation applies to open connections, and must not block.
	LookupSecret func(accessKey string) (secretKey string, exists bool)
	// OnDenied, unless nil, is told of each handshake or request of a client that gets ErrDenied. It must not block.
	OnDenied func(sender Sender)
	// TLS, if not nil, applies to both accepted and dialed connections. Without it, peers are
	// authenticated, but traffic is neither encrypted nor protected from modification. If it has
	// ClientCAs, a dialing node needs a verified certificate as well as the node secret.
	TLS    *tls.Config
	Logger *slog.Logger
}

// Endpoint is the Server and Transport over TCP.
type Endpoint struct {
	dispatcher
	config Config
	// id is random and not 0. It identifies the process to the peers that share a connection with it.
	id       uint64
	listener net.Listener
	sweeper  sweeper
	loopback loopback
	traffic  trafficCounters

	mutex    sync.RWMutex
	outgoing map[connectionKey]*outgoingConnection
	// incoming has the node secret that each dialer has proven, or "" for a client.
	incoming map[net.Conn]string
	// shareable has the latest accepted connection of each peer with a lower id.
	shareable map[uint64]*outgoingConnection
	// nodeSecrets is the secret for dialing, and the one that is also accepted.
	nodeSecrets [2]string
	isClosed    bool
}

type connectionKey struct {
	address string
	isBulk  bool
	// index is 0 except for the additional connections of calls with large responses.
	index int
}

// NewEndpoint returns an Endpoint, which listens from now on if config has a ListenAddress.
func NewEndpoint(config Config) (*Endpoint, error) {
	switch {
	case config.NodeSecret == "" && (config.ListenAddress != "" || config.AccessKey == "" || config.SecretKey == ""):
		return nil, errors.New("a node needs a node secret, and a client an access key and a secret key")
	case config.NodeSecret != "" && config.AccessKey != "":
		return nil, errors.New("an endpoint cannot have both a node secret and an access key")
	case len(config.AccessKey) > maxAccessKeyLength:
		return nil, fmt.Errorf("access key has %d bytes, expected at most %d", len(config.AccessKey), maxAccessKeyLength)
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	endpoint := &Endpoint{config: config, outgoing: map[connectionKey]*outgoingConnection{}, incoming: map[net.Conn]string{}}
	endpoint.id, endpoint.shareable = max(rand.Uint64(), 1), map[uint64]*outgoingConnection{}
	endpoint.SetNodeSecrets(config.NodeSecret, config.AcceptedNodeSecret)
	endpoint.loopback.dispatcher = &endpoint.dispatcher
	endpoint.Handle(MethodPing, func(Request) ([][]byte, error) { return nil, nil })
	if config.ListenAddress == "" {
		return endpoint, nil
	}
	listenConfig := net.ListenConfig{KeepAlive: keepAliveIdle}
	listener, err := listenConfig.Listen(context.Background(), "tcp", config.ListenAddress)
	if err != nil {
		return nil, err
	}
	endpoint.listener = listener
	endpoint.config.AdvertisedAddress = cmp.Or(config.AdvertisedAddress, listener.Addr().String())
	go endpoint.acceptConnections()
	return endpoint, nil
}

// GetAddress returns the advertised address.
func (e *Endpoint) GetAddress() string { return e.config.AdvertisedAddress }

// SetNodeSecrets replaces Config.NodeSecret and Config.AcceptedNodeSecret, and disconnects the nodes
// that have proven any other secret, as dialers or as acceptors.
func (e *Endpoint) SetNodeSecrets(secret, acceptedSecret string) {
	e.mutex.Lock()
	e.nodeSecrets = [2]string{secret, acceptedSecret}
	var revoked []net.Conn
	for socket, proven := range e.incoming {
		if proven != "" && !slices.Contains(e.nodeSecrets[:], proven) {
			revoked = append(revoked, socket)
		}
	}
	for _, connection := range e.outgoing {
		if !slices.Contains(e.nodeSecrets[:], connection.secret) {
			connection.close(errSecretReplaced)
		}
	}
	e.mutex.Unlock()
	for _, socket := range revoked {
		socket.Close()
	}
}

// GetNodeSecret returns the secret with which the endpoint dials.
func (e *Endpoint) GetNodeSecret() string { return e.getNodeSecrets()[0] }

// GetAcceptedNodeSecret returns the other secret of a rotation, or an empty string.
func (e *Endpoint) GetAcceptedNodeSecret() string { return e.getNodeSecrets()[1] }

func (e *Endpoint) getNodeSecrets() []string {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return slices.Clone(e.nodeSecrets[:])
}

// Close closes the listener and all connections. It does not wait for running handlers.
func (e *Endpoint) Close() error {
	e.mutex.Lock()
	outgoing, incoming, wasClosed := e.outgoing, e.incoming, e.isClosed
	e.outgoing, e.incoming, e.isClosed = nil, nil, true
	e.mutex.Unlock()
	var err error
	if e.listener != nil && !wasClosed {
		err = e.listener.Close()
	}
	for _, connection := range outgoing {
		connection.close(errEndpointClosed)
	}
	for socket := range incoming {
		socket.Close()
	}
	e.workers.close()
	return err
}

// Call implements Transport. The timeout has a resolution of about 20 ms.
func (e *Endpoint) Call(ctx context.Context, address string, method Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	type outcome struct {
		response []byte
		err      error
	}
	done := make(chan outcome, 1)
	e.startCall(nil, address, method, &pendingCall{timeout: timeout, handler: func(response []byte, err error) { done <- outcome{response, err} }}, body)
	select {
	case result := <-done:
		return result.response, result.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// StartCall implements Transport.
func (e *Endpoint) StartCall(group *CallGroup, address string, method Method, timeout time.Duration, handler ResponseHandler, body ...[]byte) {
	call := &pendingCall{timeout: timeout, handler: handler, isBorrowed: group == nil || group.IsBorrowing}
	if group != nil {
		call.buffers = group.Buffers
	}
	e.startCall(group, address, method, call, body)
}

func (e *Endpoint) startCall(group *CallGroup, address string, method Method, call *pendingCall, body [][]byte) {
	header, err := newRequestHeader(method, body)
	switch {
	case err != nil:
	case e.isOwnAddress(address):
		e.loopback.startCall(call, header, body)
	case method&NewConnection != 0:
		err = e.startOnNewConnection(address, call, header, body)
	default:
		err = e.useConnection(address, header, func(connection *outgoingConnection) error {
			return connection.sendRequest(group, call, header, body)
		})
	}
	if err != nil {
		call.finish(nil, err)
	}
}

// startOnNewConnection closes the connection when call finishes.
func (e *Endpoint) startOnNewConnection(address string, call *pendingCall, header frameHeader, body [][]byte) error {
	connection, handler := openConnection(e, address, cmp.Or(e.GetNodeSecret(), e.config.SecretKey)), call.handler
	call.handler = func(response []byte, err error) {
		connection.close(errConnectionIdle)
		handler(response, err)
	}
	if err := connection.sendRequest(nil, call, header, body); err != nil {
		return cmp.Or(connection.getRecentDialError(), ErrNotSent)
	}
	return nil
}

func newRequestHeader(method Method, body [][]byte) (frameHeader, error) {
	header := frameHeader{size: wire.SumLengths(body), kind: frameRequest, method: method}
	if header.size > MaxBodySize {
		return header, fmt.Errorf("%w: body of %d bytes exceeds %d", ErrNotSent, header.size, MaxBodySize)
	}
	return header, nil
}

// useConnection calls use again for as long as it returns errConnectionClosed.
func (e *Endpoint) useConnection(address string, header frameHeader, use func(*outgoingConnection) error) error {
	for {
		connection, err := e.selectConnection(address, header)
		if err != nil {
			return err
		}
		if err = use(connection); !errors.Is(err, errConnectionClosed) {
			return err
		}
	}
}

// Send implements Transport.
func (e *Endpoint) Send(address string, method Method, body ...[]byte) bool {
	size := wire.SumLengths(body)
	if size > MaxBodySize {
		return false
	}
	if e.isOwnAddress(address) {
		return e.loopback.send(method, body)
	}
	connection, err := e.getConnection(connectionKey{address, method&Bulk != 0, 0})
	if err == nil && method&Bulk == 0 {
		e.prepareSharing(connection)
	}
	return err == nil && connection.send(frameHeader{size: size, kind: frameMessage, method: method}, body)
}

func (e *Endpoint) isOwnAddress(address string) bool {
	return e.listener != nil && address == e.config.AdvertisedAddress
}

// selectConnection returns the connection for a call. If all have a backlog, it has the least.
func (e *Endpoint) selectConnection(address string, header frameHeader) (*outgoingConnection, error) {
	method := header.method
	selected, err := e.getConnection(connectionKey{address, method&Bulk != 0, 0})
	if err != nil || method&Public == 0 {
		return selected, err
	}
	leastBacklog := selected.estimateResponseBacklog()
	if method == MethodRead && header.size > maxSharedReadSize && selected.peerID.Load() != 0 {
		leastBacklog = math.MaxInt64
	}
	for index := 1; index < maxParallelConnections && leastBacklog >= maxResponseBacklog; index++ {
		if further, err := e.getConnection(connectionKey{address, method&Bulk != 0, index}); err == nil {
			if backlog := further.estimateResponseBacklog(); backlog < leastBacklog {
				selected, leastBacklog = further, backlog
			}
		}
	}
	return selected, nil
}

// getConnection returns an open or opening connection, or the error of a recent attempt to open one.
func (e *Endpoint) getConnection(key connectionKey) (*outgoingConnection, error) {
	e.mutex.RLock()
	known := e.outgoing[key]
	e.mutex.RUnlock()
	if known != nil {
		if open := known.getOpenConnection(); open != nil {
			return open, nil
		}
		if err := known.getRecentDialError(); err != nil {
			return nil, err
		}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed {
		return nil, fmt.Errorf("%w: %w", ErrNotSent, errEndpointClosed)
	}
	if e.outgoing[key] == known {
		e.outgoing[key] = openConnection(e, key.address, cmp.Or(e.nodeSecrets[0], e.config.SecretKey))
	}
	return e.outgoing[key], nil
}

func (e *Endpoint) acceptConnections() {
	var pending pendingHandshakes
	for {
		pending.waitForCapacity()
		socket, err := e.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			e.config.Logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		removePending := pending.add(socket)
		go func() {
			defer socket.Close()
			connection, err := acceptConnection(e, socket.(*net.TCPConn))
			removePending()
			if err != nil {
				e.config.Logger.Debug("handshake failed", "peer", socket.RemoteAddr(), "error", err)
			} else if e.addIncoming(socket, connection) {
				connection.serve()
				e.removeIncoming(socket)
			}
		}()
	}
}

// addIncoming returns false if the endpoint was closed, or the secret replaced, during the handshake.
func (e *Endpoint) addIncoming(socket net.Conn, connection *incomingConnection) bool {
	nodeSecret := ""
	if connection.accessKey == "" {
		nodeSecret = connection.secret
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed || nodeSecret != "" && !slices.Contains(e.nodeSecrets[:], nodeSecret) {
		return false
	}
	e.incoming[socket] = nodeSecret
	return true
}

func (e *Endpoint) removeIncoming(socket net.Conn) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.incoming, socket)
}
