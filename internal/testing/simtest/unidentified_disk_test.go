package simtest

import (
	"slices"
	"strings"
	"testing"

	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

// A disk whose label is destroyed needs an erase only if its node's SSD is lost too.
func TestDestroyedLabelNeedsEraseOnlyWithoutSSD(t *testing.T) {
	t.Parallel()
	for name, isSSDLost := range map[string]bool{"intact SSD": false, "wiped SSD": true} {
		t.Run(name, func(t *testing.T) {
			runTrial(t, simcluster.Options{NodeCount: 6}, func(r *trial) {
				r.putSlide("sealed", 400)
				n, target := &round{trial: r}, r.Machines[1]
				target.Kill()
				state, disk := r.getState(target), target.CapacityDisks[0]
				disk.CorruptBytes(simcluster.CapacityFileName, 0, device.BlockSize)
				state.corruptedDisks, state.hasLatentDamage = []*device.MemoryDisk{disk}, true
				if isSSDLost {
					n.wipePart(target, "SSD")
				}
				n.healAll()
				isErased := slices.ContainsFunc(r.events, func(event string) bool { return strings.Contains(event, "erase the unidentified disk") })
				if isErased != isSSDLost {
					r.Fatalf("isErased is %t, expected %t", isErased, isSSDLost)
				}
				r.readAll()
			})
		})
	}
}
