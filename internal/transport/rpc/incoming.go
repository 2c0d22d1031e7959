package rpc

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"
)

const (
	// Above maxQueuedResponseBytes a connection's new requests are refused. The handlers that are
	// running can still add responses; above responseBytesHardLimit the connection is closed.
	maxQueuedResponseBytes = 128 << 20
	responseBytesHardLimit = 1 << 30
)

// incomingConnection is the side that receives requests and messages.
type incomingConnection struct {
	endpoint *Endpoint
	socket   *socket
	writer   *frameWriter
	// accessKey is empty if the peer is a node.
	accessKey string
	secret    string
	// source is the IP address of a client.
	source string
	// callCount is the number of requests that have not been answered.
	callCount atomic.Int64

	// The reader owns the remaining fields. admitted is the request whose body is arriving.
	admitted admission
	pongedAt time.Duration
	// starter is nil, or that of the last inline call in the current read.
	starter Starter
	// replyGroup is nil, or has the MethodRead calls in the current read.
	replyGroup *replyGroup
	// pongDueAt is 0 unless a read since the last recordDrain has ended inside a frame.
	pongDueAt time.Duration
}

func acceptConnection(endpoint *Endpoint, tcp *net.TCPConn) (*incomingConnection, error) {
	if err := tcp.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	var stream *tlsStream
	if endpoint.config.TLS != nil {
		stream = newTLSStream(tcp, tls.Server, endpoint.config.TLS)
	}
	socket, err := newSocket(tcp, stream)
	if err != nil {
		return nil, err
	}
	c := &incomingConnection{endpoint: endpoint, socket: socket}
	var claimed Sender
	c.accessKey, c.secret, err = authenticateAsAcceptor(socket.getStream(), func(accessKey string) ([]string, error) {
		if accessKey == "" {
			return endpoint.listNodeSecrets(stream), nil
		}
		claimed.AccessKey = accessKey
		claimed.Source, _, _ = net.SplitHostPort(tcp.RemoteAddr().String()) // A TCP address has a port.
		isServing := endpoint.hasPublicHandler()
		secret := endpoint.lookupSecret(accessKey)
		if secret == "" && !isServing {
			// A node that is starting may not have loaded its credentials.
			return nil, errors.New("endpoint does not serve clients yet")
		}
		return []string{secret}, nil
	})
	if errors.Is(err, ErrDenied) {
		endpoint.reportDenial(claimed)
	}
	if err != nil {
		return nil, err
	}
	c.source = claimed.Source
	return c, socket.endHandshake()
}

func (e *Endpoint) reportDenial(sender Sender) {
	if sender.AccessKey != "" && e.config.OnDenied != nil {
		e.config.OnDenied(sender)
	}
}

// listNodeSecrets returns the secrets that the dialer of stream may prove in order to act as a node.
func (e *Endpoint) listNodeSecrets(stream *tlsStream) []string {
	if stream != nil && e.config.TLS.ClientCAs != nil && len(stream.session.ConnectionState().VerifiedChains) == 0 {
		return nil
	}
	return e.getNodeSecrets()
}

// lookupSecret returns an empty secret for an unknown accessKey.
func (e *Endpoint) lookupSecret(accessKey string) string {
	if e.config.LookupSecret != nil {
		if secret, exists := e.config.LookupSecret(accessKey); exists {
			return secret
		}
	}
	return ""
}

// serve returns when the connection has failed.
func (c *incomingConnection) serve() {
	c.writer = c.endpoint.newWriter(c.close)
	c.writer.start(c.socket)
	(&duplexReceiver{endpoint: c.endpoint, incoming: c}).readFrames(c.socket)
}

// releaseReader follows the last read.
func (c *incomingConnection) releaseReader() {
	c.replaceStarter(nil)
	if c.admitted.handler != nil {
		c.admitted.release()
	}
}

func (c *incomingConnection) close(error) {
	c.writer.close()
	go c.socket.close()
}

func (c *incomingConnection) mayUse(method Method) bool {
	return c.accessKey == "" || (method&Public != 0 && c.endpoint.lookupSecret(c.accessKey) == c.secret)
}

func (c *incomingConnection) admitFrame(header frameHeader) (bool, error) {
	switch header.kind {
	case framePing:
		c.sendPong()
		return false, nil
	case frameMessage:
		return c.mayUse(header.method) && c.endpoint.getMessageHandler(header.method) != nil, nil
	case frameRequest:
		c.callCount.Add(1)
		var refusal frameKind
		switch {
		case !c.mayUse(header.method):
			refusal = frameDenied
			c.endpoint.reportDenial(Sender{c.accessKey, c.source})
		case !c.writer.hasCapacity(0, maxQueuedResponseBytes):
			refusal = frameOverloaded
		default:
			c.admitted, refusal = c.endpoint.admitRequest(header.method, header.size)
		}
		if refusal != 0 {
			c.queueReply(frameHeader{kind: refusal, callID: header.callID}, nil)
			c.flushReplies(false)
		}
		return refusal == 0, nil
	default:
		return false, fmt.Errorf("unexpected frame of kind %d from a dialer", header.kind)
	}
}

func (c *incomingConnection) inspectFrame(header frameHeader, body []byte) {
	// Unlike make, Clone does not zero the memory first.
	c.receiveFrame(header, bytes.Clone(body))
}

func (*incomingConnection) getBodyBuffer(frameHeader) []byte { return nil }

func (c *incomingConnection) receiveFrame(header frameHeader, body []byte) {
	request := Request{AccessKey: c.accessKey, Source: c.source, Body: body}
	if header.kind == frameMessage {
		c.endpoint.getMessageHandler(header.method)(request)
		return
	}
	if starter := c.endpoint.startJob(c.admitted, request, header.callID, c.selectReplier(header.method)); starter != nil {
		c.replaceStarter(starter)
	}
	c.admitted = admission{}
}

func (c *incomingConnection) replaceStarter(next Starter) {
	if c.starter != nil && c.starter != next {
		c.starter.Start()
	}
	c.starter = next
}

// recordRead sends pongs while a backlog arrives, because the dialer's ping is queued behind it.
func (c *incomingConnection) recordRead(isPartial bool) {
	c.replaceStarter(nil)
	if c.replyGroup = nil; !isPartial {
		return
	}
	if now := getMonotonicTime(); c.pongDueAt == 0 {
		c.pongDueAt = now + pingDelay
	} else if now >= c.pongDueAt {
		c.sendPong()
	}
}

// recordDrain follows the last read of the available input. A frame that was there whole, in several TLS records, needs no pong.
func (c *incomingConnection) recordDrain(isPartial bool) {
	if c.pongDueAt != 0 && isPartial && getMonotonicTime()-c.pongedAt >= pingDelay {
		c.sendPong()
	}
	c.pongDueAt = 0
}

func (c *incomingConnection) sendPong() {
	c.pongedAt, c.pongDueAt = getMonotonicTime(), 0
	c.queueFrame(frameHeader{kind: framePong}, nil)
	c.writer.flush(0)
}

func (c *incomingConnection) queueReply(header frameHeader, body [][]byte) {
	c.callCount.Add(-1)
	c.queueFrame(header, body)
}

// flushReplies leaves large replies to a goroutine if more are due, so that their copies overlap.
func (c *incomingConnection) flushReplies(isComplete bool) {
	if isComplete && c.writer.queuedSize.Load() <= readBufferSize {
		c.writer.flush(0)
	} else {
		c.writer.flush(int(c.callCount.Load()) + 1)
	}
}

func (c *incomingConnection) queueFrame(header frameHeader, body [][]byte) {
	if !c.writer.hasCapacity(header.size, responseBytesHardLimit) {
		c.close(ErrOverloaded)
	}
	c.writer.queueFrame(header, body)
}
