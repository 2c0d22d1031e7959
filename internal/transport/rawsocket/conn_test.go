package rawsocket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openPair(t *testing.T) (dialed, accepted *Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	wrapSocket := func(socket net.Conn, err error) *Conn {
		requireNoError(t, err)
		t.Cleanup(func() { socket.Close() })
		wrapped, err := NewConn(socket.(*net.TCPConn))
		requireNoError(t, err)
		return wrapped
	}
	dialed = wrapSocket(net.Dial("tcp", listener.Addr().String()))
	return dialed, wrapSocket(listener.Accept())
}

func TestWriteLargerThanSocketBuffer(t *testing.T) {
	sender, receiver := openPair(t)
	expected := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	sendErrors := make(chan error, 1)
	go func() {
		_, err := sender.Write(expected)
		sendErrors <- errors.Join(err, sender.CloseWrite())
	}()
	actual, err := io.ReadAll(receiver)
	requireNoError(t, errors.Join(err, <-sendErrors))
	if !bytes.Equal(actual, expected) {
		t.Fatalf("received %d bytes that differ from the %d sent", len(actual), len(expected))
	}
}

func TestDeadlinesApply(t *testing.T) {
	socket, _ := openPair(t)
	requireNoError(t, socket.SetDeadline(time.Now().Add(50*time.Millisecond)))
	if _, err := socket.Write(make([]byte, 64<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("Write returned %v, expected a timeout", err)
	}
	if _, err := socket.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("Read returned %v, expected a timeout", err)
	}
}

func TestReadReportsReset(t *testing.T) {
	socket, peer := openPair(t)
	requireNoError(t, errors.Join(peer.Conn.(*net.TCPConn).SetLinger(0), peer.Close()))
	if size, err := socket.Read(make([]byte, 1)); size != 0 || !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("Read returned %d, %v; expected 0, ECONNRESET", size, err)
	}
}

func TestSendPartsConcatenates(t *testing.T) {
	sender, receiver := openPair(t)
	for _, partCount := range []int{1, 3, MaxPartCount} {
		parts := make([][]byte, partCount)
		for index := range parts {
			parts[index] = bytes.Repeat([]byte{byte(index)}, (index+1)%3)
		}
		expected := bytes.Join(parts, nil)
		requireNoError(t, sender.Control(func(descriptor uintptr) {
			if size, errno := SendParts(descriptor, parts); size != len(expected) || errno != 0 {
				t.Fatalf("SendParts of %d parts returned %d, errno %d; expected %d", partCount, size, errno, len(expected))
			}
		}))
		actual := make([]byte, len(expected))
		if _, err := io.ReadFull(receiver, actual); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("%d parts arrived as %v, error %v", partCount, actual, err)
		}
	}
}

func TestLatestDeadlineApplies(t *testing.T) {
	const shortTimeout, longTimeout = 10 * time.Millisecond, 100 * time.Millisecond
	for _, firstTimeout := range []time.Duration{shortTimeout, time.Hour} {
		socket, peer := openPair(t)
		start := time.Now()
		requireNoError(t, errors.Join(socket.SetDeadline(start.Add(firstTimeout)), socket.SetDeadline(start.Add(longTimeout))))
		if _, err := socket.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(start) < longTimeout {
			t.Fatalf("Read returned %v after %v, expected a timeout after %v", err, time.Since(start), longTimeout)
		}
		requireNoError(t, socket.SetDeadline(time.Time{}))
		_, peerError := peer.Write([]byte{1})
		_, readError := socket.Read(make([]byte, 1))
		_, writeError := socket.Write([]byte{1})
		requireNoError(t, errors.Join(peerError, readError, writeError))
	}
}
