package simtest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"stripeseal/internal/node"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

func TestRecoveryTellsRunningNodesWithOfflineDisksFromStoppedNodes(t *testing.T) {
	offlineDiskIndexes, options := map[string]int{}, singleShardOptions
	options.Seed, options.NodeCount, options.CapacityDiskCount = 1, 9, 4
	options.Configure = func(config *node.Config) {
		if index, isFound := offlineDiskIndexes[config.Location.Address]; isFound {
			config.CapacityDisks[index].IsOffline = true
		}
	}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		for _, machine := range s.Machines[5:8] {
			// Without three chunks of a part, the map is unreadable, and recover cannot name any node.
			offlineDiskIndexes[machine.Address] = slices.IndexFunc(machine.CapacityDisks, func(disk *device.MemoryDisk) bool {
				return !slices.ContainsFunc(scanDisk(disk), func(chunk chunkstore.FoundChunk) bool { return checkpoint.IsPart(chunk.ID.Segment) })
			})
		}
		loseSSDs(s.Machines)
		s.Machines[8].Kill()
		const expected = "start the nodes [9] with their capacity disks and return the offline, failed or rebuilding capacity disks of the running nodes [6 7 8]"
		if output, err := s.recoverAsNode(false, simcluster.NodeSecret); !strings.Contains(fmt.Sprint(output, err), expected) {
			s.Fatalf("recover returned %v, expected %q in its output:\n%s", err, expected, output)
		}
	})
}
