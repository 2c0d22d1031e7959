package s3

import (
	"context"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
)

// overwritingStore is an audit.Sink in which another caller replaces each bucket configuration at once.
type overwritingStore struct{ *fakeStore }

func (overwritingStore) FlushActs(time.Duration) {}

func (s overwritingStore) SetBucketLifecycle(ctx context.Context, name string, _ []client.LifecycleRule) error {
	return s.fakeStore.SetBucketLifecycle(ctx, name, []client.LifecycleRule{{Prefix: "foreign"}})
}

func (s overwritingStore) SetBucketCORS(ctx context.Context, name, document string) error {
	return s.fakeStore.SetBucketCORS(ctx, name, strings.ReplaceAll(document, "requested", "foreign"))
}

func TestBucketChangeIsAuditedWithItsOwnArguments(t *testing.T) {
	store, recorder := overwritingStore{newFakeStore()}, audit.NewRecorder(sched.Real{})
	store.GetMap().Settings = clustermap.Settings{Level: clustermap.Level2, ChunkSize: 1 << 20}
	recorder.Attach(store)
	gateway := startGateway(t, Config{Client: store, Maps: store, Audit: recorder})
	for target, body := range map[string]string{
		"/tiles?lifecycle": "<LifecycleConfiguration><Rule><Prefix>requested</Prefix><Status>Enabled</Status><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>",
		"/tiles?cors":      "<CORSConfiguration><CORSRule><AllowedOrigin>https://requested</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>",
	} {
		gateway.checkRequest("200", adminKey, "PUT", target, body)
		records, err := audit.DecodeBatch(recorder.CutActs().Encode(1, sched.Real{}.Now(), time.Now(), 1<<20)[0].Data)
		requireNoError(t, err)
		if !strings.Contains(records[0].Detail, "requested") {
			t.Errorf("the record of %s has the detail %s, expected the request's rule", target, records[0].Detail)
		}
	}
}
