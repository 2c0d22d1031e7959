package simtest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/node"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

// shiftAddresses stops the machines, and gives each the address of the one that is distance further on, or a new one.
func shiftAddresses(machines []*simcluster.Machine, distance int) {
	for index, machine := range machines {
		machine.Kill()
		machine.Address = fmt.Sprintf("node-%d:1", index+1+distance)
	}
}

func TestEmptySSDAtAReusedAddressJoinsByItsDiskLabels(t *testing.T) {
	for _, distance := range []int{1, 7} {
		t.Run(fmt.Sprint("shift-", distance), func(t *testing.T) {
			t.Parallel()
			runTrial(t, simcluster.Options{NodeCount: 7}, func(r *trial) {
				r.uploadSlides(4)
				shiftAddresses(r.Machines, distance)
				r.Machines[4].WipeSSD()
				for _, machine := range r.Machines {
					machine.Start()
					r.Sleep(5 * time.Second)
				}
				for index, member := range r.WaitUntilHealthy().Nodes {
					if index >= len(r.Machines) || member.Address != r.Machines[index].Address || !member.IsReachable {
						r.Fatalf("node %d has address %s, and whether it answers is %v", member.ID, member.Address, member.IsReachable)
					}
				}
				r.observer.client = r.Dial(r.Main, "client:2")
				r.readAll()
				r.checkHistory()
			})
		})
	}
}

func TestRecoveryAtTheAddressesOfMissingMachines(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 7}, func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		for index, missing := range s.Machines[:2] {
			missing.Destroy()
			s.Machines[5+index].Kill()
			s.Machines[5+index].Address = missing.Address
		}
		s.Machines = s.Machines[2:]
		loseSSDs(s.Machines)
		s.requireRecovery(true, "Recovered groups")
		s.WaitUntilHealthy()
		s.requireOnlyStagedLoss(stagedBytes)
	})
}

func TestRefusedInitChangesNoNode(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 7}, func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		s.Machines[0].Destroy()
		loseSSDs(s.Machines)
		if _, err := s.Bootstrap(s.Main, "test"); err == nil {
			s.Fatalf("init has succeeded on the disks of a cluster")
		}
		s.requireRecovery(true, "Recovered groups")
		s.verifyRecovered(stagedBytes)
	})
}

func TestInitWithUnmountedDisksKeepsTheirChunks(t *testing.T) {
	for _, mayFormat := range []bool{false, true} {
		t.Run(fmt.Sprint("may-format-", mayFormat), func(t *testing.T) {
			isFormatAllowed := true
			options := simcluster.Options{NodeCount: 5, Configure: func(config *node.Config) { config.CapacityDisks[0].MayFormat = isFormatAllowed }}
			runRecoveryScenario(t, options, func(s *recoveryScenario) {
				defer func() { isFormatAllowed = true }()
				stagedBytes := s.waitForCheckpoints().StagedBytes
				var unmounted [][]*device.MemoryDisk
				for _, machine := range s.Machines {
					unmounted = append(unmounted, slices.Clone(machine.CapacityDisks))
					machine.Destroy()
				}
				isFormatAllowed = mayFormat
				startIfStopped(s.Machines...)
				if _, err := s.Bootstrap(s.Main, "test"); (err == nil) != mayFormat || err != nil && !strings.Contains(err.Error(), "capacity disk 0") {
					s.Fatalf("init returned %v with may_format = %v", err, mayFormat)
				}
				s.Sleep(10 * time.Second)
				for index, machine := range s.Machines {
					machine.Kill()
					machine.CapacityDisks = unmounted[index]
					machine.Start()
				}
				s.Sleep(time.Minute)
				loseSSDs(s.Machines)
				s.requireRecovery(true, "Recovered groups")
				s.WaitUntilHealthy()
				s.requireOnlyStagedLoss(stagedBytes)
			})
		})
	}
}
