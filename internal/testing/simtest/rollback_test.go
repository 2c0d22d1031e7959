package simtest

import (
	"bytes"
	"errors"
	"hash/crc32"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// putOnThreeMachines returns a tile that only the first three machines have, with all five stopped.
func (s *damageScenario) putOnThreeMachines() client.Tile {
	s.stopLastTwoMachines()
	return s.putAndStopMachines()
}

func (s *damageScenario) stopLastTwoMachines() {
	s.Machines[3].Kill()
	s.Machines[4].Kill()
	s.Sleep(5 * time.Second)
}

func (s *damageScenario) putAndStopMachines() client.Tile {
	last := client.Tile{Key: "slide/last", Data: bytes.Repeat([]byte("<last>"), 600)}
	s.Require(getError(s.client.Put(background, simcluster.Bucket, last)))
	for _, machine := range s.Machines[:3] {
		machine.Kill()
	}
	return last
}

func (s *damageScenario) requireNotAbsent(key string) {
	s.Sleep(10 * time.Second)
	if _, _, err := s.client.Get(background, simcluster.Bucket, key); errors.Is(err, client.ErrNotFound) {
		s.Fatalf("an acknowledged tile is not found")
	}
}

// No node can tell this from a restart of three intact machines; see journal/bugs/devices/old-ssd-undetected.md.
func TestOldCopyOfAWholeMachineIsDetectedWithoutThePeersThatHeardFromIt(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "an acknowledged tile is not found", func(t *testing.T) {
		runDamageScenario(t, 5, func(s *damageScenario) {
			target := s.Machines[2]
			oldSSD, oldStore, oldDisk := target.SSD.Clone(), target.Store.Clone(), target.CapacityDisks[0].Clone()
			last := s.putOnThreeMachines()
			target.SSD, target.Store, target.CapacityDisks[0] = oldSSD, oldStore, oldDisk
			startIfStopped(s.Machines[2:]...)
			s.requireNotAbsent(last.Key)
		})
	})
}

// corruptKey inverts size bytes at each copy of key on the SSDs of machines.
func corruptKey(machines []*simcluster.Machine, key string, size int64) {
	for _, machine := range machines {
		for _, found := range machine.SSD.FindBytes([]byte(key)) {
			machine.SSD.CorruptBytes(found.Name, found.Offset, size)
		}
	}
}

func TestDamageToTheLastFrameOfThreeJournalsIsDetected(t *testing.T) {
	t.Parallel()
	for _, size := range []int64{1, 512} {
		runDamageScenario(t, 5, func(s *damageScenario) {
			last := s.putOnThreeMachines()
			corruptKey(s.Machines, last.Key, size)
			startIfStopped(s.Machines...)
			s.requireNotAbsent(last.Key)
		})
	}
}

func TestDamageToTheLastFramesAfterAPowerFailureIsDetected(t *testing.T) {
	t.Parallel()
	for _, damagedCount := range []int{3, 5} {
		runDamageScenario(t, 5, func(s *damageScenario) {
			last := client.Tile{Key: "slide/last", Data: bytes.Repeat([]byte("<last>"), 600)}
			s.Require(getError(s.client.Put(background, simcluster.Bucket, last)))
			for _, machine := range s.Machines {
				machine.Kill()
			}
			corruptKey(s.Machines[:damagedCount], last.Key, 512)
			startIfStopped(s.Machines...)
			s.requireNotAbsent(last.Key)
		})
	}
}

func TestOldSSDIsDetectedWithoutThePeersThatHeardFromIt(t *testing.T) {
	t.Parallel()
	runDamageScenario(t, 5, func(s *damageScenario) {
		target := s.Machines[2]
		oldSSD, oldStore := target.SSD.Clone(), target.Store.Clone()
		last := s.putOnThreeMachines()
		target.SSD, target.Store = oldSSD, oldStore
		startIfStopped(s.Machines[2:]...)
		s.requireNotAbsent(last.Key)
	})
}

// A put does not wait for the capacity disk's record; see journal/bugs/devices/old-ssd-undetected.md.
func TestRecentCopyOfAnSSDIsDetectedWithoutThePeersThatHeardFromIt(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "an acknowledged tile is not found", func(t *testing.T) { runRecentCopyScenario(t, 0) })
}

func TestCopyOfAnIdleSSDIsDetectedAfterTwoSeconds(t *testing.T) {
	t.Parallel()
	runRecentCopyScenario(t, 2*time.Second)
}

// runRecentCopyScenario restores a copy of an SSD that was taken age before its last put, with two machines down.
func runRecentCopyScenario(t *testing.T, age time.Duration) {
	runDamageScenario(t, 5, func(s *damageScenario) {
		s.stopLastTwoMachines()
		target := s.Machines[2]
		oldSSD, oldStore := target.SSD.Clone(), target.Store.Clone()
		s.Sleep(age)
		last := s.putAndStopMachines()
		target.SSD, target.Store = oldSSD, oldStore
		startIfStopped(s.Machines[2:]...)
		s.requireNotAbsent(last.Key)
	})
}

func (s *damageScenario) saveFinalPosition(target *simcluster.Machine) {
	var saved sched.Event
	var err error
	target.Process.Go(func() {
		err = target.Node.Host.SaveFinalPosition()
		saved.Set()
	})
	saved.Wait(background, s.Main, sched.Forever)
	s.Require(err)
}

func TestRecentCopyOfAnSSDIsDetectedUnlessItsNodeCrashesAtOnce(t *testing.T) {
	t.Parallel()
	for name, beforeStop := range map[string]func(*damageScenario, *simcluster.Machine){
		"clean stop":  (*damageScenario).saveFinalPosition,
		"later crash": func(s *damageScenario, _ *simcluster.Machine) { s.Sleep(3 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			// The delays cover the interval of the rollback markers.
			for delay := time.Duration(0); delay < time.Second; delay += 250 * time.Millisecond {
				runDamageScenario(t, 5, func(s *damageScenario) {
					s.stopLastTwoMachines()
					s.Sleep(delay)
					target := s.Machines[2]
					oldSSD, oldStore := target.SSD.Clone(), target.Store.Clone()
					s.Require(getError(s.client.Put(background, simcluster.Bucket, client.Tile{Key: "slide/last", Data: []byte("content")})))
					s.Machines[0].Kill()
					s.Machines[1].Kill()
					beforeStop(s, target)
					target.Kill()
					target.SSD, target.Store = oldSSD, oldStore
					startIfStopped(s.Machines[2:]...)
					s.requireNotAbsent("slide/last")
				})
			}
		})
	}
}

func TestKnownBugIdleNodeWritesItsCapacityDiskWhileTwoVotersAreDown(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "an idle node has written its capacity disk", func(t *testing.T) {
		runDamageScenario(t, 5, func(s *damageScenario) {
			s.stopLastTwoMachines()
			hashDisk := func() uint32 {
				hash := crc32.NewIEEE()
				for _, block := range s.Machines[2].CapacityDisks[0].IterateBlocks() {
					_, _ = hash.Write(block) // A hash.Hash never fails.
				}
				return hash.Sum32()
			}
			before := hashDisk()
			if s.Sleep(2 * time.Second); hashDisk() != before {
				s.Fatalf("an idle node has written its capacity disk")
			}
		})
	})
}
