package s3

import (
	"context"
	"testing"

	"stripeseal/internal/cluster/clustermap"
)

func (*fakeStore) FencePrefix(context.Context, string, string) error { return nil }

func (s *fakeStore) setLevel(level clustermap.Level) {
	changed := *s.GetMap()
	changed.Settings.Level = level
	s.clusterMap.Store(&changed)
}

func TestPrefixFenceNeedsLevel3AndTheWholePrefixInScope(t *testing.T) {
	store := newFakeStore()
	gateway := startGateway(t, Config{Client: store, Maps: store})
	store.setLevel(clustermap.Level2)
	gateway.checkRequest("501 NotImplemented", adminKey, "POST", "/tiles?fence-prefix=study-1/", "")
	store.setLevel(clustermap.Level3)
	verbs := []clustermap.Verb{clustermap.VerbDelete}
	store.setCredential("scoped", &clustermap.Credential{Bucket: testBucket, Prefix: "study-1", Verbs: verbs})
	gateway.checkRequest("204", "scoped", "POST", "/tiles?fence-prefix=study-1/", "")
	for _, prefix := range []string{"", "study-1", "study-10/"} {
		gateway.checkRequest("403 AccessDenied", "scoped", "POST", "/tiles?fence-prefix="+prefix, "")
	}
}
