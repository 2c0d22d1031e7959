package s3

import (
	"archive/tar"
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
)

// heldLookupStore blocks listings and lookups until gate is closed, and closes it at maxCount of them.
type heldLookupStore struct {
	*fakeStore
	gate     context.Context
	openGate context.CancelFunc
	maxCount int64
	count    atomic.Int64
}

func (s *heldLookupStore) waitForGate() {
	if s.count.Add(1) == s.maxCount {
		s.openGate()
	}
	<-s.gate.Done()
}

func (s *heldLookupStore) List(_ context.Context, _ string, options client.ListOptions) (client.ListPage, error) {
	if options.Limit*infoMemory > unreservedSize {
		s.waitForGate()
	}
	return client.ListPage{}, nil
}

func (s *heldLookupStore) ListUploads(context.Context, string, client.ListUploadsOptions) (client.UploadPage, error) {
	s.waitForGate()
	return client.UploadPage{}, nil
}

func (s *heldLookupStore) HeadBatch(ctx context.Context, bucket string, keys []string) []client.Result {
	if len(keys)*infoMemory > unreservedSize {
		s.waitForGate()
	}
	return s.fakeStore.HeadBatch(ctx, bucket, keys)
}

func TestListingsAndLookupsReserveMemoryFirst(t *testing.T) {
	t.Parallel()
	const requestCount = 40
	keyList := "[" + strings.Repeat(`"k",`, 1999) + `"k"]`
	for _, request := range [][3]string{{"GET", "/tiles?list-type=2"}, {"GET", "/tiles?uploads"}, {"POST", "/tiles?archive=tar&missing=skip", keyList}} {
		method, target, body := request[0], request[1], request[2]
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			store := &heldLookupStore{fakeStore: newFakeStore(), maxCount: requestCount}
			store.gate, store.openGate = context.WithCancel(t.Context())
			gateway := startGateway(t, Config{Client: store, Maps: store})
			outcomes := make(chan string, requestCount)
			for range requestCount {
				socket := gateway.dial()
				writeText(t, socket, gateway.formatHead(adminKey, method, target, fmt.Sprint("content-length: ", len(body)))+body)
				go func(socket net.Conn) { outcomes <- gateway.readResponse(socket, method).outcome }(socket)
			}
			checkEqual(t, "first outcome", <-outcomes, "503 SlowDown")
			store.openGate()
			for range requestCount - 1 {
				<-outcomes
			}
			gateway.checkRequest("200", adminKey, method, target, body)
		})
	}
}

// unavailableShardStore blocks every request for the name "unavailable", whatever its size.
type unavailableShardStore struct{ heldLookupStore }

func (s *unavailableShardStore) waitForShard(ctx context.Context, name string) error {
	if name != "unavailable" {
		return nil
	}
	s.count.Add(1)
	select {
	case <-s.gate.Done():
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (s *unavailableShardStore) List(ctx context.Context, _ string, options client.ListOptions) (client.ListPage, error) {
	if options.Prefix == "partly-available" && options.Limit > 1 {
		options.Prefix = "unavailable"
	}
	return client.ListPage{}, s.waitForShard(ctx, options.Prefix)
}

func (s *unavailableShardStore) ListUploads(ctx context.Context, _ string, options client.ListUploadsOptions) (client.UploadPage, error) {
	return client.UploadPage{}, s.waitForShard(ctx, options.Prefix)
}

func (s *unavailableShardStore) ListStorageOrder(ctx context.Context, _, prefix, _ string) (client.StoragePage, error) {
	return client.StoragePage{}, s.waitForShard(ctx, prefix)
}

func (s *unavailableShardStore) HeadBatch(ctx context.Context, bucket string, keys []string) []client.Result {
	for _, key := range keys {
		if err := s.waitForShard(ctx, key); err != nil {
			return slices.Repeat([]client.Result{{Err: err}}, len(keys))
		}
	}
	return s.fakeStore.HeadBatch(ctx, bucket, keys)
}

func TestRequestsToAnUnavailableShardLeaveMemoryForOthers(t *testing.T) {
	t.Parallel()
	keyList := "[" + strings.Repeat(`"unavailable",`, 999) + `"k"]`
	for _, request := range [][3]string{
		{"GET", "/tiles?prefix=unavailable"}, {"GET", "/tiles?prefix=unavailable&uploads"},
		{"GET", "/tiles/unavailable?archive=keys"}, {"POST", "/tiles?archive=tar&missing=skip", keyList},
	} {
		method, target, body := request[0], request[1], request[2]
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			store := &unavailableShardStore{heldLookupStore{fakeStore: newFakeStore(), gate: t.Context()}}
			gateway := startGateway(t, Config{Client: store, Maps: store})
			for index := range int64(40) {
				writeText(t, gateway.dial(), gateway.formatHead(adminKey, method, target, fmt.Sprint("content-length: ", len(body)))+body)
				for deadline := time.Now().Add(time.Minute); store.count.Load() == index; time.Sleep(time.Millisecond) {
					if time.Now().After(deadline) {
						t.Fatalf("request %d has not reached the store", index)
					}
				}
			}
			gateway.checkRequest("200", adminKey, method, strings.ReplaceAll(target, "unavailable", "healthy"), strings.ReplaceAll(body, "unavailable", "healthy"))
		})
	}
}

// checkListingBesideStalledRequests lists a healthy prefix while enough requests to fill the work memory wait for their later keys.
// Each of boundaryKeys starts a shard before the unavailable one.
func checkListingBesideStalledRequests(t *testing.T, method, target, body string, boundaryKeys ...string) {
	const requestCount = workMemoryLimit / (lookupCount * infoMemory)
	store := &unavailableShardStore{heldLookupStore{fakeStore: newFakeStore(), gate: t.Context()}}
	shards := []clustermap.Shard{{ID: 1}}
	for index, key := range append(boundaryKeys, "unavailable") {
		boundary := tile.NewRoutingKey(testBucket, key)
		shards[index].Range.End = boundary
		shards = append(shards, clustermap.Shard{ID: shards[index].ID + 1, Range: tile.Range{Start: boundary}})
	}
	store.GetMap().Shards = shards
	gateway := startGateway(t, Config{Client: store, Maps: store})
	for index := range int64(requestCount) {
		writeText(t, gateway.dial(), gateway.formatHead(adminKey, method, target, fmt.Sprint("content-length: ", len(body)))+body)
		waitUntil(t, "the request has reached the store", func() bool { return store.count.Load() > index })
	}
	gateway.checkRequest("200", adminKey, "GET", "/tiles?prefix=healthy", "")
}

func TestLaterKeysOfABatchReadInAnUnavailableShardLeaveMemoryForOthers(t *testing.T) {
	t.Parallel()
	checkListingBesideStalledRequests(t, "POST", "/tiles?archive=tar&missing=skip", "["+strings.Repeat(`"k",`, lookupCount-1)+`"unavailable"]`)
}

func TestBatchReadsOfManyShardsLeaveMemoryForOthers(t *testing.T) {
	t.Parallel()
	// The healthy shards use up the probes of probeShards.
	keys := make([]string, maxSmallWorkSize/infoMemory)
	for index := range keys {
		keys[index] = fmt.Sprintf("k%03d", index)
	}
	body := `["` + strings.Join(keys, `","`) + `",` + strings.Repeat(`"k000",`, lookupCount-len(keys)-1) + `"unavailable"]`
	checkListingBesideStalledRequests(t, "POST", "/tiles?archive=tar&missing=skip", body, keys...)
}

func TestLaterKeysOfAListingInAnUnavailableShardLeaveMemoryForOthers(t *testing.T) {
	t.Parallel()
	checkListingBesideStalledRequests(t, "GET", "/tiles?prefix=partly-available", "")
}

func TestXMLElementsAreLimitedWhileDecoding(t *testing.T) {
	store := &heldLookupStore{fakeStore: newFakeStore()}
	gateway := startGateway(t, Config{Client: store, Maps: store})
	for _, request := range [][4]string{
		{"POST", "/tiles?delete", "Delete", "<Object/>"},
		{"POST", "/tiles/k?uploadId=1", "CompleteMultipartUpload", "<Part/>"},
		{"PUT", "/tiles?lifecycle", "LifecycleConfiguration", "<a/>"},
	} {
		// The root is not closed, so a decoder that reaches the end reports a syntax error.
		body := "<" + request[2] + ">" + strings.Repeat(request[3], 200_000)
		if response := gateway.checkRequest("400 MalformedXML", adminKey, request[0], request[1], body); !strings.Contains(response.body, "elements") {
			t.Errorf("response to %s is %s, expected the limit of elements", request[1], response.body)
		}
	}
}

func TestTarUploadCountsMetadataInItsBatches(t *testing.T) {
	const tileCount, metadataSize = 20_000, 2000
	gateway := startGateway(t, Config{})
	headers := make([]tar.Header, tileCount)
	for index := range headers {
		headers[index].Name = fmt.Sprint(index)
	}
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/a/?extract=tar", buildArchive(t, headers...), "x-amz-meta-a: "+strings.Repeat("a", metadataSize))
	if _, counts := gateway.store.getCounts(); counts[0]*metadataSize > archiveBatchSize {
		t.Errorf("a batch has %d bytes of metadata, expected at most %d", counts[0]*metadataSize, archiveBatchSize)
	}
}

// keyLimitStore fails a GetBatch of more than maxKeyCount keys.
type keyLimitStore struct {
	*fakeStore
	maxKeyCount int
}

func (s keyLimitStore) GetBatch(ctx context.Context, bucket string, keys []string) []client.Result {
	results := s.fakeStore.GetBatch(ctx, bucket, keys)
	if len(keys) > s.maxKeyCount {
		results[0].Err = fmt.Errorf("the batch has %d keys, expected at most %d", len(keys), s.maxKeyCount)
	}
	return results
}

func TestBatchReadCountsMetadataInItsBatches(t *testing.T) {
	const metadataSize = 8000
	store := keyLimitStore{newFakeStore(), readBatchSize / metadataSize}
	_, err := store.Put(t.Context(), testBucket, client.Tile{Key: "k", Attributes: client.Attributes{Metadata: map[string]string{"a": strings.Repeat("a", metadataSize)}}})
	requireNoError(t, err)
	startGateway(t, Config{Client: store, Maps: store}).checkRequest("200", adminKey, "POST", "/tiles?archive=tar", "["+strings.Repeat(`"k",`, 999)+`"k"]`)
}
