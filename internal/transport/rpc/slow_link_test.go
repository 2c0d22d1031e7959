package rpc

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

// startSlowProxy forwards one connection to address. In each direction, the first 2 MiB take over 5 s. The rest is
// fast, because a sender cannot see the progress of what the kernel has buffered.
func startSlowProxy(t *testing.T, address string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	forwardSlowly := func(target, source net.Conn) {
		defer target.Close()
		// A fixed receive buffer keeps the kernel from taking a whole message.
		if source.(*net.TCPConn).SetReadBuffer(128<<10) != nil {
			return
		}
		for range 128 {
			if _, err := io.CopyN(target, source, 16<<10); err != nil {
				return
			}
			time.Sleep(40 * time.Millisecond)
		}
		_, _ = io.Copy(target, source) // The caller sees an error as a closed connection.
	}
	go func() {
		caller, acceptError := listener.Accept()
		node, dialError := net.Dial("tcp", address)
		if acceptError == nil && dialError == nil {
			go forwardSlowly(caller, node)
			forwardSlowly(node, caller)
		}
	}()
	return listener.Addr().String()
}

func TestTimeoutOfAClientExcludesTransfers(t *testing.T) {
	t.Parallel()
	node := startNode(t, Config{LookupSecret: func(string) (string, bool) { return "secret", true }})
	addBlockingHandler(t, node)
	caller, address := openEndpoint(t, Config{AccessKey: "key", SecretKey: "secret"}), startSlowProxy(t, node.config.AdvertisedAddress)
	if _, err := caller.Call(t.Context(), address, methodEcho, 4*time.Second, make([]byte, 8<<20)); err != nil {
		t.Errorf("a steady transfer failed: %v", err)
	}
	if _, err := caller.Call(t.Context(), address, methodBlock, time.Second); !errors.Is(err, ErrTimeout) {
		t.Errorf("an unanswered call returned %v, expected %v", err, ErrTimeout)
	}
}
