package s3

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"testing"
	"time"

	"stripeseal/client"
)

// heldReadStore reports the key count of each GetBatch, and blocks it until gate is done.
type heldReadStore struct {
	*fakeStore
	gate      context.Context
	keyCounts chan int
}

func (s *heldReadStore) GetBatch(ctx context.Context, bucket string, keys []string) []client.Result {
	s.keyCounts <- len(keys)
	<-s.gate.Done()
	return s.fakeStore.GetBatch(ctx, bucket, keys)
}

// Streams that share a rate get their first bytes once the first batches of all are read.
func TestStreamsThatShareARateStartWithSmallBatches(t *testing.T) {
	const rate, streamCount, maxSeconds = 200, 128, 2
	gate, openGate := context.WithCancel(t.Context())
	defer openGate()
	store := &heldReadStore{newFakeStore(), gate, make(chan int, rate*streamCount)}
	body := encodeKeys(store.putArchiveTiles(rate, 100)...)
	next := *store.GetMap()
	next.Credentials = maps.Clone(next.Credentials)
	credential := next.Credentials[adminKey]
	credential.ReadRate = rate
	next.Credentials[adminKey] = credential
	store.clusterMap.Store(&next)
	gateway := startGateway(t, Config{Maps: store, Client: store, Logger: slog.New(slog.DiscardHandler)})
	keyCount := 0
	for range streamCount {
		writeText(t, gateway.dial(), gateway.formatHead(adminKey, "POST", "/tiles?archive=tar", fmt.Sprint("content-length: ", len(body)))+body)
		keyCount += <-store.keyCounts
	}
	if keyCount > maxSeconds*rate {
		t.Errorf("the first batches need %v of the rate, expected at most %d s", time.Duration(keyCount)*time.Second/rate, maxSeconds)
	}
}
