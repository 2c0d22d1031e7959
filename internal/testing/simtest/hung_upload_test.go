package simtest

import (
	"slices"
	"testing"
	"time"

	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

// The cluster has no spare node for a chunk, and the node of the hung disk still answers probes.
func TestUploadIsStagedWhileADiskHangs(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) { r.checkUploadsWithHungDisk(r.findShard()[1]) })
}

// The only spare node is in the rack of the first three, which has its limit of chunks.
func TestUploadDoesNotStallWhileTheRackLimitExcludesAllSpares(t *testing.T) {
	t.Parallel()
	racks := []string{"a", "a", "a", "b", "c", "d"}
	options := simcluster.Options{NodeCount: len(racks), Configure: func(config *node.Config) {
		config.Location.Rack = racks[slices.Index(config.Seeds, config.Location.Address)]
	}}
	for _, index := range []int{0, 1, 2, 4} {
		runTrial(t, options, func(r *trial) { r.checkUploadsWithHungDisk(r.Machines[index]) })
	}
}

func (r *trial) checkUploadsWithHungDisk(machine *simcluster.Machine) {
	const maxUploadTime = 1500 * time.Millisecond
	disk := machine.CapacityDisks[0]
	disk.InjectHang(true)
	for _, name := range []string{"first", "second", "third"} {
		startedAt := r.World.Now()
		err := r.observer.uploadTiles(background, r.newSlide(name, 200)...)
		if elapsed := r.World.Now() - startedAt; err != nil || elapsed > maxUploadTime {
			r.Fatalf("upload %s returned %v after %v, expected success within %v", name, err, elapsed, maxUploadTime)
		}
	}
	disk.InjectHang(false)
}
