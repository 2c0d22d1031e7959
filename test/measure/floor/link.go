//go:build linux

package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"log"
	"math/big"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"stripeseal/internal/transport/rawsocket"
)

const (
	dialTimeout   = 30 * time.Second
	tlsRecordSize = 16 << 10
)

func newServerConfig() *tls.Config {
	key := requireValue(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour)}
	certificate := requireValue(x509.CreateCertificate(rand.Reader, template, template, &key.PublicKey, key))
	return &tls.Config{
		Certificates:           []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
}

// dialNode waits until the node listens.
func dialNode(address string) net.Conn {
	for deadline := time.Now().Add(dialTimeout); ; time.Sleep(20 * time.Millisecond) {
		connection, err := net.Dial("tcp", address)
		if err == nil {
			return connection
		}
		if time.Now().After(deadline) {
			log.Fatalf("no node listens on %s after %v: %v", address, dialTimeout, err)
		}
	}
}

// greetNode returns once the node has echoed greeting. It verifies no certificate, since no real data crosses the loopback.
func greetNode(connection net.Conn, greeting byte) *tls.Conn {
	session := tls.Client(connection, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
	requireValue(session.Write([]byte{greeting}))
	requireValue(session.Read(make([]byte, 1)))
	return session
}

// link is the stream below a TLS session. It never blocks after detach.
type link struct {
	net.Conn
	session *tls.Conn
	// descriptor is 0 before detach. isDrained means that its last read was short.
	descriptor uintptr
	isDrained  bool
	// input and output are plaintext.
	input, output, ciphertext []byte
}

// detach takes the socket from the Go runtime's poller.
func (l *link) detach() {
	raw := requireValue(l.Conn.(*net.TCPConn).SyscallConn())
	requireSuccess(raw.Control(func(descriptor uintptr) { l.descriptor = uintptr(requireValue(unix.Dup(int(descriptor)))) }))
	requireSuccess(l.Close())
}

// Read ends the process at the end of the stream.
func (l *link) Read(buffer []byte) (int, error) {
	if l.descriptor == 0 {
		return l.Conn.Read(buffer)
	}
	if l.isDrained {
		return 0, syscall.EAGAIN
	}
	size, errno := rawsocket.Receive(l.descriptor, buffer)
	if l.isDrained = size < len(buffer); errno == syscall.EAGAIN {
		return 0, errno
	}
	if size == 0 {
		os.Exit(0)
	}
	return size, nil
}

func (l *link) Write(records []byte) (int, error) {
	if l.descriptor == 0 {
		return l.Conn.Write(records)
	}
	l.ciphertext = append(l.ciphertext, records...)
	return len(records), nil
}

// receiveMessages calls handle for each complete message that has arrived.
func (l *link) receiveMessages(handle func(header, []byte)) {
	l.isDrained = false
	for err := error(nil); err == nil; {
		l.input = slices.Grow(l.input, tlsRecordSize)
		var size int
		size, err = l.session.Read(l.input[len(l.input):cap(l.input)])
		l.input = l.input[:len(l.input)+size]
	}
	rest := l.input
	for len(rest) >= headerSize {
		received, bodySize := decodeHeader(rest)
		if len(rest) < headerSize+bodySize {
			break
		}
		handle(received, rest[headerSize:headerSize+bodySize])
		rest = rest[headerSize+bodySize:]
	}
	l.input = l.input[:copy(l.input, rest)]
}

// sendOutput returns the bytes that the kernel has taken. The rest stays in ciphertext.
func (l *link) sendOutput() int {
	requireValue(l.session.Write(l.output))
	size, _ := rawsocket.Send(l.descriptor, l.ciphertext) // A closed socket ends the process in Read.
	l.output, l.ciphertext = l.output[:0], l.ciphertext[:copy(l.ciphertext, l.ciphertext[size:])]
	return size
}

// connectLinks returns the links of a node: those to the other nodes, with nil at its own index, and then those of the clients.
func connectLinks(o *options) []*link {
	listener := requireValue(net.Listen("tcp", o.getAddress(o.nodeIndex)))
	links, config := make([]*link, o.nodeCount), newServerConfig()
	for index := range o.nodeIndex {
		links[index] = &link{Conn: dialNode(o.getAddress(index))}
		links[index].session = greetNode(links[index], byte(o.nodeIndex))
	}
	for range o.nodeCount - 1 - o.nodeIndex + clientConnectionCount {
		accepted, greeting := &link{Conn: requireValue(listener.Accept())}, []byte{0}
		accepted.session = tls.Server(accepted, config)
		requireValue(accepted.session.Read(greeting))
		if requireValue(accepted.session.Write(greeting)); greeting[0] == clientGreeting {
			links = append(links, accepted)
		} else {
			links[greeting[0]] = accepted
		}
	}
	return links
}
