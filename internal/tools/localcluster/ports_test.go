package localcluster_test

import (
	"testing"

	"stripeseal/internal/tools/localcluster"
)

// Without reservations, 60 random ranges would overlap in 99% of the runs.
func TestFreePortRangesDoNotOverlapBeforeTheyAreBound(t *testing.T) {
	const rangeCount, portCount = 60, 16
	isChosen := map[int]bool{}
	for range rangeCount {
		firstPort, err := localcluster.FindFreePorts(portCount)
		if err != nil {
			t.Fatal(err)
		}
		for port := firstPort; port < firstPort+portCount; port++ {
			if isChosen[port] {
				t.Fatalf("port %d was chosen twice", port)
			}
			isChosen[port] = true
		}
	}
}
