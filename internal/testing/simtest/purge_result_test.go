package simtest

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/monitoring/auditlog"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// stubTransport answers a call with the result of intercept, unless that is nil.
type stubTransport struct {
	rpc.Transport
	intercept func(method rpc.Method, body []byte) []byte
}

func (t stubTransport) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if response := t.intercept(method, slices.Concat(body...)); response != nil {
		return response, nil
	}
	return t.Transport.Call(ctx, address, method, timeout, body...)
}

func (r *trial) dialWithStub(accessKey string, intercept func(rpc.Method, []byte) []byte) *client.Client {
	transport := stubTransport{r.Network.Attach(r.Main, "intercepted:1", accessKey), intercept}
	intercepted, err := client.DialTransport(background, r.Main, transport, client.Config{Addresses: r.GetAddresses()})
	r.Require(err)
	return intercepted
}

func TestPurgeOfNameKeepsUploadsOfLongerNames(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 2}, func(r *trial) {
		keys := []string{"study-10/a", "study-1", "study-1.dzi", "study-1/a", "study-1_files/a"}
		for _, key := range keys {
			r.Require(getError(r.observer.client.CreateUpload(background, simcluster.Bucket, key, client.Attributes{})))
		}
		r.Require(getError(r.observer.client.PurgeName(background, simcluster.Bucket, "study-1")))
		page, err := r.observer.client.ListUploads(background, simcluster.Bucket, client.ListUploadsOptions{Limit: len(keys)})
		if err != nil || len(page.Uploads) != 1 || page.Uploads[0].Key != keys[0] {
			r.Fatalf("open uploads are %v with error %v, expected only that of %s", page.Uploads, err, keys[0])
		}
	})
}

func TestAuditQueryOmitsThePurgeOfAShorterName(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: enableAudit}, func(r *trial) {
		r.Require(getError(r.dialWithVerbs("PURGER", clustermap.VerbAdmin).PurgeName(background, simcluster.Bucket, "study-1")))
		selectedCount, _ := r.countAudited(auditlog.Filter{Slide: "study-1/a", Actions: []audit.Action{auditlog.ActionAdmin}})
		if otherCount, _ := r.countAudited(auditlog.Filter{Slide: "study-10", Actions: []audit.Action{auditlog.ActionAdmin}}); selectedCount < 2 || otherCount != 0 {
			r.Fatalf("study-1/a has %d records and study-10 has %d, expected the purge and its receipt only for the first", selectedCount, otherCount)
		}
	})
}

// A leader of version 2 denies a scoped administrator the listing of one key's uploads.
func TestScopedPurgeFailsIfItCannotListAnUpload(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 2}, func(r *trial) {
		const key = "study-1.dzi"
		r.Require(getError(r.observer.client.CreateUpload(background, simcluster.Bucket, key, client.Attributes{})))
		r.dialWithScope("STUDY", simcluster.Bucket, "study-1", clustermap.VerbAdmin, clustermap.VerbRead, clustermap.VerbDelete)
		scoped := r.dialWithStub("STUDY", func(_ rpc.Method, body []byte) []byte {
			if !bytes.Contains(body, []byte(key+tile.UploadKeySeparator)) {
				return nil
			}
			return (&protocol.Header{Status: protocol.StatusDenied}).Append(nil)
		})
		if _, err := scoped.PurgeName(background, simcluster.Bucket, "study-1"); !errors.Is(err, client.ErrDenied) {
			r.Fatalf("the purge returned %v with an upload still open, expected a denial", err)
		}
	})
}

func TestReceiptOmitsANodeThatIsRemovedBeforeItIsAsked(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 6, ShardCount: 1}, func(r *trial) {
		removed := r.Machines[5]
		id := removed.Node.Identity.NodeID
		r.dialWithVerbs("PURGER", clustermap.VerbAdmin)
		purger := r.dialWithStub("PURGER", func(method rpc.Method, _ []byte) []byte {
			if method == rpc.MethodPurge && removed.IsRunning() {
				removed.Kill()
				r.Require(getError(r.Administer(control.AdminRequest{Action: control.RemoveNode, Node: id})))
				r.Sleep(time.Second)
			}
			return nil
		})
		result, err := purger.Purge(background, simcluster.Bucket, "study/")
		if confirmed := result.Receipt.ConfirmedNodes; err != nil || len(confirmed) != 5 || slices.Contains(confirmed, int(id)) {
			r.Fatalf("the confirmed nodes are %v with the error %v, expected all but node %d", confirmed, err, id)
		}
		if !slices.Equal(result.Receipt.RemovedNodes, []int{int(id)}) {
			r.Fatalf("RemovedNodes is %v, expected node %d", result.Receipt.RemovedNodes, id)
		}
	})
}

func TestPurgeWithoutEnoughNodesIsPendingOnAll(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		writer, tiles := r.dialWriter("writer:1"), r.newSlide("study", 100)
		for _, result := range writer.Upload(background, scratchBucket, tiles) {
			r.Require(result.Err)
		}
		r.Sleep(time.Minute)
		r.Require(writer.Delete(background, scratchBucket, tiles[0].Key))
		r.Machines[3].Kill()
		r.Machines[4].Kill()
		r.Sleep(10 * time.Second)
		result, err := writer.Purge(background, scratchBucket, "")
		if !errors.Is(err, client.ErrUnavailable) || len(result.Receipt.PendingNodes) != 5 || len(result.Receipt.ConfirmedNodes) != 0 {
			r.Fatalf("the receipt is %+v with the error %v, expected five pending nodes", result.Receipt, err)
		}
		r.Machines[3].Start()
		r.Machines[4].Start()
		r.WaitUntilHealthy()
		if result, err = writer.Purge(background, scratchBucket, ""); err != nil || len(result.PendingNodes) > 0 {
			r.Fatalf("the repeated purge has the pending nodes %v and the error %v, expected neither", result.PendingNodes, err)
		}
	})
}

func TestNodeWithAFailedDiskIsPendingInAPurge(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 6, ShardCount: 1}, func(r *trial) {
		target := r.Machines[5]
		id := int(target.Node.Identity.NodeID)
		target.Kill()
		target.CapacityDisks[0].MakeUnreadable(simcluster.CapacityFileName)
		target.Start()
		r.Sleep(time.Minute)
		result, err := r.observer.client.Purge(background, simcluster.Bucket, "study/")
		if err != nil || !slices.Equal(result.PendingNodes, []int{id}) {
			r.Fatalf("the pending nodes are %v with the error %v, expected node %d", result.PendingNodes, err, id)
		}
		target.WipeCapacityDisks()
		target.StartReload()
		r.WaitUntilHealthy()
		if result, err = r.observer.client.Purge(background, simcluster.Bucket, "study/"); err != nil || len(result.PendingNodes) > 0 {
			r.Fatalf("after the replacement, the pending nodes are %v with the error %v, expected neither", result.PendingNodes, err)
		}
	})
}

func TestReceiptCountsTheSegmentsOfRetainedTiles(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		h.putSlide(200)
		h.deleteAll()
		before := h.GetStatus().SegmentCount
		result, err := h.sender.client.PurgeName(background, undeleteBucket, h.name)
		if freedCount := before - h.GetStatus().SegmentCount; err != nil || freedCount == 0 || int64(result.Receipt.SegmentCount) < int64(freedCount) {
			h.Fatalf("the purge returned %v and counts %d segments, but has freed %d", err, result.Receipt.SegmentCount, freedCount)
		}
	})
}
