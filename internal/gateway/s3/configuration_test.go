package s3

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

func TestCredentialsAreCopiedOnlyWithinTheGrant(t *testing.T) {
	gateway := startGateway(t, Config{})
	opener, publicKey, err := protocol.NewCredentialOpener()
	requireNoError(t, err)
	target, grant := "/tiles?configuration&public-key="+publicKey, []clustermap.Verb{clustermap.VerbBackup, clustermap.VerbSecrets}
	for _, refused := range []clustermap.Credential{
		{Verbs: []clustermap.Verb{clustermap.VerbAdmin}}, {Verbs: grant[:1]}, {Verbs: grant, Bucket: "other"}, {Verbs: grant, Bucket: testBucket, Prefix: "own/"},
	} {
		gateway.store.setCredential("follower", &refused)
		gateway.checkRequest("403 AccessDenied", "follower", "GET", target, "")
	}
	for bucket, expected := range map[string]string{testBucket: "scoped", "": "scoped writer"} {
		gateway.store.setCredential("follower", &clustermap.Credential{Verbs: grant, Bucket: bucket})
		gateway.checkRequest("400 InvalidArgument", "follower", "GET", target+"x", "")
		var configuration protocol.BucketConfiguration
		requireNoError(t, json.Unmarshal([]byte(gateway.checkRequest("200", "follower", "GET", target, "").body), &configuration))
		credentials, err := opener.OpenCredentials(configuration.SealedCredentials, secretKey)
		requireNoError(t, err)
		checkEqual(t, "access keys", strings.Join(slices.Sorted(maps.Keys(credentials)), " "), expected)
		if _, err := opener.OpenCredentials(configuration.SealedCredentials, "another secret"); err == nil {
			t.Error("the credentials open without the requester's secret key")
		}
	}
}
