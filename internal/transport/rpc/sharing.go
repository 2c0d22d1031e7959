package rpc

import (
	"encoding/binary"
	"errors"
)

// Two nodes that send each other messages use one connection for both directions, so that TCP's acknowledgements
// ride on frames. See journal/decisions/shared-connections.md.
//
// Each dials the other as usual. Its first message follows a ping whose body is its endpoint's ID, which the acceptor
// answers with a pong that has its own. The endpoint with the higher ID then moves its messages and calls to the
// connection that it has accepted. So an address is only ever resolved by a dial. Older releases ignore that body.
const endpointIDSize = 8

// Responses to a read request of more than maxSharedReadSize could delay the messages of a shared connection.
const maxSharedReadSize = 1 << 10

var errSharedConnectionClosed = errors.New("the connection that the peer had opened is closed")

// duplexReceiver passes each frame to the side that receives its kind. One side is nil until the IDs are exchanged.
type duplexReceiver struct {
	endpoint *Endpoint
	incoming *incomingConnection
	outgoing *outgoingConnection
	// side has admitted the current frame. It is nil for an ID.
	side frameReceiver
}

// readFrames returns when the connection has failed, with both sides closed.
func (d *duplexReceiver) readFrames(socket *socket) {
	err := socket.readFrames(&frameParser{receiver: d}, d.recordDrain)
	if d.outgoing != nil {
		d.outgoing.close(err)
		d.endpoint.removeShareable(d.outgoing)
	}
	if d.incoming != nil {
		d.incoming.close(err)
		d.incoming.releaseReader()
	}
}

func (d *duplexReceiver) admitFrame(header frameHeader) (bool, error) {
	switch {
	case header.size == endpointIDSize && d.expectsID(header.kind):
		d.side = nil
		return true, nil
	case d.outgoing == nil, d.incoming != nil && header.kind < framePong:
		d.side = d.incoming
	default:
		d.side = d.outgoing
	}
	return d.side.admitFrame(header)
}

func (d *duplexReceiver) expectsID(kind frameKind) bool {
	return kind == framePing && d.outgoing == nil && d.incoming.accessKey == "" ||
		kind == framePong && d.incoming == nil && d.outgoing.hasSentID.Load()
}

func (d *duplexReceiver) inspectFrame(header frameHeader, body []byte) {
	if d.side == nil {
		d.acceptID(body)
	} else {
		d.side.inspectFrame(header, body)
	}
}

func (d *duplexReceiver) getBodyBuffer(header frameHeader) []byte {
	if d.side == nil {
		return nil
	}
	return d.side.getBodyBuffer(header)
}

func (d *duplexReceiver) receiveFrame(header frameHeader, body []byte) {
	if d.side == nil {
		d.acceptID(body)
	} else {
		d.side.receiveFrame(header, body)
	}
}

func (d *duplexReceiver) recordRead(isPartial bool) {
	if d.outgoing != nil {
		d.outgoing.recordRead(isPartial)
	}
	if d.incoming != nil {
		d.incoming.recordRead(isPartial)
	}
}

func (d *duplexReceiver) recordDrain(isPartial bool) {
	if d.incoming != nil {
		d.incoming.recordDrain(isPartial)
	}
}

// acceptID adds the missing side.
func (d *duplexReceiver) acceptID(body []byte) {
	e, peerID := d.endpoint, binary.LittleEndian.Uint64(body)
	if dialed := d.outgoing; dialed != nil {
		d.incoming = &incomingConnection{endpoint: e, socket: dialed.socket, writer: dialed.writer}
		dialed.peerID.Store(peerID)
		return
	}
	accepted := d.incoming
	e.queueID(accepted.writer, framePong)
	accepted.writer.flush(0)
	d.outgoing = &outgoingConnection{
		endpoint: e, secret: accepted.secret, socket: accepted.socket, writer: accepted.writer,
		isAccepted: true, cancelDial: func() {}, calls: map[uint32]*pendingCall{},
	}
	d.outgoing.hasSentID.Store(true)
	d.outgoing.peerID.Store(peerID)
	d.outgoing.recordRead(false)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if peerID < e.id {
		e.shareable[peerID] = d.outgoing
	}
}

func (e *Endpoint) queueID(writer *frameWriter, kind frameKind) {
	writer.queueFrame(frameHeader{size: endpointIDSize, kind: kind}, [][]byte{binary.LittleEndian.AppendUint64(nil, e.id)})
}

func (e *Endpoint) removeShareable(connection *outgoingConnection) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if peerID := connection.peerID.Load(); e.shareable[peerID] == connection {
		delete(e.shareable, peerID)
	}
}

// prepareSharing precedes each message on c. It takes effect for later frames.
func (e *Endpoint) prepareSharing(c *outgoingConnection) {
	if e.listener == nil {
		return
	}
	if !c.hasSentID.Load() && !c.hasSentID.Swap(true) {
		e.queueID(c.writer, framePing)
	}
	peerID := c.peerID.Load()
	if peerID == 0 || peerID >= e.id || c.isAccepted {
		return
	}
	e.mutex.RLock()
	accepted := e.shareable[peerID]
	e.mutex.RUnlock()
	// A connection without recent traffic may be one that the peer has abandoned.
	if accepted != nil && getMonotonicTime()-accepted.getLastReceivedAt() < SilenceTimeout {
		c.replacement.CompareAndSwap(nil, accepted)
	}
}

// getOpenConnection returns c, its replacement, or nil if either is closed. They fail together, as one connection would.
func (c *outgoingConnection) getOpenConnection() *outgoingConnection {
	replacement := c.replacement.Load()
	switch {
	case c.isClosed.Load():
		return nil
	case replacement == nil:
		return c
	case replacement.isClosed.Load():
		c.close(errSharedConnectionClosed)
		return nil
	}
	return replacement
}
