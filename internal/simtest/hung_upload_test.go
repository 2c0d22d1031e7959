package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/simcluster"
)

// The cluster has no spare node for a chunk, and the node of the hung disk still answers probes.
func TestUploadIsStagedWhileADiskHangs(t *testing.T) {
	const maxUploadTime = 1500 * time.Millisecond
	runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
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
