package s3

import (
	"archive/tar"
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/client"
)

// gatedStore holds each Upload until gate is closed, and refuses the second one.
type gatedStore struct {
	*fakeStore
	gate      chan struct{}
	callCount atomic.Int64
}

func (s *gatedStore) Upload(ctx context.Context, bucket string, tiles []client.Tile) []client.Result {
	if <-s.gate; s.callCount.Add(1) == 2 {
		s.setFailure(client.ErrOverloaded)
	}
	return s.fakeStore.Upload(ctx, bucket, tiles)
}

func TestArchiveIsReadWhileABatchIsStored(t *testing.T) {
	store := &gatedStore{fakeStore: newFakeStore(), gate: make(chan struct{})}
	gateway := startGateway(t, Config{Client: store, Maps: store})
	var headers []tar.Header
	for index := range 2*archiveBatchSize/fakeMaxTileSize - 1 {
		headers = append(headers, tar.Header{Name: fmt.Sprint(index), Size: fakeMaxTileSize})
	}
	body, socket := buildArchive(t, headers...), gateway.dial()
	// The second batch is larger than the buffers of the sockets.
	requireNoError(t, socket.SetWriteDeadline(time.Now().Add(time.Minute)))
	_, err := io.WriteString(socket, gateway.formatHead(scopedKey, "PUT", "/tiles/own/?extract=tar", fmt.Sprint("content-length: ", len(body)))+body)
	close(store.gate)
	requireNoError(t, err)
	response := gateway.readResponse(socket, "PUT")
	if response.outcome != "500 InternalError" || !strings.Contains(response.body, "(32 tiles of the archive were stored)") {
		t.Errorf("response is %s %s, expected 500 after 32 tiles", response.outcome, response.body)
	}
}

type panickingStore struct{ *fakeStore }

func (panickingStore) Upload(context.Context, string, []client.Tile) []client.Result {
	panic("planted")
}

func TestPanicInABackgroundBatchFailsOnlyItsRequest(t *testing.T) {
	store := panickingStore{newFakeStore()}
	gateway := startGateway(t, Config{Client: store, Maps: store})
	gateway.checkRequest("500 InternalError", scopedKey, "PUT", "/tiles/own/?extract=tar", buildArchive(t, tar.Header{Name: "a", Size: 1}))
	gateway.checkRequest("200", scopedKey, "PUT", "/tiles/own/a", "a")
}
