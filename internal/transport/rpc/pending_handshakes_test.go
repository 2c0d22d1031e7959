package rpc

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

func TestOldestUnresponsiveConnectionMakesFreeSpace(t *testing.T) {
	var pending pendingHandshakes
	var peers []net.Conn
	for range maxPendingHandshakes {
		accepted, peer := net.Pipe()
		pending.add(accepted)
		peers = append(peers, peer)
	}
	pending.waitForCapacity()
	for index, peer := range peers[:2] {
		_ = peer.SetReadDeadline(time.Now().Add(10 * time.Millisecond)) // It fails for a closed pipe.
		if _, err := peer.Read(make([]byte, 1)); errors.Is(err, io.EOF) != (index == 0) {
			t.Errorf("a read of connection %d returned %v, expected only connection 0 to be closed", index, err)
		}
	}
}
