package simtest

import (
	"fmt"
	"strings"
	"testing"

	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

func TestRecoveryTellsRunningNodesWithOfflineDisksFromStoppedNodes(t *testing.T) {
	isOffline, options := map[string]bool{}, singleShardOptions
	options.Seed, options.NodeCount, options.CapacityDiskCount = 1, 9, 4
	options.Configure = func(config *node.Config) { config.CapacityDisks[0].IsOffline = isOffline[config.Location.Address] }
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		for _, machine := range s.Machines[5:8] {
			isOffline[machine.Address] = true
		}
		loseSSDs(s.Machines)
		s.Machines[8].Kill()
		const expected = "start the nodes [9] with their capacity disks and return the offline, failed or rebuilding capacity disks of the running nodes [6 7 8]"
		if output, err := s.recoverAsNode(false, simcluster.NodeSecret); !strings.Contains(fmt.Sprint(output, err), expected) {
			s.Fatalf("recover returned %v, expected %q in its output:\n%s", err, expected, output)
		}
	})
}
