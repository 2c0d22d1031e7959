package rpc

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
)

func TestAcceptorServesALaterDialerAtItsOwnVersion(t *testing.T) {
	const secret = "secret"
	dialer, acceptor := net.Pipe()
	defer dialer.Close()
	go func() {
		defer acceptor.Close()
		_, _, _ = authenticateAsAcceptor(acceptor, func(string) ([]string, error) { return []string{secret}, nil })
	}()
	hello := append(appendNonce(append([]byte{protocolVersion + 1}, protocolMagic...)), 0)
	challenge, err := exchangeMessages(dialer, hello, 1+nonceSize)
	if err != nil || challenge[0] != protocolVersion {
		t.Fatalf("challenge is %x, with error %v", challenge, err)
	}
	verdict, err := exchangeMessages(dialer, computeProof(secret, roleDialer, slices.Concat(hello, challenge)), 1+sha256.Size)
	if err != nil || verdict[0] != 1 {
		t.Errorf("verdict is %x, with error %v", verdict, err)
	}
}

// startVersionFilter returns the address of a proxy to node. Like a node of release 1, it closes the connection
// after its challenge if isRefused is true for the dialer's version.
func startVersionFilter(t *testing.T, node *Endpoint, isRefused func(version byte) bool) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	serveDialer := func(dialer net.Conn) {
		defer dialer.Close()
		hello, err := readExactly(dialer, helloSize)
		if err != nil || isRefused(hello[0]) {
			_, _ = dialer.Write(appendNonce([]byte{protocolVersion}))
			return
		}
		acceptor, err := net.Dial("tcp", node.GetAddress())
		if err != nil {
			return
		}
		defer acceptor.Close()
		go func() { _, _ = io.Copy(dialer, acceptor) }()
		_, _ = io.Copy(acceptor, io.MultiReader(bytes.NewReader(hello), dialer))
	}
	go func() {
		for dialer, err := listener.Accept(); err == nil; dialer, err = listener.Accept() {
			go serveDialer(dialer)
		}
	}()
	return listener.Addr().String()
}

func TestNodeOfRelease1GetsNoRequest(t *testing.T) {
	address := startVersionFilter(t, startNode(t, Config{}), func(version byte) bool { return version != protocolVersion })
	_, err := startNode(t, Config{}).Call(t.Context(), address, methodEcho, testTimeout)
	if !errors.Is(err, ErrVersion1Peer) || !errors.Is(err, ErrNotSent) {
		t.Errorf("the call returned %v, expected ErrVersion1Peer and ErrNotSent", err)
	}
}

func TestLostHandshakeIsNotTakenForRelease1(t *testing.T) {
	var helloCount atomic.Int64
	address := startVersionFilter(t, startNode(t, Config{}), func(byte) bool { return helloCount.Add(1) == 1 })
	if _, err := startNode(t, Config{}).Call(t.Context(), address, methodEcho, testTimeout); err != nil {
		t.Errorf("the call returned %v", err)
	}
}
