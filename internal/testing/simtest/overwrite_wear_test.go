package simtest

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/simcluster"
)

// Each overwrite empties the stripe of the previous one. The disks are 90% full.
func TestOverwritesOfOneKeyOnNearlyFullDisksStayWithinTheAmplificationLimit(t *testing.T) {
	t.Parallel()
	prepare := func(r *trial) { r.putNumberedTiles("slide", 3700, 6000) }
	checkAmplification(t, simcluster.Options{CapacitySize: 8 << 20}, prepare, func(r *trial) {
		for round := range 120 {
			r.Require(getError(r.observer.client.Put(background, simcluster.Bucket, client.Tile{Key: "slide/0", Data: bytes.Repeat([]byte{byte(round)}, 6000)})))
			r.Sleep(time.Second)
		}
	})
}

// An object of one piece would wait for a run at each overwrite.
func TestSmallMultipartOverwritesWithoutReadAccessStayWithinTheAmplificationLimit(t *testing.T) {
	t.Parallel()
	prepare := func(r *trial) { r.putNumberedTiles("slide", 200, 6000) }
	checkAmplification(t, simcluster.Options{}, prepare, func(r *trial) {
		writer := r.dialWithScope("WRITER", "", "", clustermap.VerbWrite)
		for index := range 200 {
			key := fmt.Sprint("slide/", index)
			content := bytes.Repeat([]byte{byte(index)}, 20_000)
			id, parts, err := uploadParts(background, writer, key, content)
			r.Require(err)
			r.Require(getError(writer.CompleteUpload(background, simcluster.Bucket, key, id, parts, client.Attributes{}, client.Condition{})))
			if stored := r.observer.client.GetBatch(background, simcluster.Bucket, []string{key})[0]; !bytes.Equal(stored.Data, content) {
				r.Fatalf("%s has %d other bytes, with error %v", key, len(stored.Data), stored.Err)
			}
		}
	})
}
