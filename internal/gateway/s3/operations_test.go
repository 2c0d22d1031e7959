package s3

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/transport/protocol"
)

// meteringStore refuses each call whose response can be large, and reports one for which the gateway has reserved no memory.
type meteringStore struct {
	*fakeStore
	t      *testing.T
	server atomic.Pointer[Server]
}

func (*meteringStore) FlushActs(time.Duration) {}

func (s *meteringStore) checkReservation(name string) error {
	if server := s.server.Load(); server.workMemory.getUsedSize()+server.memory.getUsedSize() <= unreservedSize {
		s.t.Errorf("the handler calls %s without a reservation of memory", name)
	}
	return client.ErrRefused
}

func (s *meteringStore) List(context.Context, string, client.ListOptions) (client.ListPage, error) {
	return client.ListPage{}, s.checkReservation("List")
}

func (s *meteringStore) ListStorageOrder(context.Context, string, string, string) (client.StoragePage, error) {
	return client.StoragePage{}, s.checkReservation("ListStorageOrder")
}

func (s *meteringStore) ListUploads(context.Context, string, client.ListUploadsOptions) (client.UploadPage, error) {
	return client.UploadPage{}, s.checkReservation("ListUploads")
}

func (s *meteringStore) ListSlideRanges(context.Context, string, []tile.SlideRange) (protocol.SlideRangePage, error) {
	return protocol.SlideRangePage{}, s.checkReservation("ListSlideRanges")
}

func (s *meteringStore) ReadChanges(ctx context.Context, _ string, _ client.ChangeOptions) (client.ChangePage, error) {
	if protocol.HasSmallPage(ctx) {
		return client.ChangePage{HasMore: true}, nil
	}
	return client.ChangePage{}, s.checkReservation("ReadChanges")
}

func (s *meteringStore) ListParts(context.Context, string, string, string, int, int) ([]client.Part, error) {
	return nil, s.checkReservation("ListParts")
}

func (s *meteringStore) HeadBatch(ctx context.Context, bucket string, keys []string) []client.Result {
	if len(keys)*infoMemory > unreservedSize {
		_ = s.checkReservation("HeadBatch") // The results have no common error.
	}
	return s.fakeStore.HeadBatch(ctx, bucket, keys)
}

func (*meteringStore) FindLostTiles(context.Context, string, []client.Info) (map[string]bool, error) {
	return nil, nil
}

func (*meteringStore) GetUpload(context.Context, string, string, string) (client.MultipartUpload, error) {
	return client.MultipartUpload{}, nil
}

func (*meteringStore) CreateUpload(context.Context, string, string, client.Attributes) (string, error) {
	return "", client.ErrRefused
}

func (*meteringStore) AbortUpload(context.Context, string, string, string) error { return nil }

func (*meteringStore) ListOrigins(context.Context, string, string) (protocol.OriginList, error) {
	return protocol.OriginList{}, nil
}

// formatSampleRequest returns a request of selected. An operation that takes a list gets a long one.
func formatSampleRequest(selected operation) (target, body string) {
	target = map[resourceKind]string{serviceResource: "/", bucketResource: "/" + testBucket, tileResource: "/" + testBucket + "/slide/key"}[selected.resource]
	if selected.subresource != "" {
		target += "?" + selected.subresource + map[string]string{
			archiveParameter: "=tar", extractParameter: "=tar", uploadIDParameter: "=" + strings.Repeat("0", tile.UploadIDLength),
			slideStatesParameter: "=" + tile.SubdirectoriesMode,
		}[selected.subresource]
	}
	switch {
	case selected.method != http.MethodPost:
	case selected.subresource == slideStatesParameter:
		body = `["slide/","slide/level/"]`
	case selected.subresource == rangesParameter:
		body = string(wire.AppendCBOR(nil, []tile.SlideRange{{Prefix: "slide/"}}))
	case selected.subresource == archiveParameter, selected.subresource == compareParameter:
		body = "[" + strings.Repeat(`"k",`, 99) + `"k"]`
	}
	return target, body
}

func TestOperationsAreAuditedAndMetered(t *testing.T) {
	t.Parallel()
	for _, selected := range operations {
		target, body := formatSampleRequest(selected)
		t.Run(selected.method+" "+target, func(t *testing.T) {
			store, recorder := &meteringStore{fakeStore: newFakeStore(), t: t}, audit.NewRecorder(sched.Real{})
			store.GetMap().Settings = clustermap.Settings{Level: clustermap.LatestLevel, ChunkSize: 1 << 20}
			store.setCredential("foreign", &clustermap.Credential{SecretKey: secretKey, Verbs: []clustermap.Verb{clustermap.VerbRead}, Bucket: "other"})
			recorder.Attach(store)
			gateway := startGateway(t, Config{Client: store, Maps: store, Audit: recorder})
			store.server.Store(gateway.server)
			sendRequest := func(accessKey string) string {
				socket := gateway.dial()
				writeText(t, socket, gateway.formatHead(accessKey, selected.method, target, fmt.Sprint("content-length: ", len(body)))+body)
				return gateway.readResponse(socket, selected.method).outcome
			}
			// Every credential may list its buckets.
			if outcome := sendRequest("foreign"); selected.resource != serviceResource {
				checkEqual(t, "status of another bucket's reader", outcome[:3], "403")
				checkEqual(t, "action of the denial", waitForAuditRecord(t, recorder).Action, selected.auditAction)
			}
			if outcome := sendRequest(adminKey); strings.HasPrefix(outcome, "500") {
				t.Errorf("the administrator gets %s; meteringStore must implement each call of the handler", outcome)
			}
		})
	}
}

func waitForAuditRecord(t *testing.T, recorder *audit.Recorder) (record audit.Record) {
	waitUntil(t, "the request has an audit record", func() bool {
		for _, cut := range []audit.Cut{recorder.CutActs(), recorder.CutAccesses()} {
			for _, batch := range cut.Encode(1, sched.Real{}.Now(), time.Now(), 1<<20) {
				records, err := audit.DecodeBatch(batch.Data)
				requireNoError(t, err)
				record = records[0]
			}
		}
		return record.Action != ""
	})
	return record
}
