package s3

import (
	"io"
	"net"
	"testing"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
)

// serveAfterPause starts to accept the connections of listener when their requests are old.
func (g *testGateway) serveAfterPause(listener net.Listener) {
	time.Sleep(admission.MinAbandonedTime + 2*maxKernelTick)
	go func() { _ = g.server.Serve(listener) }() // It ends with the listener.
}

func sendUnaccepted(t *testing.T, listener net.Listener, text string) net.Conn {
	t.Helper()
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	if _, err := io.WriteString(socket, text); err != nil {
		t.Fatal(err)
	}
	return socket
}

func TestOldRequestIsRefusedOnlyAfterCallersHaveGivenUp(t *testing.T) {
	for hasAbandoned, expected := range map[bool]string{false: "404 NoSuchKey", true: "503 SlowDown"} {
		gateway := startGateway(t, Config{})
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		for hasAbandoned && !gateway.server.backlog.IsShedding(sched.Real{}.Now()+time.Minute) {
			gateway.server.backlog.AddAbandoned(sched.Real{}.Now() + time.Hour)
		}
		socket := sendUnaccepted(t, listener, gateway.formatHead(adminKey, "GET", "/tiles/key"))
		gateway.serveAfterPause(listener)
		checkEqual(t, "outcome of the old request", gateway.sendOn(socket, "").outcome, expected)
	}
}

func TestAbandonedRequestsStartTheShedding(t *testing.T) {
	gateway := startGateway(t, Config{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	for range 100 {
		_ = sendUnaccepted(t, listener, gateway.formatHead(adminKey, "GET", "/tiles/key")).Close()
	}
	pausedAt := sched.Real{}.Now()
	gateway.serveAfterPause(listener)
	for !gateway.server.backlog.IsShedding(pausedAt) {
		if time.Sleep(time.Millisecond); (sched.Real{}).Now()-pausedAt > time.Minute {
			t.Fatal("100 abandoned requests have started no shedding")
		}
	}
}
