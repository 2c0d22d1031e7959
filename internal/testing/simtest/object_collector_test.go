package simtest

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/object"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/testing/simcluster"
)

// sweeplessSettings leaves every free to the collector.
var sweeplessSettings = clustermap.Settings{ReclaimTime: 1000 * time.Hour}

func (r *trial) requireLiveBytesWithin(timeout time.Duration, expected int) {
	r.T.Helper()
	r.WaitForStatus(fmt.Sprint(expected, " live bytes"), timeout, func(current *status.Status) bool { return current.LiveBytes == int64(expected) })
}

// The pieces earn checkpoint credit in their own shards. The key's shard earns none, and each overwrite spends some.
func TestPiecesAreFreedWhileTheShardOfTheirKeyHasNoCheckpointCredit(t *testing.T) {
	t.Parallel()
	const largeSize, smallSize = 2 << 20, 2000
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 16, Settings: sweeplessSettings}, func(r *trial) {
		for range 8 {
			r.Require(getError(r.observer.client.PutObject(background, simcluster.Bucket, newObject("scan", r.newObjectContent(largeSize)))))
			r.requireLiveBytesWithin(4*checkpoint.BusyDelay, largeSize)
			// These objects become tiles, so their parts are garbage at once.
			for range 2 {
				id, parts, err := uploadParts(background, r.observer.client, "scan", r.newObjectContent(smallSize))
				r.Require(err)
				r.Require(getError(r.observer.client.CompleteUpload(background, simcluster.Bucket, "scan", id, parts, client.Attributes{}, client.Condition{})))
				r.requireLiveBytesWithin(4*checkpoint.BusyDelay, smallSize)
			}
		}
	})
}

// failingStore fails two of three frees. If isPostponed, a free first waits for a checkpoint.
type failingStore struct {
	object.Store
	callCount   *int
	isPostponed bool
}

func (s failingStore) FreeGarbage(ctx context.Context, upload object.Upload, isSuspected bool, postpone object.PostponeFunc) error {
	if *s.callCount++; *s.callCount%3 != 0 {
		return client.ErrUnavailable
	}
	return s.Store.FreeGarbage(ctx, upload, isSuspected, postpone)
}

func (s failingStore) FindPendingOverwrite(context.Context, object.Upload) func(time.Duration) bool {
	if !s.isPostponed {
		return nil
	}
	return func(time.Duration) bool { return true }
}

func TestCollectorRetriesAFreeAfterATransientError(t *testing.T) {
	t.Parallel()
	for _, isPostponed := range []bool{false, true} {
		runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: sweeplessSettings}, func(r *trial) {
			r.Sleep(5 * time.Second)
			machine, uploadKey := r.Machines[0], tile.NewUploadKey("scan", strings.Repeat("0", tile.UploadIDLength))
			r.Require(getError(machine.Node.Client.Put(background, simcluster.Bucket+tile.PiecesSuffix, r.newTile(uploadKey+"/0000000000000001-00000000", 5000))))
			r.requireLiveBytesWithin(time.Second, 5000)
			collector := object.NewCollector(machine.Process, machine.Node.Agent, failingStore{client.NewObjectStore(machine.Node.Client), new(0), isPostponed})
			// The version, the upload ID, and no parts or pages.
			manifest := append([]byte{1}, make([]byte, tile.UploadIDLength/2+2)...)
			collector.NoteRemovals([]tile.RemovedManifest{{Key: tile.NewRoutingKey(simcluster.Bucket+tile.UploadsSuffix, uploadKey), Manifest: manifest}})
			machine.Process.Go(collector.Run)
			r.requireLiveBytesWithin(20*time.Second, 0)
		})
	}
}
