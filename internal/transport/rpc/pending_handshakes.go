package rpc

import (
	"container/list"
	"net"
	"sync"
	"time"

	"stripeseal/internal/base/filelimit"
)

const (
	maxPendingHandshakes = 1024
	// minEvictionAge lets the handshakes of a burst of real peers finish.
	minEvictionAge       = 200 * time.Millisecond
	evictionPollInterval = 5 * time.Millisecond
)

// pendingHandshakes bounds the accepted connections that are not authenticated yet. At the limit it
// closes the oldest, so that unresponsive connections do not keep others out until handshakeTimeout.
type pendingHandshakes struct {
	mutex sync.Mutex
	// handshakes has elements of type pendingHandshake, the oldest first.
	handshakes list.List
}

type pendingHandshake struct {
	socket     net.Conn
	acceptTime time.Duration
}

func (p *pendingHandshakes) add(socket net.Conn) (remove func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	element := p.handshakes.PushBack(pendingHandshake{socket: socket, acceptTime: getMonotonicTime()})
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.handshakes.Remove(element)
	}
}

func (p *pendingHandshakes) waitForCapacity() {
	for !p.freeCapacity() {
		time.Sleep(evictionPollInterval)
	}
}

func (p *pendingHandshakes) freeCapacity() (hasCapacity bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.handshakes.Len() < filelimit.RPCHandshakes.LimitCount(maxPendingHandshakes) {
		return true
	}
	oldest := p.handshakes.Front().Value.(pendingHandshake)
	if getMonotonicTime()-oldest.acceptTime < minEvictionAge {
		return false
	}
	p.handshakes.Remove(p.handshakes.Front())
	oldest.socket.Close()
	return true
}
