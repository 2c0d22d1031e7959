package s3

import (
	"context"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/client"
)

// rateLimitedStore refuses the tiles in flight beyond rate, which would time out in a cluster.
type rateLimitedStore struct {
	*fakeStore
	rate                    int64
	pendingCount, readCount atomic.Int64
}

func (s *rateLimitedStore) GetBatch(ctx context.Context, bucket string, keys []string) []client.Result {
	pendingCount := s.pendingCount.Add(int64(len(keys)))
	defer s.pendingCount.Add(-int64(len(keys)))
	s.readCount.Add(int64(len(keys)))
	time.Sleep(time.Millisecond)
	results := s.fakeStore.GetBatch(ctx, bucket, keys)
	if pendingCount > s.rate {
		results[0].Err = client.ErrOverloaded
	}
	return results
}

func TestArchiveReadStaysWithinTheReadRate(t *testing.T) {
	for _, rate := range []int64{1, 7, 250} {
		store := &rateLimitedStore{fakeStore: newFakeStore(), rate: rate}
		keys := store.putArchiveTiles(300, 100)
		next := *store.GetMap()
		next.Credentials = maps.Clone(next.Credentials)
		credential := next.Credentials[adminKey]
		credential.ReadRate = rate
		next.Credentials[adminKey] = credential
		store.clusterMap.Store(&next)
		gateway := startGateway(t, Config{Maps: store, Client: store})
		gateway.checkRequest("200", adminKey, "POST", "/tiles?archive=tar", encodeKeys(keys...))
		checkEqual(t, "tiles read", store.readCount.Load(), int64(len(keys)))
	}
}
