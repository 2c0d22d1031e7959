package simtest

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/shard"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

var longRepairDelay = clustermap.Settings{RepairDelay: time.Hour}

// requireRefusal runs the command with --yes, and requires an error that has expectedText.
func (s *recoveryScenario) requireRefusal(expectedText string) {
	s.T.Helper()
	var output strings.Builder
	if err := s.newCommand(&output).Recover(background, true); err == nil || !strings.Contains(err.Error(), expectedText) {
		s.Fatalf("recover returned %v, expected an error with %q. Its output:\n%s", err, expectedText, &output)
	}
}

// growWithoutFirstNode stops node 1, adds nine nodes, and writes to all of them. It returns the staged bytes.
func (s *recoveryScenario) growWithoutFirstNode() int64 {
	s.Machines[0].Kill()
	for range 9 {
		s.AddMachine().Start()
		s.Sleep(2 * time.Second)
	}
	s.Sleep(time.Minute)
	s.putTiles(s.newTiles("later", 2000))
	return s.waitForCheckpoints().StagedBytes
}

// The only surviving map has five of 14 nodes, and the command has only an admin credential.
func TestRecoverySearchesNodesThatTheSurvivingMapLacks(t *testing.T) {
	options := simcluster.Options{NodeCount: 5, Configure: func(config *node.Config) { config.Seeds = config.Seeds[:3] }}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		stagedBytes := s.growWithoutFirstNode()
		for _, machine := range s.Machines[1:] {
			machine.Kill()
			machine.WipeSSD()
		}
		startIfStopped(s.Machines[:5]...)
		s.requireRefusal("start")
		startIfStopped(s.Machines...)
		s.runRecovery(true, "its checkpoint")
		s.WaitUntilHealthy()
		s.requireOnlyStagedLoss(stagedBytes)
	})
}

var smallChunkOptions = simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{ChunkSize: 16 << 10}}

func (s *recoveryScenario) writeManyChunks() {
	for number := range 12 {
		tiles := s.newTiles(fmt.Sprint("later-", number), 300)
		for index := range tiles {
			tiles[index].Data = bytes.Repeat(tiles[index].Data, 3)
		}
		s.putTiles(tiles)
	}
}

func throttleCapacityDisks(machines []*simcluster.Machine) {
	for _, machine := range machines {
		machine.CapacityDisks[0].SetThrottle(device.ThrottleHDD)
	}
}

// The other nodes need about 10 s to read their chunk headers.
func TestRecoveryWaitsForTheCheckpointThatAPausedMemberLacks(t *testing.T) {
	runRecoveryScenario(t, smallChunkOptions, func(s *recoveryScenario) {
		resume := pauseMachines(s.Machines[4:])
		s.Sleep(failoverTime)
		s.AddMachine().Start()
		s.Sleep(2 * time.Second)
		s.writeManyChunks()
		stagedBytes := s.waitForCheckpoints().StagedBytes
		lost := slices.Concat(s.Machines[:4], s.Machines[5:])
		throttleCapacityDisks(lost)
		loseSSDs(lost)
		resume()
		s.runRecovery(true, "it continues from its checkpoint")
		s.WaitUntilHealthy()
		s.requireOnlyStagedLoss(stagedBytes)
	})
}

// Shard 2 serves on three nodes, but the coordinator does not reach its leader.
func TestRecoveryLeavesAShardWhoseLeaderAnswersOnlyOtherNodes(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 12, Settings: longRepairDelay}, func(s *recoveryScenario) {
		members := s.chooseMembers(2, 5)
		if slices.Contains(members, s.Machines[1]) {
			s.Fatalf("node 2 is a member of shard 2")
		}
		members[0].Kill()
		members[1].Kill()
		s.Sleep(2 * failoverTime)
		leader := members[2+slices.IndexFunc(members[2:], func(member *simcluster.Machine) bool {
			return slices.ContainsFunc(member.Node.Shards.GetReports(), func(report shard.Report) bool { return report.Shard == 2 })
		})]
		s.Network.Partition([]string{s.Machines[1].Address}, []string{leader.Address})
		command := s.newCommand(&strings.Builder{})
		command.Addresses = []string{s.Machines[1].Address}
		s.Require(command.Recover(background, true))
		if generationSum := sumGenerations(s.findNewestMap()); generationSum > 0 {
			s.Fatalf("%d groups were recovered, expected none", generationSum)
		}
	})
}

// The survivors, with the leader, are paused with requests in their sockets, and miss a put.
func TestRecoveryPrintsATimeBeforeThePauseOfItsSurvivors(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: longRepairDelay}, func(s *recoveryScenario) {
		stop := s.startWriter()
		pausedAt, resume := s.Main.WallTime(), pauseMachines(s.Machines[:2])
		s.Sleep(100 * time.Millisecond)
		s.Network.Partition(s.GetAddresses()[:2], s.GetAddresses()[2:])
		stop()
		s.Sleep(failoverTime)
		s.putTiles([]client.Tile{{Key: "old-0/missed"}})
		acknowledgedAt := s.Main.WallTime()
		loseSSDs(s.Machines[2:])
		s.Sleep(20 * time.Second)
		s.Network.Heal()
		resume()
		output, err := s.recoverAsNode(true, simcluster.NodeSecret)
		s.Require(err)
		printed, err := time.Parse(time.RFC3339, regexp.MustCompile(`shard 1: changes may be lost since ([^;]+)`).FindStringSubmatch(output)[1])
		if err != nil || printed.After(acknowledgedAt) || printed.Before(pausedAt.Add(-2*time.Second)) {
			s.Fatalf("the printed time is %v with error %v, expected about %v, and none after %v", printed, err, pausedAt, acknowledgedAt)
		}
	})
}

// Three nodes crash between the plan and their admission, so the map of the other two has the incarnations of empty nodes.
func TestRecoveryIsRepeatedAfterAnInterruptedAdmission(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 5}, func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		loseSSDs(s.Machines)
		command := s.newCommand(nil)
		command.Transport, command.NodeSecrets = s.Network.Attach(s.Main, "operator:1", ""), []string{simcluster.NodeSecret}
		command.Output = planObserver(func() {
			for _, machine := range s.Machines[2:] {
				machine.Kill()
			}
		})
		if err := command.Recover(background, true); err == nil {
			s.Fatalf("recover succeeded with two nodes")
		}
		startIfStopped(s.Machines...)
		s.requireRecovery(true, "Recovered groups")
		s.verifyRecovered(stagedBytes)
	})
}

// planObserver is an output that calls itself when it receives the plan.
type planObserver func()

func (observe planObserver) Write(text []byte) (int, error) {
	if strings.Contains(string(text), "Groups without a quorum") {
		observe()
	}
	return len(text), nil
}

// The only chunks of shard 1 are those of the map, and two of its members are missing.
func TestRecoveryRestartsAShardThatHasSealedNothing(t *testing.T) {
	t.Parallel()
	simcluster.Run(t, simcluster.Options{Seed: 1}, func(c *simcluster.Cluster) {
		s := &recoveryScenario{Cluster: c, client: c.Initialize(), allowed: map[string][][]byte{}}
		s.waitForCheckpoints()
		s.Machines[0].Destroy()
		s.Machines[1].Destroy()
		loseSSDs(s.Machines[2:])
		s.requireRecovery(true, "Recovered groups: 3")
		s.writeSlides("new")
		s.WaitForStatus("a segment", time.Minute, func(current *status.Status) bool { return current.SegmentCount > 0 })
	})
}

// Every node has a second disk with the newest checkpoints, which is not mounted when it starts with an empty SSD.
func TestRecoveryRefusesWhileMostNodesLackADisk(t *testing.T) {
	options := simcluster.Options{NodeCount: 5, CapacityDiskCount: 2}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		for _, machine := range s.Machines {
			machine.CapacityDisks = append(machine.CapacityDisks, device.NewMemoryDisk())
			machine.StartReload()
		}
		s.Sleep(5 * time.Second)
		s.putTiles(s.newTiles("later", 100))
		s.Require(s.client.CreateBucket(background, "second"))
		stagedBytes := s.waitForCheckpoints().StagedBytes
		var unmounted []*device.MemoryDisk
		for _, machine := range s.Machines {
			unmounted, machine.CapacityDisks[2] = append(unmounted, machine.CapacityDisks[2]), device.NewMemoryDisk()
		}
		loseSSDs(s.Machines)
		if output, err := s.recoverAsNode(true, simcluster.NodeSecret); err == nil || s.findNewestMap().Version > 0 {
			s.Fatalf("recover returned %v, expected a refusal before it admits a node. Its output:\n%s", err, output)
		}
		for index, machine := range s.Machines {
			machine.CapacityDisks[2] = unmounted[index]
		}
		loseSSDs(s.Machines)
		s.requireRecovery(true, "Recovered groups")
		s.WaitUntilHealthy()
		s.requireOnlyStagedLoss(stagedBytes)
	})
}

// An admitted node serves only after 5 s, since it first waits for its slot table.
func TestRecoveryWaitsForAdmittedNodesWithSlowDisks(t *testing.T) {
	runRecoveryScenario(t, smallChunkOptions, func(s *recoveryScenario) {
		s.writeManyChunks()
		stagedBytes := s.waitForCheckpoints().StagedBytes
		throttleCapacityDisks(s.Machines)
		loseSSDs(s.Machines)
		s.requireRecovery(true, "Recovered groups")
		s.WaitUntilHealthy()
		s.requireOnlyStagedLoss(stagedBytes)
	})
}
