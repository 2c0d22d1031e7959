package rpc

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const (
	methodEcho       = 1 | Public
	methodBulkEcho   = 2 | Public | Bulk
	methodBlock      = 3 | Public
	methodCustom     = 4 | Public // has no handler until a test adds one
	methodNodeEcho   = Method(40)
	methodNodeNotify = Method(41)

	testTimeout    = 30 * time.Second
	testNodeSecret = "node secret"
)

func echoRequest(request Request) ([][]byte, error) {
	half := len(request.Body) / 2
	return [][]byte{request.Body[:half], nil, request.Body[half:]}, nil
}

func openEndpoint(t testing.TB, config Config) *Endpoint {
	t.Helper()
	endpoint, err := NewEndpoint(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { endpoint.Close() })
	return endpoint
}

func startNode(t testing.TB, config Config) *Endpoint {
	t.Helper()
	config.NodeSecret = testNodeSecret
	if config.ListenAddress == "" {
		config.ListenAddress = "127.0.0.1:0"
	}
	node := openEndpoint(t, config)
	for _, method := range []Method{methodEcho, methodBulkEcho, methodNodeEcho} {
		node.Handle(method, echoRequest)
	}
	return node
}

// addBlockingHandler returns the number of calls to methodBlock so far. They return when the test ends.
func addBlockingHandler(t *testing.T, node *Endpoint) *atomic.Int64 {
	var startedCount atomic.Int64
	node.Handle(methodBlock, func(Request) ([][]byte, error) {
		startedCount.Add(1)
		<-t.Context().Done()
		return nil, nil
	})
	return &startedCount
}

// startCallAndWait is Call by means of StartCall. A second call of the handler panics.
func startCallAndWait(caller *Endpoint, address string, method Method, timeout time.Duration, body ...[]byte) (response []byte, err error) {
	done := make(chan struct{})
	caller.StartCall(nil, address, method, timeout, func(received []byte, failure error) {
		response, err = bytes.Clone(received), failure
		close(done)
	}, body...)
	<-done
	return response, err
}

func expectCallError(t *testing.T, caller *Endpoint, address string, method Method, expected error) {
	t.Helper()
	if _, err := caller.Call(t.Context(), address, method, testTimeout, []byte("body")); !errors.Is(err, expected) {
		t.Errorf("method %d returned %v, expected %v", method, err, expected)
	}
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("condition is still false after %v", testTimeout)
		}
	}
}

func newTLSConfig(t testing.TB) *tls.Config {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		t.Fatal(err)
	}
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		t.Fatal(err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		t.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: privateKey}}}
}

// startProxy forwards to address, and sleeps for the returned duration after each 32 KiB or less.
func startProxy(t *testing.T, address string) (string, *atomic.Int64) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	var delay atomic.Int64
	forward := func(target, source net.Conn) {
		defer target.Close()
		for buffer := make([]byte, 32<<10); ; {
			size, err := source.Read(buffer)
			select {
			case <-time.After(time.Duration(delay.Load())):
			case <-t.Context().Done():
				return
			}
			if _, writeError := target.Write(buffer[:size]); err != nil || writeError != nil {
				return
			}
		}
	}
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			if dialed, err := net.Dial("tcp", address); err == nil {
				go forward(accepted, dialed)
				go forward(dialed, accepted)
			}
		}
	}()
	return listener.Addr().String(), &delay
}

func TestConcurrentCallsGetTheirOwnResponses(t *testing.T) {
	content := make([]byte, 9<<20)
	_, _ = mathrand.NewChaCha8([32]byte{}).Read(content) // It never fails.
	for name, config := range map[string]Config{"tcp": {}, "tls": {TLS: newTLSConfig(t)}, "loopback": {}} {
		t.Run(name, func(t *testing.T) {
			server := startNode(t, config)
			caller := server
			if name != "loopback" {
				caller = startNode(t, config)
			}
			var group sync.WaitGroup
			for seed := range uint64(16) {
				group.Go(func() {
					random := mathrand.New(mathrand.NewPCG(seed, 0))
					for range 25 {
						body := content[random.IntN(1<<20):][:random.IntN(1<<random.IntN(23))]
						var parts [][]byte
						for rest, partSize := body, 1+random.IntN(2000); len(rest) > 0; rest = rest[min(partSize, len(rest)):] {
							parts = append(parts, rest[:min(partSize, len(rest))])
						}
						method := []Method{methodEcho, methodBulkEcho}[random.IntN(2)]
						var response []byte
						var err error
						if seed%2 == 0 {
							response, err = caller.Call(t.Context(), server.GetAddress(), method, testTimeout, parts...)
						} else {
							response, err = startCallAndWait(caller, server.GetAddress(), method, testTimeout, parts...)
						}
						if err != nil || !bytes.Equal(response, body) {
							t.Errorf("echo of %d bytes returned %d bytes and error %v", len(body), len(response), err)
							return
						}
					}
				})
			}
			group.Wait()
		})
	}
}

func TestMessagesArriveInOrder(t *testing.T) {
	server := startNode(t, Config{})
	for senderIndex, sender := range []*Endpoint{server, startNode(t, Config{})} {
		method := methodNodeNotify + Method(senderIndex)
		var nextIndex atomic.Uint32
		server.HandleMessage(method, func(request Request) {
			if index := binary.LittleEndian.Uint32(request.Body); !nextIndex.CompareAndSwap(index, index+1) {
				t.Errorf("message %d arrived, expected %d", index, nextIndex.Load())
			}
		})
		const messageCount = 5000
		for index := range uint32(messageCount) {
			if !sender.Send(server.GetAddress(), method, binary.LittleEndian.AppendUint32(nil, index), make([]byte, index)) {
				t.Fatalf("message %d was dropped", index)
			}
		}
		waitUntil(t, func() bool { return nextIndex.Load() == messageCount })
	}
}

func TestHandlerFailures(t *testing.T) {
	server, caller := startNode(t, Config{}), startNode(t, Config{})
	server.Handle(50, func(Request) ([][]byte, error) { return nil, io.ErrShortWrite })
	addBlockingHandler(t, server)
	for _, caller := range []*Endpoint{caller, server} {
		expectCallError(t, caller, server.GetAddress(), 50, RemoteError(io.ErrShortWrite.Error()))
		expectCallError(t, caller, server.GetAddress(), 51, ErrNotSent)
		if _, err := caller.Call(t.Context(), server.GetAddress(), methodEcho, testTimeout, make([]byte, MaxBodySize+1)); !errors.Is(err, ErrNotSent) {
			t.Errorf("oversized call returned %v", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		if _, err := caller.Call(ctx, server.GetAddress(), methodBlock, testTimeout); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("cancelled call returned %v", err)
		}
		cancel()
		if _, err := caller.Call(t.Context(), server.GetAddress(), methodBlock, 10*time.Millisecond); !errors.Is(err, ErrTimeout) {
			t.Errorf("blocked call returned %v", err)
		}
	}
}

func TestStartedCallFailures(t *testing.T) {
	server, caller := startNode(t, Config{}), startNode(t, Config{})
	server.Handle(50, func(Request) ([][]byte, error) { return nil, io.ErrShortWrite })
	server.Handle(52, func(Request) ([][]byte, error) {
		time.Sleep(200 * time.Millisecond)
		return nil, nil
	})
	server.Handle(53, func(Request) ([][]byte, error) { return nil, server.Close() })
	expectError := func(caller *Endpoint, method Method, timeout time.Duration, size int, expected error) {
		if _, err := startCallAndWait(caller, server.GetAddress(), method, timeout, make([]byte, size)); !errors.Is(err, expected) {
			t.Errorf("method %d returned %v, expected %v", method, err, expected)
		}
	}
	for _, caller := range []*Endpoint{caller, server} {
		expectError(caller, 50, testTimeout, 0, RemoteError(io.ErrShortWrite.Error()))
		expectError(caller, 51, testTimeout, 0, ErrNotSent)
		expectError(caller, methodEcho, testTimeout, MaxBodySize+1, ErrNotSent)
		expectError(caller, 52, time.Millisecond, 0, ErrTimeout)
		expectError(caller, 52, testTimeout, 0, nil) // Meanwhile the late response arrives.
	}
	expectError(caller, 53, testTimeout, 0, ErrConnectionLost)
	expectError(caller, methodEcho, testTimeout, 0, ErrNotSent)
}

func TestSlowHandlerIsNotSilence(t *testing.T) {
	t.Parallel()
	server, caller := startNode(t, Config{}), startNode(t, Config{})
	addBlockingHandler(t, server)
	if _, err := caller.Call(t.Context(), server.GetAddress(), methodBlock, 2*SilenceTimeout); !errors.Is(err, ErrTimeout) {
		t.Errorf("blocked call returned %v", err)
	}
}

func TestSlowLinkIsNotSilence(t *testing.T) {
	t.Parallel()
	server, caller := startNode(t, Config{}), startNode(t, Config{})
	address, delay := startProxy(t, server.GetAddress())
	delay.Store(int64(20 * time.Millisecond))
	if _, err := caller.Call(t.Context(), address, methodEcho, testTimeout, make([]byte, 2<<20)); err != nil {
		t.Error(err)
	}
}

func TestUnresponsivePeerFailsCalls(t *testing.T) {
	t.Parallel()
	server, caller := startNode(t, Config{}), startNode(t, Config{})
	address, delay := startProxy(t, server.GetAddress())
	expectCallError(t, caller, address, methodEcho, nil)
	delay.Store(int64(time.Hour))
	expectCallError(t, caller, address, methodEcho, ErrConnectionLost)
	expectCallError(t, caller, address, methodEcho, ErrNotSent)
	delay.Store(0)
	time.Sleep(redialDelay)
	expectCallError(t, caller, address, methodEcho, nil)
}

func TestMessagesReplaceUnresponsiveConnection(t *testing.T) {
	t.Parallel()
	server, sender := startNode(t, Config{}), startNode(t, Config{})
	var receivedCount atomic.Int64
	server.HandleMessage(methodNodeNotify, func(Request) { receivedCount.Add(1) })
	address, delay := startProxy(t, server.GetAddress())
	expectCallError(t, sender, address, methodEcho, nil)
	delay.Store(int64(time.Hour))
	body := make([]byte, 1<<20)
	waitUntil(t, func() bool { return !sender.Send(address, methodNodeNotify, body) })
	delay.Store(0)
	waitUntil(t, func() bool {
		sender.Send(address, methodNodeNotify)
		return receivedCount.Load() > 0
	})
}

func TestCallsResumeAfterRestart(t *testing.T) {
	server, caller := startNode(t, Config{}), startNode(t, Config{})
	address, startedCount := server.GetAddress(), addBlockingHandler(t, server)
	var group sync.WaitGroup
	group.Go(func() { expectCallError(t, caller, address, methodBlock, ErrConnectionLost) })
	waitUntil(t, func() bool { return startedCount.Load() == 1 })
	server.Close()
	group.Wait()
	expectCallError(t, caller, address, methodEcho, ErrNotSent)
	startNode(t, Config{ListenAddress: address})
	time.Sleep(redialDelay)
	expectCallError(t, caller, address, methodEcho, nil)
}

func TestAuthentication(t *testing.T) {
	var isRevoked atomic.Bool
	config := Config{LookupSecret: func(accessKey string) (string, bool) { return "secret", accessKey == "key" && !isRevoked.Load() }}
	server := startNode(t, config)
	address := server.GetAddress()
	for _, wrong := range []Config{{NodeSecret: "secret"}, {AccessKey: "key", SecretKey: "node secret"}, {AccessKey: "other", SecretKey: "secret"}} {
		expectCallError(t, openEndpoint(t, wrong), address, methodEcho, ErrDenied)
	}
	client := openEndpoint(t, Config{AccessKey: "key", SecretKey: "secret"})
	HandleJSON(server, 9|Public, func(accessKey, input string) (string, error) { return accessKey + input, nil })
	if output, err := CallJSON[string](t.Context(), client, address, 9|Public, testTimeout, "!"); output != "key!" {
		t.Errorf("handler returned %q and error %v", output, err)
	}
	expectCallError(t, client, address, methodNodeEcho, ErrDenied)
	expectCallError(t, client, address, methodEcho, nil)
	isRevoked.Store(true)
	expectCallError(t, client, address, methodEcho, ErrDenied)

	starting := openEndpoint(t, Config{ListenAddress: "127.0.0.1:0", NodeSecret: "node secret"})
	expectCallError(t, client, starting.GetAddress(), methodEcho, ErrNotSent)
}

func TestTLSMismatchIsNotSent(t *testing.T) {
	secure, plain := startNode(t, Config{TLS: newTLSConfig(t)}), startNode(t, Config{})
	expectCallError(t, plain, secure.GetAddress(), methodEcho, ErrNotSent)
	expectCallError(t, secure, plain.GetAddress(), methodEcho, ErrNotSent)
	expectCallError(t, startNode(t, Config{TLS: newTLSConfig(t)}), secure.GetAddress(), methodEcho, ErrNotSent)
}

func TestEarlierVersionIsRefused(t *testing.T) {
	stream, err := net.Dial("tcp", startNode(t, Config{}).GetAddress())
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	hello := append(appendNonce(append([]byte{protocolVersion - 1}, protocolMagic...)), 0)
	challenge, err := exchangeMessages(stream, hello, 1+nonceSize)
	if err != nil || challenge[0] != protocolVersion {
		t.Fatalf("challenge is %x, with error %v", challenge, err)
	}
	if _, err := readExactly(stream, 1); !errors.Is(err, io.EOF) {
		t.Errorf("read after the challenge returned %v", err)
	}
}

func TestSaturatedClientsDoNotStarveOtherClasses(t *testing.T) {
	server, caller := startNode(t, Config{}), startNode(t, Config{})
	admitted, _ := server.admitRequest(methodEcho, maxHandlerBytes)
	expectCallError(t, caller, server.GetAddress(), methodEcho, ErrOverloaded)
	expectCallError(t, caller, server.GetAddress(), methodBulkEcho, nil)
	expectCallError(t, caller, server.GetAddress(), methodNodeEcho, nil)
	admitted.release()
	expectCallError(t, caller, server.GetAddress(), methodEcho, nil)
}

func TestTruncatedRequestReleasesItsAdmission(t *testing.T) {
	server := startNode(t, Config{})
	stream, err := net.Dial("tcp", server.GetAddress())
	if err != nil {
		t.Fatal(err)
	}
	if err := authenticateAsDialer(stream, offeredVersion, "", "node secret", func() {}); err != nil {
		t.Fatal(err)
	}
	if _, err := stream.Write(frameHeader{size: 1 << 20, kind: frameRequest, method: methodNodeEcho}.append(nil)); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, func() bool { return server.classes[0].handlerBytes.Load() == 1<<20 })
	stream.Close()
	waitUntil(t, func() bool { return server.classes[0].handlerBytes.Load() == 0 })
}

// frameRecorder admits the small frames with an even call ID.
type frameRecorder struct {
	frames []byte
}

func (r *frameRecorder) admitFrame(header frameHeader) (bool, error) {
	return header.callID%2 == 0 && header.size < 1<<16, nil
}

func (r *frameRecorder) inspectFrame(header frameHeader, body []byte) {
	r.receiveFrame(header, bytes.Clone(body))
}

func (r *frameRecorder) receiveFrame(header frameHeader, body []byte) {
	r.frames = append(header.append(r.frames), body...)
}

func (r *frameRecorder) getBodyBuffer(header frameHeader) []byte {
	if header.callID%4 == 0 {
		return nil
	}
	return getPooledBuffer(header.size)
}

func (r *frameRecorder) recordRead(bool) {}

func FuzzFrameParserIgnoresReadBoundaries(f *testing.F) {
	var stream []byte
	for index := range 6 {
		stream = append(frameHeader{size: index / 2 * 7, callID: uint32(index)}.append(stream), make([]byte, index/2*7)...)
	}
	for _, readSize := range []byte{0, 4, 11, 30} {
		f.Add(stream, readSize)
	}
	f.Fuzz(func(t *testing.T, input []byte, readSize byte) {
		var whole, split frameRecorder
		expectedError := (&frameParser{receiver: &whole}).parseBytes(input)
		var err error
		for parser := (&frameParser{receiver: &split}); len(input) > 0 && err == nil; {
			size := min(len(input), int(readSize)+1)
			err, input = parser.parseBytes(input[:size]), input[size:]
		}
		if !bytes.Equal(whole.frames, split.frames) || (err == nil) != (expectedError == nil) {
			t.Errorf("split reads gave %x and %v, expected %x and %v", split.frames, err, whole.frames, expectedError)
		}
	})
}

func TestNodeNeedsACertificateUnderMutualTLS(t *testing.T) {
	mutual := newTLSConfig(t)
	mutual.ClientCAs, mutual.ClientAuth = mutual.RootCAs, tls.VerifyClientCertIfGiven
	address := startNode(t, Config{TLS: mutual}).GetAddress()
	anonymous := &tls.Config{RootCAs: mutual.RootCAs}
	expectCallError(t, openEndpoint(t, Config{NodeSecret: testNodeSecret, TLS: mutual}), address, methodEcho, nil)
	expectCallError(t, openEndpoint(t, Config{NodeSecret: testNodeSecret, TLS: anonymous}), address, methodEcho, ErrDenied)
	expectCallError(t, openEndpoint(t, Config{NodeSecret: "other secret", TLS: mutual}), address, methodEcho, ErrDenied)
}

func TestAcceptedNodeSecretAdmitsBothSecrets(t *testing.T) {
	address := startNode(t, Config{AcceptedNodeSecret: "next secret"}).GetAddress()
	for secret, expected := range map[string]error{testNodeSecret: nil, "next secret": nil, "other secret": ErrDenied} {
		expectCallError(t, openEndpoint(t, Config{NodeSecret: secret}), address, methodEcho, expected)
	}
}

func TestReplacedNodeSecretEndsOpenConnections(t *testing.T) {
	node, caller := startNode(t, Config{}), openEndpoint(t, Config{NodeSecret: testNodeSecret})
	callEcho := func() error {
		_, err := caller.Call(t.Context(), node.GetAddress(), methodEcho, testTimeout)
		return err
	}
	node.SetNodeSecrets("next secret", testNodeSecret)
	expectCallError(t, caller, node.GetAddress(), methodEcho, nil)
	node.SetNodeSecrets("next secret", "")
	waitUntil(t, func() bool { return errors.Is(callEcho(), ErrDenied) })
	caller.SetNodeSecrets("next secret", "")
	waitUntil(t, func() bool { return callEcho() == nil })
}

func TestResponseBacklogOpensFurtherConnections(t *testing.T) {
	node, caller := startNode(t, Config{}), startNode(t, Config{})
	blockedCount := addBlockingHandler(t, node)
	countConnections := func() int {
		caller.mutex.RLock()
		defer caller.mutex.RUnlock()
		return len(caller.outgoing)
	}
	body := bytes.Repeat([]byte{7}, 2*maxResponseBacklog)
	for round := range maxParallelConnections + 1 {
		// Sequential calls leave no backlog, so they stay on the first connection without a blocked call.
		for range responseSizeSmoothing {
			if response, err := caller.Call(t.Context(), node.GetAddress(), methodEcho, testTimeout, body); err != nil || !bytes.Equal(response, body) {
				t.Fatalf("echo returned %d bytes and error %v, expected the %d bytes sent", len(response), err, len(body))
			}
		}
		if actual, expected := countConnections(), min(round+1, maxParallelConnections); actual != expected {
			t.Fatalf("%d connections with %d blocked calls, expected %d", actual, round, expected)
		}
		go func() { _, _ = caller.Call(t.Context(), node.GetAddress(), methodBlock, testTimeout) }()
		waitUntil(t, func() bool { return blockedCount.Load() == int64(round+1) })
	}
}
