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

// runWithOfflineDisks loses all SSDs, and stops node 9. On the nodes from firstNode through 8, it takes the selected disks offline, but not all.
func runWithOfflineDisks(t *testing.T, firstNode int, isOffline func(*device.MemoryDisk) bool, expectedTexts ...string) {
	offlineDiskIndexes, options := map[string][]int{}, singleShardOptions
	options.Seed, options.NodeCount, options.CapacityDiskCount = 1, 9, 4
	options.Configure = func(config *node.Config) {
		for _, index := range offlineDiskIndexes[config.Location.Address] {
			config.CapacityDisks[index].IsOffline = true
		}
	}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		for _, machine := range s.Machines[firstNode-1 : 8] {
			var indexes []int
			for index, disk := range machine.CapacityDisks {
				if isOffline(disk) && len(indexes) < len(machine.CapacityDisks)-1 {
					indexes = append(indexes, index)
				}
			}
			if offlineDiskIndexes[machine.Address] = indexes; len(indexes) == 0 {
				offlineDiskIndexes[machine.Address] = []int{0}
			}
		}
		loseSSDs(s.Machines)
		s.Machines[8].Kill()
		output, err := s.recoverAsNode(false, simcluster.NodeSecret)
		if slices.ContainsFunc(expectedTexts, func(text string) bool { return !strings.Contains(fmt.Sprint(output, err), text) }) {
			s.Fatalf("recover returned %v, expected %q in its output:\n%s", err, expectedTexts, output)
		}
	})
}

func hasCheckpointChunk(disk *device.MemoryDisk) bool {
	return slices.ContainsFunc(scanDisk(disk), func(chunk chunkstore.FoundChunk) bool { return checkpoint.IsPart(chunk.ID.Segment) })
}

const offlineDiskAdvice = "return the offline, failed or rebuilding capacity disks of the running nodes "

func TestRecoveryTellsRunningNodesWithOfflineDisksFromStoppedNodes(t *testing.T) {
	runWithOfflineDisks(t, 6, func(disk *device.MemoryDisk) bool { return !hasCheckpointChunk(disk) },
		"start the nodes [9] with their capacity disks and "+offlineDiskAdvice+"[6 7 8]")
}

// One node and the stopped one lack at most two chunks of each part, so the map stays readable.
func TestRecoveryNamesAnOfflineDiskThatHasACheckpointChunk(t *testing.T) {
	runWithOfflineDisks(t, 8, hasCheckpointChunk, "start the nodes [9] with their capacity disks and "+offlineDiskAdvice+"[8]")
}

// Without a map, the command knows the running nodes only by the labels of their other disks.
func TestRecoveryNamesTheOfflineDisksThatHideTheMap(t *testing.T) {
	runWithOfflineDisks(t, 1, hasCheckpointChunk, "no readable checkpoint of the cluster map", offlineDiskAdvice+"[1 2 3 4 5 6 7 8]", "start all nodes")
}
