package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/simcluster"
)

// pyarrow writes every file by multipart upload.
func TestSmallMultipartUploadsAreSealedOnce(t *testing.T) {
	t.Parallel()
	options := simcluster.Options{NodeCount: 12, ShardCount: 1, CapacitySize: 128 << 20, Settings: clustermap.Settings{ChunkSize: 2 << 20}}
	runTrial(t, options, func(r *trial) {
		const totalSize = 24 << 20
		owner := r.observer.client
		for _, size := range []int{256 << 10, 256<<10 + 1, 1 << 20, 4 << 20} {
			before := r.GetStatus()
			for index := range totalSize / size {
				key, content := fmt.Sprint(size, "/", index), r.newObjectContent(size)
				id, parts, err := uploadParts(background, owner, key, content)
				r.Require(err)
				_, err = owner.CompleteUpload(background, simcluster.Bucket, key, id, parts, client.Attributes{}, client.Condition{})
				r.Require(err)
				r.requireObject(key, content)
			}
			r.Sleep(5 * time.Second)
			after := r.GetStatus()
			objectCount := int64(totalSize / size)
			if tileCount, written := after.TileCount-before.TileCount, after.LogicalBytesWritten-before.LogicalBytesWritten; tileCount != objectCount || written != objectCount*int64(size) {
				r.Fatalf("%d objects of %d bytes count as %d tiles and %d logical bytes", objectCount, size, tileCount, written)
			}
			sealedSize := totalSize - (after.StagedBytes - before.StagedBytes)
			amplification := float64(after.CapacityBytesWritten["seal"]-before.CapacityBytesWritten["seal"]) / float64(sealedSize)
			if amplification < 1.2 || amplification > 1.5 {
				r.Fatalf("objects of %d bytes wrote %.2fx to the capacity disks, expected 1.2 to 1.5", size, amplification)
			}
		}
	})
}
