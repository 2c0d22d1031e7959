package chunkstore

import (
	"errors"
	"strings"
	"testing"

	"stripeseal/internal/storage/device"
)

func TestFullSSDIsNotReportedAsFullCapacityDisks(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 1)
		// The next commit needs a new file, as after a start on a full SSD.
		n.store.getDisks()[0].log.needsTableSnapshot = true
		n.ssd.SetCapacity(1)
		for number := 1; number < 300; number++ {
			if err := n.write(number, fullLength, device.CauseSeal); err == nil || errors.Is(err, ErrFull) || !strings.Contains(err.Error(), "SSD") {
				t.Fatalf("the write of chunk %d returned %v, expected an error that names the SSD", number, err)
			}
		}
		n.ssd.SetCapacity(0)
		var err error
		number := 300
		for ; err == nil; number++ {
			err = n.write(number, fullLength, device.CauseSeal)
		}
		n.requireError(err, ErrFull)
		n.requireChunk(300, fullLength)
	})
}
