package rpc

import (
	"net"
	"testing"
	"time"
)

// sweepWithoutTasks sweeps a connection that has one call, and neither a reader nor a writer, for
// twice SilenceTimeout. It reports whether that has closed the connection.
func sweepWithoutTasks(t *testing.T, prepare func(c *outgoingConnection, peer net.Conn)) bool {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	local, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer local.Close()
	peer, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer peer.Close()
	c := &outgoingConnection{
		cancelDial: func() {}, idleTimer: time.NewTimer(time.Hour),
		calls: map[uint32]*pendingCall{1: {timeout: time.Hour, handler: func([]byte, error) {}}},
	}
	if c.socket, err = newSocket(local.(*net.TCPConn), nil); err != nil {
		t.Fatal(err)
	}
	c.writer = new(Endpoint).newWriter(c.close)
	prepare(c, peer)
	time.Sleep(50 * time.Millisecond) // for the delivery
	for now := time.Duration(0); now < 2*SilenceTimeout; now += sweepInterval {
		c.sweepCalls(now)
	}
	return c.isClosed.Load()
}

func TestOwnStarvationIsNotSilence(t *testing.T) {
	if !sweepWithoutTasks(t, func(*outgoingConnection, net.Conn) {}) {
		t.Error("an unresponsive peer was not detected")
	}
	if !sweepWithoutTasks(t, func(_ *outgoingConnection, peer net.Conn) { peer.Close() }) {
		t.Error("the end of the stream counted as traffic")
	}
	if sweepWithoutTasks(t, func(_ *outgoingConnection, peer net.Conn) { _, _ = peer.Write([]byte{0}) }) {
		t.Error("a peer whose bytes were unread counted as unresponsive")
	}
	if sweepWithoutTasks(t, func(c *outgoingConnection, _ net.Conn) { c.sendPing() }) {
		t.Error("a peer whose ping was unsent counted as unresponsive")
	}
}
