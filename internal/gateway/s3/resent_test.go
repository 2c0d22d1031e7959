package s3

import (
	"context"
	"crypto/md5"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/router"
)

const invocationHeader = "amz-sdk-invocation-id: a"

// resendingStore answers as a leader that has applied an earlier copy of each request that it can identify.
type resendingStore struct {
	*fakeStore
	signatureHash     atomic.Uint32
	modificationLimit atomic.Int64
}

func (s *resendingStore) Put(ctx context.Context, bucket string, source client.Tile) (client.Info, error) {
	hash, _, _ := router.GetSignature(ctx)
	if s.signatureHash.Store(hash); router.IsCopyDetectable(ctx) {
		return client.Info{}, client.ErrUnknownOutcome
	}
	return s.fakeStore.Put(ctx, bucket, source)
}

func (s *resendingStore) Delete(ctx context.Context, bucket, key string) error {
	return s.DeleteIf(ctx, bucket, key, client.Condition{})
}

func (s *resendingStore) DeleteIf(ctx context.Context, bucket, key string, condition client.Condition) error {
	if router.IsCopyDetectable(ctx) {
		return client.ErrUnknownOutcome
	}
	return s.fakeStore.DeleteIf(ctx, bucket, key, condition)
}

func (s *resendingStore) SetAttributes(ctx context.Context, bucket, key string, attributes client.Attributes, condition client.Condition) (client.Info, error) {
	s.modificationLimit.Store(router.GetModificationLimit(ctx))
	return s.fakeStore.SetAttributes(ctx, bucket, key, attributes, condition)
}

func startResendingGateway(t *testing.T) (*testGateway, *resendingStore) {
	store := &resendingStore{fakeStore: newFakeStore()}
	for _, key := range []string{"k", "source"} {
		_, err := store.Put(t.Context(), testBucket, client.Tile{Key: key, Data: []byte(key)})
		requireNoError(t, err)
	}
	return startGateway(t, Config{Client: store, Maps: store}), store
}

func TestShardDecidesTheFailedConditionsOfAnSDKCall(t *testing.T) {
	gateway, _ := startResendingGateway(t)
	staleETag := fmt.Sprintf(`"%x"`, md5.Sum([]byte("old")))
	const staleDate = "x-amz-copy-source-if-unmodified-since: Sat, 01 Jan 2000 00:00:00 GMT"
	for _, request := range [][]string{
		{"PUT"}, {"DELETE"}, {"PUT", "if-match: " + staleETag}, {"DELETE", "if-match: " + staleETag},
		{"PUT", "x-amz-copy-source: tiles/source", staleDate},
		{"PUT", "x-amz-copy-source: tiles/k", staleDate, "x-amz-metadata-directive: REPLACE"},
	} {
		gateway.checkRequest("500 InternalError", adminKey, request[0], "/tiles/k", "", append(request[1:], invocationHeader)...)
	}
	response := gateway.checkRequest("200", adminKey, "POST", "/tiles?delete", "<Delete><Object><Key>k</Key><ETag>"+staleETag+"</ETag></Object></Delete>", invocationHeader)
	checkEqual(t, "DeleteObjects reports InternalError", strings.Contains(response.body, "InternalError"), true)
}

func TestOnlyCopiesOfOneAttemptHaveTheSameHash(t *testing.T) {
	gateway, store := startResendingGateway(t)
	// As in boto3, the SDK's headers are not signed.
	head := strings.TrimSuffix(gateway.formatHead(adminKey, "PUT", "/tiles/k", "content-length: 0"), "\r\n")
	getHash := func(invocationID string, attempt int) uint32 {
		gateway.sendText(fmt.Sprintf("%samz-sdk-invocation-id: %s\r\namz-sdk-request: attempt=%d\r\n\r\n", head, invocationID, attempt))
		return store.signatureHash.Load()
	}
	first := getHash("a", 1)
	checkEqual(t, "hash of a copy", getHash("a", 1), first)
	checkEqual(t, "a retry has the same hash", getHash("a", 2) == first, false)
	checkEqual(t, "another call has the same hash", getHash("b", 1) == first, false)
}

func TestSelfCopyCommitsWithItsSourceDate(t *testing.T) {
	gateway, store := startResendingGateway(t)
	date := time.Now().Add(time.Hour).UTC().Truncate(time.Second)
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/k", "", "x-amz-copy-source: tiles/k",
		"x-amz-copy-source-if-unmodified-since: "+date.Format(http.TimeFormat), "x-amz-metadata-directive: REPLACE")
	checkEqual(t, "modification limit", store.modificationLimit.Load(), date.UnixMilli()+999)
}
