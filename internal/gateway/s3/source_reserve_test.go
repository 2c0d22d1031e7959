package s3

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"

	"stripeseal/client"
)

// floodedStore holds each Put of the key "flood" until gate is closed.
type floodedStore struct {
	*fakeStore
	started, gate chan struct{}
}

func (s *floodedStore) Put(ctx context.Context, bucket string, tile client.Tile) (client.Info, error) {
	if tile.Key == "flood" {
		s.started <- struct{}{}
		<-s.gate
	}
	return s.fakeStore.Put(ctx, bucket, tile)
}

func TestBodiesExcludeNoOtherAddressOfTheirCredential(t *testing.T) {
	t.Parallel()
	const bodyCount, bodySize = 32, maxOrdinarySize + 1
	store := &floodedStore{fakeStore: newFakeStore(), started: make(chan struct{}), gate: make(chan struct{})}
	gateway := startGateway(t, Config{Client: store, Maps: store, MemoryLimit: bodyCount * bodySize})
	defer close(store.gate)
	body, dialer := strings.Repeat("a", bodySize), net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP("127.0.0.2")}}
	for range bodyCount {
		socket, err := dialer.DialContext(t.Context(), "tcp", gateway.address)
		requireNoError(t, err)
		defer socket.Close()
		writeText(t, socket, gateway.formatHead(adminKey, "PUT", "/tiles/flood", fmt.Sprint("content-length: ", bodySize))+body)
		<-store.started
	}
	checkEqual(t, "the used memory", gateway.server.memory.getUsedSize(), bodyCount*bodySize)
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/other", body)
}
