package s3

import (
	"io"
	"net"
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/transport/rawsocket"
)

// The kernel wakes a blocked writer only after a third of the send buffer has drained.
func TestDrainingSendBufferIsProgress(t *testing.T) {
	t.Parallel()
	tcpListener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer tcpListener.Close()
	caller, err := net.Dial("tcp", tcpListener.Addr().String())
	requireNoError(t, err)
	defer caller.Close()
	accepted, err := tcpListener.Accept()
	requireNoError(t, err)
	defer accepted.Close()
	current := &connection{}
	current.socket.Conn, err = rawsocket.NewConn(accepted.(*net.TCPConn))
	requireNoError(t, err)
	current.waitCount.Add(1)
	size, err := current.socket.TryWrite(make([]byte, 16<<20))
	requireNoError(t, err)
	waitUntil(t, "the connection is stalled", func() bool { return current.getStallTime(sched.Real{}.Now()) >= stallTimeout })

	readAt := sched.Real{}.Now()
	_, err = io.CopyN(io.Discard, caller, int64(size))
	requireNoError(t, err)
	if stallTime := current.getStallTime(readAt); stallTime >= stallTimeout {
		t.Errorf("stall time is %v, although the caller has received %d bytes", stallTime, size)
	}
}
