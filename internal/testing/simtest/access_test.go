package simtest

import (
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/monitoring/auditlog"
	"stripeseal/internal/testing/simcluster"
)

const pieceBucket = simcluster.Bucket + tile.PiecesSuffix

// putObjectAndListPieces returns the content of a new large object, and the keys of its pieces and table pages.
func (r *trial) putObjectAndListPieces(key string) (content []byte, pieceKeys []string) {
	content = r.newObjectContent(600_000)
	r.Require(getError(r.observer.client.PutObject(background, simcluster.Bucket, newObject(key, content))))
	page, err := r.observer.client.List(background, pieceBucket, client.ListOptions{Prefix: key})
	if err != nil || len(page.Tiles) == 0 {
		r.Fatalf("listed %d pieces with error %v", len(page.Tiles), err)
	}
	for _, piece := range page.Tiles {
		pieceKeys = append(pieceKeys, piece.Key)
	}
	return content, pieceKeys
}

func TestClientCannotChangeStoredPiece(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 2}, func(r *trial) {
		admin := r.observer.client
		content, pieceKeys := r.putObjectAndListPieces(largeKey)
		for _, key := range pieceKeys {
			requireErrors(r.Cluster, client.ErrDenied, map[string]error{
				"Put":    getError(admin.Put(background, pieceBucket, r.newTile(key, 100))),
				"Upload": admin.Upload(background, pieceBucket, []client.Tile{r.newTile(key, 100)})[0].Err,
				"Delete": admin.Delete(background, pieceBucket, key),
			})
		}
		r.requireObject(largeKey, content)
	})
}

func TestReadsAfterAuditLogStopAreRecorded(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: enableAudit}, func(r *trial) {
		r.putAuditedSlide("slide", 1)
		r.Sleep(2 * time.Second)
		for _, machine := range r.Machines {
			machine.Process.Go(func() { r.Require(machine.Node.AuditLog.Stop()) })
		}
		r.Sleep(100 * time.Millisecond)
		r.Require(getError(r.observer.client.Head(background, simcluster.Bucket, "slide_files/1/0.jpeg")))
		r.killAll()
		startIfStopped(r.Machines...)
		r.WaitUntilHealthy()
		if count, _ := r.countAudited(auditlog.Filter{Slide: "slide", Actions: []audit.Action{audit.ActionRead}}); count != 1 {
			r.Fatalf("the audit log has %d reads, expected 1", count)
		}
	})
}

func TestDeniedPrefixDeleteIsNotCommitted(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		// No tile has the prefix, so only the catalog's leader, which logs the prefix, can deny the request.
		lister := r.dialWithVerbs("LISTER", clustermap.VerbRead, clustermap.VerbList)
		requireErrors(r.Cluster, client.ErrDenied, map[string]error{"DeletePrefix": getError(lister.DeletePrefix(background, simcluster.Bucket, "", time.Time{}))})
	})
}

func TestClientCannotDeletePiecesThatAnObjectMayUse(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 2, Configure: enableAudit}, func(r *trial) {
		admin, partContent := r.observer.client, r.newObjectContent(300_000)
		content, pieceKeys := r.putObjectAndListPieces(largeKey)
		_, committedID, _ := tile.ParseUploadKey(pieceKeys[0])
		openID, parts, err := uploadParts(background, admin, "open", partContent)
		r.Require(err)
		for _, prefix := range append(pieceKeys, "", largeKey, tile.NewUploadKey(largeKey, committedID)+"/", tile.NewUploadKey("open", openID)+"/") {
			requireErrors(r.Cluster, client.ErrDenied, map[string]error{"DeletePrefix " + prefix: getError(admin.DeletePrefix(background, pieceBucket, prefix, time.Time{}))})
		}
		r.Require(getError(admin.CompleteUpload(background, simcluster.Bucket, "open", openID, parts, client.Attributes{}, client.Condition{})))
		r.requireObject("open", partContent)
		r.requireObject(largeKey, content)
		if count, _ := r.countAudited(auditlog.Filter{Slide: largeKey, Actions: []audit.Action{audit.ActionDelete}, Outcomes: []audit.Outcome{audit.OutcomeDenied}}); count == 0 {
			r.Fatalf("the audit log has no denied delete")
		}
	})
}
