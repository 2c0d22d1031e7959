package s3

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/gateway/sigv4"
	"stripeseal/internal/gateway/viewertoken"
)

func TestCredentialsAndTokensExpireByTheConfiguredTime(t *testing.T) {
	const denied, target = "403 AccessDenied", "/tiles/own/k"
	var offset atomic.Int64
	gateway := startGateway(t, Config{GetTime: func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }})
	gateway.checkRequest("200", adminKey, "PUT", target, "data")
	next := *gateway.store.GetMap()
	next.Credentials = map[string]clustermap.Credential{
		"viewer": {SecretKey: secretKey, Verbs: []clustermap.Verb{clustermap.VerbRead}, ExpiresAt: time.Now().Add(3 * time.Hour), MaxTokenLifetime: 4 * time.Hour},
	}
	gateway.store.clusterMap.Store(&next)
	formatTarget := func(lifetime time.Duration, subject string) string {
		token := viewertoken.Token{AccessKey: "viewer", Bucket: testBucket, ExpiresAt: time.Now().Add(lifetime), Subject: subject}
		return target + "?" + TokenParameter + "=" + token.Sign(secretKey)
	}
	short, longest := formatTarget(time.Hour, "user-1"), formatTarget(4*time.Hour, "")
	gateway.checkRequest("200", "", "GET", short, "")
	gateway.checkRequest("200", "", "GET", longest, "")
	gateway.checkRequest(denied, "", "GET", formatTarget(5*time.Hour, ""), "")
	gateway.checkRequest(denied, "", "GET", formatTarget(time.Hour, strings.Repeat("s", clustermap.MaxIdentityLength+1)), "")

	offset.Store(int64(2 * time.Hour))
	gateway.checkRequest(denied, "", "GET", short, "")
	gateway.checkRequest("200", "", "GET", longest, "")
	gateway.checkRequest("200", "viewer", "GET", target, "")
	stream := archiveAccess{credentials: &gateway.server.credentials, getTime: gateway.server.config.GetTime, accessKey: "viewer", secretKey: secretKey}
	requireNoError(t, stream.checkValidity())

	offset.Store(int64(3 * time.Hour))
	gateway.checkRequest(denied, "", "GET", longest, "")
	gateway.checkRequest(denied, "viewer", "GET", target, "")
	checkEqual(t, "error of a running stream", stream.checkValidity(), error(errCredentialExpired))
}

func TestGatewayWithAWrongClockIsUnavailable(t *testing.T) {
	const target, clockError = "/tiles/own/k", time.Hour
	for hasWrongClock, expected := range map[bool]string{true: "503 ServiceUnavailable", false: "403 RequestTimeTooSkewed"} {
		gateway := startGateway(t, Config{HasWrongClock: func() bool { return hasWrongClock }})
		signer := sigv4.NewSigner(adminKey, secretKey, "any")
		timestamp, authorization := signer.Sign(sigv4.Request{Method: "GET", Path: target}, gateway.address, sigv4.UnsignedPayload, time.Now().Add(clockError))
		gateway.checkRequest(expected, "", "GET", target, "", "x-amz-date: "+timestamp, "X-Amz-Content-Sha256: "+sigv4.UnsignedPayload, "Authorization: "+string(authorization))
	}
}
