package s3

import (
	"bufio"
	"io"
	"net"
	"testing"
)

func TestFloodClosesNoConnectionOfAnotherAddress(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, Config{MaxConnections: 8})
	socket, dialer := gateway.dial(), net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP("127.0.0.2")}}
	var flood []net.Conn
	for range 50 {
		unresponsive, err := dialer.DialContext(t.Context(), "tcp", gateway.address)
		requireNoError(t, err)
		defer unresponsive.Close()
		flood = append(flood, unresponsive)
	}
	for _, evicted := range flood[:40] {
		_, _ = io.Copy(io.Discard, evicted) // It returns once the gateway has closed the connection.
	}
	_, err := io.WriteString(socket, gateway.formatHead(adminKey, "HEAD", "/tiles"))
	if err == nil {
		_, err = bufio.NewReader(socket).ReadString('\n')
	}
	if err != nil {
		t.Errorf("the flood has closed another caller's connection: %v", err)
	}
}
