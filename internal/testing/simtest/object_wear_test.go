package simtest

import (
	"crypto/md5"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// requireRefusalWithoutSeal requires that a put of source returns expected, and writes no stripe.
func (r *trial) requireRefusalWithoutSeal(writer *client.Client, source client.Object, expected error) {
	r.T.Helper()
	r.Sleep(5 * time.Second)
	before := r.GetStatus().CapacityBytesWritten["seal"]
	_, err := writer.PutObject(background, simcluster.Bucket, source)
	r.Sleep(2 * time.Second)
	if sealedBytes := r.GetStatus().CapacityBytesWritten["seal"] - before; !errors.Is(err, expected) || sealedBytes != 0 {
		r.Fatalf("the put of %s returned %.100v and sealed %d bytes, expected %v and none", source.Key, err, sealedBytes, expected)
	}
}

func TestLargeObjectWithAFailedConditionWritesNoStripe(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		content := r.newObjectContent(1 << 20)
		newSource := func(key string, condition client.Condition) client.Object {
			source := newObject(key, content)
			source.Condition = condition
			return source
		}
		for _, condition := range []client.Condition{{IfAbsent: true}, {IfMD5: new(md5.Sum(content))}} {
			_, err := r.observer.client.PutObject(background, simcluster.Bucket, newSource("stored", condition))
			r.Require(err)
		}
		otherMD5 := client.Condition{IfMD5: new(md5.Sum(nil))}
		r.requireRefusalWithoutSeal(r.observer.client, newSource("stored", client.Condition{IfAbsent: true}), client.ErrConditionFailed)
		r.requireRefusalWithoutSeal(r.observer.client, newSource("stored", otherMD5), client.ErrConditionFailed)
		r.requireRefusalWithoutSeal(r.observer.client, newSource("absent", otherMD5), client.ErrNotFound)
	})
}

func TestLargeObjectThatCannotFitWritesNoStripe(t *testing.T) {
	t.Parallel()
	const seedCount, maxStagedCount = 8, 1
	options, stagedCount := simcluster.Options{NodeCount: 5}, 0
	setDiskSizes(&options, func(index int) int64 { return []int64{40, 8, 8, 8, 8}[index] << 20 })
	for options.Seed = range uint64(seedCount) {
		runTrial(t, options, func(r *trial) {
			newSource := func(size int) client.Object {
				source := newObject("scan", make([]byte, size))
				source.ExpectedSize = size
				return source
			}
			r.requireRefusalWithoutSeal(r.observer.client, newSource(64<<20), client.ErrFull)
			// The fill levels have space for this size, but stripes cannot use most of the large node.
			const marginalSize = 36 << 20
			isAccepted := false
			switch _, err := r.observer.client.PutObject(background, simcluster.Bucket, newSource(marginalSize)); {
			case err == nil:
				// Pieces that no direct seal takes are staged, until a seal of their shard has failed as full.
				r.requireObject("scan", make([]byte, marginalSize))
				isAccepted = true
				stagedCount++
			case !errors.Is(err, client.ErrFull):
				r.Fatalf("the put of %d bytes returned %v, expected ErrFull", marginalSize, err)
			}
			r.requireRefusalWithoutSeal(r.observer.client, newSource(marginalSize), client.ErrFull)
			if isAccepted {
				r.Require(r.observer.client.Delete(background, simcluster.Bucket, "scan"))
				r.Sleep(2 * time.Minute)
			}
			_, err := r.observer.client.PutObject(background, simcluster.Bucket, newSource(19<<20))
			r.Require(err)
		})
	}
	if stagedCount > maxStagedCount {
		t.Fatalf("%d of %d objects that cannot be sealed were accepted, expected at most %d", stagedCount, seedCount, maxStagedCount)
	}
}

// The fill levels have space for the object, but stripes cannot use most of the large node.
func TestKnownBugObjectBeyondUnevenDisksIsSealedBeforeItsRefusal(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "cluster is full.* and sealed", func(t *testing.T) {
		options := simcluster.Options{NodeCount: 5}
		setDiskSizes(&options, func(index int) int64 { return []int64{80, 8, 8, 8, 8}[index] << 20 })
		runTrial(t, options, func(r *trial) {
			source := newObject("scan", make([]byte, 56<<20))
			source.ExpectedSize = 56 << 20
			r.requireRefusalWithoutSeal(r.observer.client, source, client.ErrFull)
		})
	})
}

// Other removals fill the collector's queue, and the next periodic sweep is 24 minutes away.
func TestCollectorFreesThePiecesOfRemovalsBeyondItsQueue(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{ReclaimTime: 24 * time.Hour}}, func(r *trial) {
		const queueLength = 4096
		r.Sleep(5 * time.Second)
		store := r.Machines[0].Node.Client
		collector, uploadID := newCollector(r.Machines[0]), strings.Repeat("0", tile.UploadIDLength)
		noteClosedUpload := func(bucket, key string) {
			// The version, the upload ID, and no parts or pages.
			manifest := append([]byte{1}, make([]byte, tile.UploadIDLength/2+2)...)
			collector.NoteRemovals([]tile.RemovedManifest{{Key: tile.NewRoutingKey(bucket+tile.UploadsSuffix, tile.NewUploadKey(key, uploadID)), Manifest: manifest}})
		}
		for index := range queueLength {
			noteClosedUpload("deleted-bucket", fmt.Sprint(index))
		}
		for _, key := range []string{"study-1/scan", "study-2/scan", "study"} {
			piece := r.newTile(tile.NewUploadKey(key, uploadID)+"/0000000000000001-00000000", 5000)
			_, err := store.Put(background, simcluster.Bucket+tile.PiecesSuffix, piece)
			r.Require(err)
			noteClosedUpload(simcluster.Bucket, key)
		}
		r.WaitForStatus("three pieces", time.Second, func(current *status.Status) bool { return current.LiveBytes == 15_000 })
		r.Machines[0].Process.Go(collector.Run)
		r.WaitForStatus("no live bytes", time.Minute, func(current *status.Status) bool { return current.LiveBytes == 0 })
	})
}

func TestReplacedPartsOfAnOpenUploadAreReclaimed(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `bytes are live, expected those of one part`, func(t *testing.T) {
		const reclaimTime, partSize = 10 * time.Second, 1 << 20
		runTrial(t, simcluster.Options{NodeCount: 5, Settings: clustermap.Settings{ReclaimTime: reclaimTime}}, func(r *trial) {
			id, err := r.observer.client.CreateUpload(background, simcluster.Bucket, "scan", client.Attributes{})
			r.Require(err)
			for range 3 {
				_, err = r.observer.client.UploadPart(background, simcluster.Bucket, id, 1, newObject("scan", r.newObjectContent(partSize)))
				r.Require(err)
			}
			r.Sleep(2 * reclaimTime)
			if liveBytes := r.GetStatus().LiveBytes; liveBytes != partSize {
				r.Fatalf("%d bytes are live, expected those of one part", liveBytes)
			}
		})
	})
}

func TestGatewayStoresARepeatedPartOnce(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		gateway, content := r.Machines[0].Node.Client, r.newObjectContent(1<<20)
		id, parts, err := uploadParts(background, gateway, "scan", content)
		r.Require(err)
		for range 3 {
			ctx := router.WithCaller(background, newRemoteCaller(r.Main, time.Millisecond))
			parts[0], err = gateway.UploadPart(ctx, simcluster.Bucket, id, 1, newObject("scan", content))
			r.Require(err)
		}
		if liveBytes := r.GetStatus().LiveBytes; liveBytes != int64(len(content)) {
			r.Fatalf("%d bytes are live, expected %d", liveBytes, len(content))
		}
		r.Require(getError(gateway.CompleteUpload(background, simcluster.Bucket, "scan", id, parts, client.Attributes{}, client.Condition{})))
		r.Sleep(5 * time.Second)
		r.requireObject("scan", content)
	})
}

func TestLargeObjectOverAProtectedKeyOfAnotherSizeWritesNoStripe(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		gateway := r.Machines[0].Node.Client
		newSource := func() client.Object {
			source := newObject("scan", make([]byte, 1<<20))
			source.ExpectedSize = 1 << 20
			return source
		}
		r.Require(getError(gateway.Put(background, simcluster.Bucket, client.Tile{Key: "scan"})))
		_, err := gateway.PutObject(router.WithWriteOptions(background, &router.WriteOptions{IsCreateOnly: true}), simcluster.Bucket, newSource())
		if logicalBytes := r.GetStatus().LogicalBytesWritten; !errors.Is(err, client.ErrDenied) || logicalBytes != 0 {
			r.Fatalf("the create-only put returned %v and wrote %d bytes, expected ErrDenied and none", err, logicalBytes)
		}
		r.Require(r.observer.client.SetLegalHolds(background, simcluster.Bucket, client.LegalHold{Name: "case", Reason: "litigation"}))
		r.requireRefusalWithoutSeal(gateway, newSource(), client.ErrLegalHold)
	})
}
