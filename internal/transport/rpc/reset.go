package rpc

import (
	"errors"
	"maps"
	"net"
	"slices"
)

var errConnectionReset = errors.New("the connection's backlog was discarded")

// ResetConnections implements Transport.
func (e *Endpoint) ResetConnections(address string) {
	var incoming []net.Conn
	e.mutex.RLock()
	for key, connection := range e.outgoing {
		if key.address == address || e.isOwnAddress(address) {
			connection.close(errConnectionReset)
		}
	}
	if e.isOwnAddress(address) {
		incoming = slices.Collect(maps.Keys(e.incoming))
	}
	e.mutex.RUnlock()
	for _, socket := range incoming {
		discardUnsentOnClose(socket.(*net.TCPConn))
		socket.Close()
	}
}

// discardUnsentOnClose keeps the kernel from sending the backlog of a closed socket over a slow link.
func discardUnsentOnClose(tcp *net.TCPConn) {
	_ = tcp.SetLinger(0) // Fails only after Close.
}
