package simtest

import (
	"slices"
	"testing"
	"time"

	"stripeseal/internal/node"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// The cluster has no spare node for a chunk, and the node of the hung disk still answers probes.
func TestUploadIsStagedWhileADiskHangs(t *testing.T) {
	checkUploadsWithHungDisk(t, simcluster.Options{NodeCount: 5})
}

// Such a stripe waits for a slow rack, and cannot tell a hung disk from it.
func TestKnownBugUploadStallsWhileTheRackLimitExcludesAllSpares(t *testing.T) {
	racks := []string{"a", "a", "a", "b", "c", "d"}
	options := simcluster.Options{NodeCount: len(racks), Configure: func(config *node.Config) {
		config.Location.Rack = racks[slices.Index(config.Seeds, config.Location.Address)]
	}}
	knownbug.ExpectFailure(t, "returned <nil> after", func(t *testing.T) { checkUploadsWithHungDisk(t, options) })
}

func checkUploadsWithHungDisk(t *testing.T, options simcluster.Options) {
	const maxUploadTime = 1500 * time.Millisecond
	runScenario(t, options, func(r *trial) {
		disk := r.findShard()[1].CapacityDisks[0]
		disk.InjectHang(true)
		for _, name := range []string{"first", "second", "third"} {
			startedAt := r.World.Now()
			err := r.observer.uploadTiles(background, r.newSlide(name, 200)...)
			if elapsed := r.World.Now() - startedAt; err != nil || elapsed > maxUploadTime {
				r.Fatalf("upload %s returned %v after %v, expected success within %v", name, err, elapsed, maxUploadTime)
			}
		}
		disk.InjectHang(false)
	})
}
