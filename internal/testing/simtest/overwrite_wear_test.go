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

// A credential that may not read stores an object of one piece, whose overwrite waits for a run.
func TestSmallMultipartOverwritesWithoutReadAccessStayWithinTheAmplificationLimit(t *testing.T) {
	prepare := func(r *trial) { r.putNumberedTiles("slide", 200, 6000) }
	expectExcessAmplification(t, simcluster.Options{}, prepare, func(r *trial) {
		writer := r.dialWithScope("WRITER", "", "", clustermap.VerbWrite)
		for index := range 40 {
			key := fmt.Sprint("slide/", index)
			id, parts, err := uploadParts(background, writer, key, make([]byte, 20_000))
			r.Require(err)
			r.Require(getError(writer.CompleteUpload(background, simcluster.Bucket, key, id, parts, client.Attributes{}, client.Condition{})))
		}
	})
}
