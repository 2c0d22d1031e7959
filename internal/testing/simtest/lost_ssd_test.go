package simtest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/node"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/testing/simcluster"
)

// The disk is slow, so the leaders ask for its chunks before it has its table again.
func TestLostSSDCausesNoScanAndNoRepairOfChunks(t *testing.T) {
	t.Parallel()
	options := simcluster.Options{NodeCount: 7, Configure: func(config *node.Config) { config.MinTableCopyDiskSize = 1 }}
	runTrial(t, options, func(r *trial) {
		r.Sleep(5 * time.Second)
		for index := range 60 {
			r.Require(r.observer.uploadTiles(background, r.newSlide(fmt.Sprint("slide-", index), 100)...))
		}
		r.Require(r.observer.deletePrefix(background, "slide-1"))
		r.Sleep(time.Minute)
		machine := r.Machines[3]
		getStatus := func() chunkstore.DiskStatus { return machine.Node.Chunks.GetStatus().Disks[0] }
		chunkCount := getStatus().ChunkCount
		machine.Kill()
		machine.WipeSSD()
		machine.CapacityDisks[0].InjectDelay(300 * time.Millisecond)
		machine.Start()
		r.waitUntil(func() error {
			if r.coverage["restored the slot table from its copy"] == 0 {
				return errors.New("no slot table was restored")
			}
			return nil
		})
		machine.CapacityDisks[0].InjectDelay(0)
		repairedBytes := r.WaitUntilHealthy().CapacityBytesWritten["repair"]
		if repairedBytes != 0 || getStatus().ChunkCount < chunkCount*9/10 {
			r.Fatalf("the disk has %d chunks and repair has written %d bytes, expected about %d and 0", getStatus().ChunkCount, repairedBytes, chunkCount)
		}
		r.verifyCluster()
	})
}
