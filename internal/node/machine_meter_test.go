package node

import (
	"testing"

	"github.com/prometheus/procfs"
)

func TestMachineMeterReportsOnlyForTheMainLoad(t *testing.T) {
	for coreCount, expected := range map[float64][2]float64{0.7: {0.75, 0.33}, 0.3: {0, 0}} {
		meter := machineMeter{previous: procfs.CPUStat{User: 100, Steal: 100, Idle: 100}}
		busyShare, stolenShare := meter.updateTotals(procfs.CPUStat{User: 101, SoftIRQ: 1, Steal: 101, Idle: 101}, 4, coreCount)
		if actual := [2]float64{busyShare, stolenShare}; actual != expected {
			t.Errorf("with %v cores, the busy and stolen shares are %v, expected %v", coreCount, actual, expected)
		}
	}
}
