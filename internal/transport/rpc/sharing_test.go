package rpc

import (
	"bytes"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
)

// sharingPair is two nodes, of which lower has the lower ID.
type sharingPair struct {
	lower, higher *Endpoint
	messageCounts map[*Endpoint]*atomic.Int64
}

func startSharingPair(t *testing.T, tlsConfig *tls.Config) *sharingPair {
	p := &sharingPair{startNode(t, Config{TLS: tlsConfig}), startNode(t, Config{TLS: tlsConfig}), map[*Endpoint]*atomic.Int64{}}
	if p.lower.id > p.higher.id {
		p.lower, p.higher = p.higher, p.lower
	}
	for _, node := range []*Endpoint{p.lower, p.higher} {
		count := new(atomic.Int64)
		p.messageCounts[node] = count
		node.HandleMessage(methodNodeNotify, func(Request) { count.Add(1) })
	}
	p.waitUntilShared(t)
	return p
}

func getMainConnection(from, to *Endpoint) *outgoingConnection {
	connection, _ := from.getConnection(connectionKey{address: to.GetAddress()})
	return connection
}

// waitUntilShared sends messages until they arrive in both directions on one socket.
func (p *sharingPair) waitUntilShared(t *testing.T) {
	t.Helper()
	exchangeUntil := func(condition func() bool) {
		waitUntil(t, func() bool {
			p.lower.Send(p.higher.GetAddress(), methodNodeNotify)
			p.higher.Send(p.lower.GetAddress(), methodNodeNotify)
			return condition()
		})
	}
	exchangeUntil(func() bool {
		connection := getMainConnection(p.higher, p.lower)
		return connection != nil && connection.isAccepted
	})
	lowerCount, higherCount := p.messageCounts[p.lower].Load(), p.messageCounts[p.higher].Load()
	exchangeUntil(func() bool {
		return p.messageCounts[p.lower].Load() > lowerCount && p.messageCounts[p.higher].Load() > higherCount
	})
}

func TestNodesThatExchangeMessagesShareAConnection(t *testing.T) {
	for name, tlsConfig := range map[string]*tls.Config{"plain": nil, "TLS": newTLSConfig(t)} {
		t.Run(name, func(t *testing.T) {
			p := startSharingPair(t, tlsConfig)
			var callers sync.WaitGroup
			for index := range 16 {
				from, to := p.lower, p.higher
				if index%2 == 0 {
					from, to = to, from
				}
				callers.Go(func() {
					for shift := range 20 {
						request := bytes.Repeat([]byte{byte(index)}, 1<<shift)
						if response, err := from.Call(t.Context(), to.GetAddress(), methodNodeEcho, testTimeout, request); !bytes.Equal(response, request) {
							t.Errorf("a request of %d bytes got %d bytes and error %v", len(request), len(response), err)
						}
					}
				})
			}
			callers.Wait()
			dialed, accepted := getMainConnection(p.lower, p.higher), getMainConnection(p.higher, p.lower)
			if dialed.socket.tcp.LocalAddr().String() != accepted.socket.tcp.RemoteAddr().String() {
				t.Error("the two directions have different sockets")
			}
			read, _ := p.higher.selectConnection(p.lower.GetAddress(), frameHeader{method: MethodRead, size: maxSharedReadSize + 1})
			if read == accepted {
				t.Error("a batch read uses the shared connection")
			}
		})
	}
}

func TestSharedConnectionFailsForBothNodesAndIsReplaced(t *testing.T) {
	for name, disconnect := range map[string]func(p *sharingPair){
		"reset by the dialer":   func(p *sharingPair) { p.lower.ResetConnections(p.higher.GetAddress()) },
		"reset by the acceptor": func(p *sharingPair) { p.higher.ResetConnections(p.lower.GetAddress()) },
		"reset of all":          func(p *sharingPair) { p.higher.ResetConnections(p.higher.GetAddress()) },
		"new secret": func(p *sharingPair) {
			p.lower.SetNodeSecrets("new secret", "")
			p.higher.SetNodeSecrets("new secret", "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := startSharingPair(t, nil)
			lowerCount, higherCount := addBlockingHandler(t, p.lower), addBlockingHandler(t, p.higher)
			errs := make(chan error, 2)
			report := func(_ []byte, err error) { errs <- err }
			p.lower.StartCall(nil, p.higher.GetAddress(), methodBlock, testTimeout, report)
			p.higher.StartCall(nil, p.lower.GetAddress(), methodBlock, testTimeout, report)
			waitUntil(t, func() bool { return lowerCount.Load()+higherCount.Load() == 2 })
			disconnect(p)
			for range 2 {
				if err := <-errs; !errors.Is(err, ErrConnectionLost) {
					t.Errorf("a call ended with %v, expected %v", err, ErrConnectionLost)
				}
			}
			p.waitUntilShared(t)
		})
	}
}

func TestSilenceOfASharedConnectionIsDetectedByItsAcceptor(t *testing.T) {
	p := startSharingPair(t, nil)
	p.lower.HandleMessage(methodCustom, func(Request) { <-t.Context().Done() }) // This stops the connection's reader.
	p.higher.Send(p.lower.GetAddress(), methodCustom)
	if _, err := p.higher.Call(t.Context(), p.lower.GetAddress(), methodNodeEcho, testTimeout); !errors.Is(err, errPeerUnresponsive) {
		t.Errorf("the call ended with %v, expected %v", err, errPeerUnresponsive)
	}
	if _, err := p.higher.Call(t.Context(), p.lower.GetAddress(), methodNodeEcho, testTimeout); err != nil {
		t.Errorf("the next call ended with %v, expected a new connection", err)
	}
}

func TestClientCannotOfferItsConnection(t *testing.T) {
	node := startNode(t, Config{LookupSecret: func(string) (string, bool) { return "secret", true }})
	client := openEndpoint(t, Config{AccessKey: "key", SecretKey: "secret"})
	client.id = 1
	connection := getMainConnection(client, node)
	connection.hasSentID.Store(true)
	client.queueID(connection.writer, framePing)
	if _, err := client.Call(t.Context(), node.GetAddress(), methodEcho, testTimeout); err != nil {
		t.Fatal(err)
	}
	node.mutex.RLock()
	defer node.mutex.RUnlock()
	if len(node.shareable) > 0 || connection.peerID.Load() != 0 {
		t.Error("the node has exchanged IDs with a client")
	}
}
