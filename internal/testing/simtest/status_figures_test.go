package simtest

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/simcluster"
)

// Every stripe has a chunk on each of the five nodes. The splits make shards share segments.
func TestRepairBacklogCountsEachSegmentOnce(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: configureRacks(1)}, func(r *trial) {
		for index := range 4 {
			r.Require(r.observer.uploadTiles(background, r.newSlide(fmt.Sprint("slide-", index), 200)...))
		}
		r.Sleep(time.Minute)
		r.Machines[4].Kill()
		current := r.WaitForStatus("a node that is down", time.Minute, func(current *status.Status) bool {
			return current.HasTileTotals && current.Nodes[4].State == clustermap.NodeDown
		})
		if current.ShardCount < 2 || current.DegradedSegmentCount != current.SegmentCount || current.DegradedCheckpointStripeCount == 0 {
			r.Fatalf("in %d shards, %d of %d segments and %d checkpoint stripes are degraded",
				current.ShardCount, current.DegradedSegmentCount, current.SegmentCount, current.DegradedCheckpointStripeCount)
		}
	})
}

func TestBytesOfOpenUploadsAreReportedSeparately(t *testing.T) {
	t.Parallel()
	const partSize, maxMetadataSize = 1 << 20, 1 << 10
	runTrial(t, simcluster.Options{ShardCount: 4}, func(r *trial) {
		requireUploadBytes := func(expected int64) {
			current := r.WaitForStatus("upload_bytes", time.Minute, func(current *status.Status) bool { return current.UploadBytes != nil })
			actual := *current.UploadBytes
			if actual < expected || actual > expected+maxMetadataSize || current.LiveBytes != actual+current.Buckets[0].Bytes {
				r.Fatalf("upload_bytes is %d of %d live bytes, expected %d", actual, current.LiveBytes, expected)
			}
		}
		r.putSlide("slide", 20)
		connected := r.observer.client
		uploadID, err := connected.CreateUpload(background, simcluster.Bucket, "large", client.Attributes{})
		r.Require(err)
		source := client.Object{Key: "large", Content: bytes.NewReader(make([]byte, partSize))}
		part, err := connected.UploadPart(background, simcluster.Bucket, uploadID, 1, source)
		r.Require(err)
		requireUploadBytes(partSize)
		_, err = connected.CompleteUpload(background, simcluster.Bucket, "large", uploadID, []client.Part{part}, client.Attributes{}, client.Condition{})
		r.Require(err)
		requireUploadBytes(0)
	})
}

func TestBytesOfAnInterruptedPutAreUploadBytesUntilTheyAreFreed(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{ShardCount: 4}, func(r *trial) {
		r.putSlide("slide", 20)
		getStatus := func() *status.Status {
			return r.WaitForStatus("upload_bytes", time.Minute, func(current *status.Status) bool { return current.UploadBytes != nil })
		}
		listedBytes, writer := getStatus().LiveBytes, r.World.NewProcess()
		connected := r.Dial(writer, "writer:1")
		writer.Go(func() {
			_, _ = connected.PutObject(background, simcluster.Bucket, newObject("large", make([]byte, 32<<20))) // Its process is killed.
		})
		for getStatus().LiveBytes == listedBytes {
			r.Sleep(time.Millisecond)
		}
		writer.Kill()
		r.Machines[1].Kill()
		r.Sleep(5 * time.Second)
		r.Machines[1].Start()
		for startedAt := r.Main.Now(); ; r.Sleep(10 * time.Second) {
			current := getStatus()
			if current.LiveBytes-*current.UploadBytes != listedBytes || r.Main.Now()-startedAt > time.Hour {
				r.Fatalf("upload_bytes is %d of %d live bytes, expected all but the listing's %d, for under an hour", *current.UploadBytes, current.LiveBytes, listedBytes)
			} else if *current.UploadBytes == 0 {
				return
			}
		}
	})
}
