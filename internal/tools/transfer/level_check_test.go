package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/tools/s3source"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// levelOneTransport answers each call with a map of feature level 1, after it has denied deniedCallCount calls.
type levelOneTransport struct {
	rpc.Transport
	deniedCallCount int
}

func (l *levelOneTransport) Call(context.Context, string, rpc.Method, time.Duration, ...[]byte) ([]byte, error) {
	if l.deniedCallCount > 0 {
		l.deniedCallCount--
		return json.Marshal(protocol.MapResponse{Status: protocol.StatusDenied})
	}
	return json.Marshal(protocol.MapResponse{Map: &clustermap.Map{Version: 1, Shards: []clustermap.Shard{{ID: 1}}}})
}

func TestImportStopsWhenTheLevelCheckFails(t *testing.T) {
	transport := &levelOneTransport{}
	store, err := client.DialTransport(t.Context(), sched.Real{}, transport, client.Config{Addresses: []string{"node"}, Timeout: time.Hour})
	requireNoError(t, err)
	source, err := s3source.NewBucket(s3source.Config{
		Endpoints: []string{startFakeSource(t, "key").url}, Region: "region", Bucket: "source", AccessKey: "access", SecretKey: "secret", Timeout: time.Hour,
	})
	requireNoError(t, err)
	defer source.Close()
	job := BucketImport{Source: source, SourceLocation: Location{Bucket: "source"}, Destination: Location{Bucket: "copy"}, OnDryRun: func(string, string) {}}
	transport.deniedCallCount = 2 // One refresh is a probe and a request.
	if err := (&bucketImporter{BucketImport: job, store: store}).prepareImport(t.Context()); !errors.Is(err, client.ErrDenied) {
		t.Errorf("prepareImport returned %v, expected the ErrDenied of the map refresh", err)
	}
}
