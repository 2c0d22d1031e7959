package s3

import (
	"strings"
	"sync"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/gateway/viewertoken"
)

func TestCredentialScope(t *testing.T) {
	gateway := startGateway(t, Config{})
	const denied = "403 AccessDenied"
	gateway.checkRequest("200", adminKey, "PUT", "/other", "")
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/foreign", "data")
	gateway.checkRequest("200", scopedKey, "PUT", "/tiles/own/k", "data")
	gateway.checkRequest("200", scopedKey, "GET", "/tiles?prefix=own/", "")
	gateway.checkRequest("409 BucketAlreadyOwnedByYou", scopedKey, "PUT", "/tiles", "")
	for _, request := range []string{
		"GET /tiles/foreign", "PUT /tiles/foreign", "DELETE /tiles/foreign", "GET /tiles", "GET /tiles?prefix=own", "GET /other/own/k",
		"GET /other?location", "PUT /other", "DELETE /tiles", "PUT /tiles?lifecycle", "DELETE /tiles?cors",
	} {
		method, target, _ := strings.Cut(request, " ")
		gateway.checkRequest(denied, scopedKey, method, target, "")
		gateway.checkRequest(denied, "", method, target, "")
	}
	gateway.checkRequest(denied, writerKey, "PUT", "/new", "")
	gateway.checkRequest(denied, writerKey, "GET", "/tiles/foreign", "")
	gateway.checkRequest(denied, scopedKey, "PUT", "/tiles/own/copy", "", "x-amz-copy-source: tiles/foreign")
	if listing := gateway.checkRequest("200", scopedKey, "GET", "/", "").body; strings.Contains(listing, "other") {
		t.Errorf("ListBuckets returned a bucket outside the scope: %s", listing)
	}
	response := gateway.checkRequest("200", scopedKey, "POST", "/tiles/?delete=", "<Delete><Object><Key>foreign</Key></Object><Object><Key>own/k</Key></Object></Delete>")
	if !strings.Contains(response.body, "<Error><Key>foreign</Key><Code>AccessDenied") {
		t.Errorf("DeleteObjects = %s, expected AccessDenied for the foreign key", response.body)
	}
	gateway.checkRequest("200", adminKey, "GET", "/tiles/foreign", "")
	gateway.checkRequest("404 NoSuchKey", adminKey, "GET", "/tiles/own/k", "")
}

func TestUnknownAccessKeyRefreshesMap(t *testing.T) {
	gateway := startGateway(t, Config{})
	gateway.checkRequest("403 InvalidAccessKeyId", "new", "GET", "/", "")
	next := *gateway.store.GetMap()
	next.Credentials = map[string]clustermap.Credential{"new": {SecretKey: secretKey}}
	gateway.store.pendingMap.Store(&next)
	gateway.checkRequest("200", "new", "GET", "/", "")

	const requestCount = 100
	var requests sync.WaitGroup
	startedAt, initialCount := time.Now(), gateway.store.refreshCount.Load()
	for range requestCount {
		requests.Go(func() { gateway.checkRequest("403 InvalidAccessKeyId", "unknown", "GET", "/", "") })
	}
	requests.Wait()
	if refreshCount, limit := gateway.store.refreshCount.Load()-initialCount, int64(time.Since(startedAt)/refreshInterval)+1; refreshCount > limit {
		t.Errorf("refresh count = %d, expected at most %d", refreshCount, limit)
	}

	gateway.store.setFailure(client.ErrRefused)
	gateway.checkRequest("503 ServiceUnavailable", "unknown", "GET", "/", "")
}

func TestToken(t *testing.T) {
	gateway := startGateway(t, Config{})
	const denied = "403 AccessDenied"
	for _, key := range []string{"own/a/k", "own/b/k", "foreign"} {
		gateway.checkRequest("200", adminKey, "PUT", "/tiles/"+key, "data")
	}
	formatQuery := func(accessKey, secret, prefix string, lifetime time.Duration) string {
		return "?" + TokenParameter + "=" + viewertoken.Token{AccessKey: accessKey, Bucket: testBucket, Prefix: prefix, ExpiresAt: time.Now().Add(lifetime)}.Sign(secret)
	}
	valid := formatQuery(scopedKey, secretKey, "own/a/", time.Hour)
	checkEqual(t, "content", gateway.checkRequest("200", "", "GET", "/tiles/own/a/k"+valid, "").body, "data")
	gateway.checkRequest(denied, "", "PUT", "/tiles/own/a/k"+valid, "")
	gateway.checkRequest(denied, "", "DELETE", "/tiles/own/a/k"+valid, "")
	for _, target := range []string{
		"/tiles/own/b/k" + valid,
		"/tiles" + valid + "&prefix=own/a/",
		"/tiles/own/a/k" + valid + "&response-content-type=text/html",
		"/tiles/own/a/k" + valid[:len(valid)-4],
		"/tiles/own/a/k" + formatQuery(scopedKey, secretKey, "own/a/", -time.Minute),
		"/tiles/own/a/k" + formatQuery(scopedKey, "other secret", "own/a/", time.Hour),
		"/tiles/own/a/k" + formatQuery(writerKey, secretKey, "own/a/", time.Hour),
		"/tiles/foreign" + formatQuery(scopedKey, secretKey, "", time.Hour),
	} {
		gateway.checkRequest(denied, "", "GET", target, "")
	}
	gateway.store.clusterMap.Store(&clustermap.Map{Buckets: gateway.store.GetMap().Buckets})
	gateway.checkRequest("403 InvalidAccessKeyId", "", "GET", "/tiles/own/a/k"+valid, "")
}
