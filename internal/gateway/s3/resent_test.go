package s3

import (
	"context"
	"crypto/md5"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
)

const invocationHeader = "amz-sdk-invocation-id: a"

// resendingStore answers as a leader that has applied an earlier copy of each request that it can identify.
type resendingStore struct {
	*fakeStore
	signatureHash     atomic.Uint32
	modificationLimit atomic.Int64
	invocationID      atomic.Value
	digest            atomic.Value
}

func (s *resendingStore) Put(ctx context.Context, bucket string, source client.Tile) (client.Info, error) {
	s.digest.Store(router.GetWriteOptions(ctx).GetDigest())
	s.invocationID.Store(router.GetWriteOptions(ctx).GetInvocationID())
	hash, _ := router.GetWriteOptions(ctx).GetSignature()
	if s.signatureHash.Store(hash); router.GetWriteOptions(ctx).IsCopyDetectable() {
		return client.Info{}, client.ErrUnknownOutcome
	}
	return s.fakeStore.Put(ctx, bucket, source)
}

func (s *resendingStore) SetBucketLifecycle(ctx context.Context, _ string, _ []client.LifecycleRule) error {
	s.digest.Store(router.GetWriteOptions(ctx).GetDigest())
	return nil
}

func (*resendingStore) FindEarlierAttempt(context.Context, string, string, [md5.Size]byte) (time.Time, error) {
	return time.Time{}, client.ErrUnknownOutcome
}

func (s *resendingStore) Delete(ctx context.Context, bucket, key string) error {
	return s.DeleteIf(ctx, bucket, key, client.Condition{})
}

func (s *resendingStore) DeleteIf(ctx context.Context, bucket, key string, condition client.Condition) error {
	if router.GetWriteOptions(ctx).IsCopyDetectable() {
		return client.ErrUnknownOutcome
	}
	return s.fakeStore.DeleteIf(ctx, bucket, key, condition)
}

func (s *resendingStore) SetAttributes(ctx context.Context, bucket, key string, attributes client.Attributes, condition client.Condition) (client.Info, error) {
	s.modificationLimit.Store(router.GetWriteOptions(ctx).ModificationLimit)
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

func TestInvocationIDDependsOnTheCredentialAndTheRequest(t *testing.T) {
	const otherKey = "other-admin"
	gateway, store := startResendingGateway(t)
	withOther := *store.GetMap()
	withOther.Credentials = maps.Clone(withOther.Credentials)
	withOther.Credentials[otherKey] = withOther.Credentials[adminKey]
	store.clusterMap.Store(&withOther)
	getID := func(accessKey, path string, headers ...string) any {
		gateway.checkRequest("500 InternalError", accessKey, "PUT", path, "", headers...)
		return store.invocationID.Load()
	}
	first := getID(adminKey, "/tiles/k", invocationHeader, "amz-sdk-request: attempt=1")
	checkEqual(t, "ID of a retry", getID(adminKey, "/tiles/k", invocationHeader, "amz-sdk-request: attempt=2"), first)
	for name, other := range map[string]any{
		"credential": getID(otherKey, "/tiles/k", invocationHeader),
		"key":        getID(adminKey, "/tiles/l", invocationHeader),
		"metadata":   getID(adminKey, "/tiles/k", invocationHeader, "x-amz-meta-a: b"),
		"call":       getID(adminKey, "/tiles/k", "amz-sdk-invocation-id: b"),
	} {
		checkEqual(t, "another "+name+" has the same ID", other == first, false)
	}
}

func TestEqualSignatureIsACopyOnlyBehindAProxy(t *testing.T) {
	gateway, _ := startResendingGateway(t)
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/k", "")
	for _, header := range []string{"via: 1.1 proxy", "x-forwarded-for: 192.0.2.1"} {
		gateway.checkRequest("500 InternalError", adminKey, "PUT", "/tiles/k", "", header)
	}
	head := strings.Replace(gateway.formatHead(adminKey, "PUT", "/tiles/k", "content-length: 0"), "HTTP/1.1", "HTTP/1.0", 1)
	checkEqual(t, "HTTP/1.0 is left to the shard", strings.Contains(gateway.sendText(head).body, "InternalError"), true)
}

func TestWriteOfARetryingClientHasADigest(t *testing.T) {
	gateway, store := startResendingGateway(t)
	for userAgent, isUnknown := range map[string]bool{"curl/8.0": true, "MinIO (linux; amd64) minio-go/v7.0.90": true, "aws-cli/2.34.24": false} {
		getDigest := func(content string) protocol.RequestDigest {
			gateway.checkRequest("500 InternalError", adminKey, "PUT", "/tiles/k", content, "user-agent: "+userAgent)
			return store.digest.Load().(protocol.RequestDigest)
		}
		first := getDigest("a")
		checkEqual(t, "the digest is set", first.IsSet(), true)
		checkEqual(t, "HasUnknownClient", first.HasUnknownClient, isUnknown)
		checkEqual(t, "hash of an equal request", getDigest("a").Hash, first.Hash)
		checkEqual(t, "other content has the same hash", getDigest("b").Hash == first.Hash, false)
	}
}

func TestDigestOfABucketChangeDependsOnItsUnsignedBody(t *testing.T) {
	gateway, store := startResendingGateway(t)
	getHash := func(dayCount int) uint64 {
		body := fmt.Sprintf("<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><Expiration><Days>%d</Days></Expiration></Rule></LifecycleConfiguration>", dayCount)
		gateway.checkRequest("200", adminKey, "PUT", "/tiles?lifecycle", body, "user-agent: curl/8.0", "x-amz-content-sha256: UNSIGNED-PAYLOAD")
		return store.digest.Load().(protocol.RequestDigest).Hash
	}
	first := getHash(1)
	checkEqual(t, "hash of an equal request", getHash(1), first)
	checkEqual(t, "other rules have the same hash", getHash(2) == first, false)
}

func TestRcloneKeepsItsIDsUntilTheFinalization(t *testing.T) {
	gateway, store := startResendingGateway(t)
	for _, level := range []clustermap.Level{clustermap.Level3, clustermap.Level4} {
		changed := *store.GetMap()
		changed.Settings.Level = level
		store.clusterMap.Store(&changed)
		gateway.sendText(gateway.formatHead(adminKey, "PUT", "/tiles/k", "content-length: 0", "user-agent: rclone/v1", invocationHeader, "amz-sdk-request: attempt=1; max=10"))
		checkEqual(t, "the write has an ID", store.invocationID.Load().(protocol.InvocationID).IsSet(), level == clustermap.Level3)
		checkEqual(t, "the write has a digest", store.digest.Load().(protocol.RequestDigest).IsSet(), level == clustermap.Level4)
	}
}
