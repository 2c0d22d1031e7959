package s3

import (
	"archive/tar"
	"maps"
	"testing"

	"stripeseal/internal/cluster/clustermap"
)

// setCredential adds or replaces accessKey, or revokes it if credential is nil.
func (f *fakeStore) setCredential(accessKey string, credential *clustermap.Credential) {
	next := *f.GetMap()
	next.Credentials = maps.Clone(next.Credentials)
	delete(next.Credentials, accessKey)
	if credential != nil {
		credential.SecretKey = secretKey
		next.Credentials[accessKey] = *credential
	}
	f.clusterMap.Store(&next)
}

func TestArchiveUploadChecksScopeOfEachMember(t *testing.T) {
	const denied = "403 AccessDenied"
	for _, test := range []struct{ prefix, name, expected string }{
		{"study-1", "0/tile", denied},
		{"study-1.dzi", ".bak", denied},
		{"", "study-10/tile", denied},
		{"other/", "tile", denied},
		{"", "study-1/tile", "200"},
		{"", "study-1.dzi", "200"},
		{"study-1", "_files/tile", "200"},
		{"study-1/", "tile", "200"},
	} {
		gateway := startGateway(t, Config{})
		gateway.store.setCredential("study", &clustermap.Credential{Verbs: []clustermap.Verb{clustermap.VerbWrite}, Bucket: testBucket, Prefix: "study-1"})
		gateway.checkRequest(test.expected, "study", "PUT", "/tiles/"+test.prefix+"?extract=tar", buildArchive(t, tar.Header{Name: test.name, Size: 1}))
		putCount, _ := gateway.store.getCounts()
		checkEqual(t, test.prefix+test.name+" is stored", putCount == 1, test.expected == "200")
	}
}
