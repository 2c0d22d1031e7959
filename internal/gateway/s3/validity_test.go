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
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/gateway/viewertoken"
)

// revokingStore accepts large objects and parts, and revokes adminKey between their content and their commit.
type revokingStore struct {
	*fakeStore
	commitCount atomic.Int64
}

func (*revokingStore) GetMaxObjectSize() int { return 4 * fakeMaxTileSize }

func (*revokingStore) GetUpload(context.Context, string, string, string) (client.MultipartUpload, error) {
	return client.MultipartUpload{}, nil
}

func (s *revokingStore) PutObject(_ context.Context, _ string, source client.Object) (info client.Info, err error) {
	_, err = io.Copy(io.Discard, source.Content)
	s.setCredential(adminKey, nil)
	if err == nil && source.Verify != nil {
		err = source.Verify(&info)
	}
	if err == nil {
		s.commitCount.Add(1)
	}
	return info, err
}

func (s *revokingStore) UploadPart(ctx context.Context, bucket, _ string, _ int, source client.Object) (client.Part, error) {
	_, err := s.PutObject(ctx, bucket, source)
	return client.Part{}, err
}

func TestRevocationStopsCommitOfStreamedContent(t *testing.T) {
	content := strings.Repeat("a", fakeMaxTileSize+1)
	for target, body := range map[string]string{
		"/tiles/k":                         content,
		"/tiles/k?uploadId=1&partNumber=1": content,
		"/tiles?extract=tar":               buildArchive(t, tar.Header{Name: "k", Size: fakeMaxTileSize + 1}),
	} {
		store := &revokingStore{fakeStore: newFakeStore()}
		startGateway(t, Config{Client: store, Maps: store}).checkRequest("403 InvalidAccessKeyId", adminKey, "PUT", target, body)
		checkEqual(t, "commit count of "+target, store.commitCount.Load(), 0)
	}
}

func TestBodySentAfterRevocationOrExpiryHasNoEffect(t *testing.T) {
	const interimResponse = "HTTP/1.1 100 Continue\r\n\r\n"
	for expected, replacement := range map[string]*clustermap.Credential{"403 InvalidAccessKeyId": nil, "403 AccessDenied": {ExpiresAt: time.Unix(1, 0)}} {
		for _, test := range []struct{ method, target, body string }{
			{"PUT", "/tiles/own/k", "late"},
			{"POST", "/tiles?delete", "<Delete><Object><Key>own/k</Key></Object></Delete>"},
			{"PUT", "/tiles?lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>"},
		} {
			gateway := startGateway(t, Config{})
			gateway.checkRequest("200", adminKey, "PUT", "/tiles/own/k", "initial")
			socket := gateway.dial()
			_, err := io.WriteString(socket, gateway.formatHead(adminKey, test.method, test.target, "expect: 100-continue", fmt.Sprint("content-length: ", len(test.body))))
			requireNoError(t, err)
			_, err = io.ReadFull(socket, make([]byte, len(interimResponse)))
			requireNoError(t, err)
			gateway.store.setCredential(adminKey, replacement)
			_, err = io.WriteString(socket, test.body)
			requireNoError(t, err)
			checkEqual(t, "outcome of "+test.target, gateway.readResponse(socket, test.method).outcome, expected)
			checkEqual(t, "content", gateway.checkRequest("200", scopedKey, "GET", "/tiles/own/k", "").body, "initial")
			checkEqual(t, "rule count", len(gateway.store.GetMap().Buckets[testBucket].Lifecycle), 0)
		}
	}
}

func TestGatewayWithStaleCredentialsRefusesRequests(t *testing.T) {
	var isStale atomic.Bool
	gateway := startGateway(t, Config{HasCurrentCredentials: func() bool { return !isStale.Load() }})
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/k", "data")
	isStale.Store(true)
	token := viewertoken.Token{AccessKey: adminKey, Bucket: testBucket, ExpiresAt: time.Now().Add(time.Hour)}
	gateway.checkRequest("503 ServiceUnavailable", adminKey, "GET", "/tiles/k", "")
	gateway.checkRequest("503 ServiceUnavailable", "", "GET", "/tiles/k?"+TokenParameter+"="+token.Sign(secretKey), "")
}
