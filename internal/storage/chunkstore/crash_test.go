package chunkstore

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

// crashModel records what the node has acknowledged.
type crashModel struct {
	*testNode
	// lengths has every chunk whose write was attempted, by number.
	lengths       []int
	stored        map[int]bool
	uncertain     []int
	freed, erased []int
}

func (m *crashModel) runOperation() error {
	random := m.world.Rand
	numbers := slices.Sorted(maps.Keys(m.stored))
	if random.IntN(40) >= len(numbers) {
		number := len(m.lengths)
		m.lengths = append(m.lengths, (1+random.IntN(testChunkSize/device.BlockSize))*device.BlockSize-HeaderSize)
		err := m.write(number, m.lengths[number], device.CauseSeal)
		if err == nil {
			m.stored[number] = true
		} else {
			m.uncertain = append(m.uncertain, number)
		}
		return err
	}
	number, isErased := numbers[random.IntN(len(numbers))], random.IntN(8) == 0
	if random.IntN(4) == 0 {
		if _, err := m.client.ReadVerified(testAddress, makeID(number), PriorityInteractive, device.CauseRead); errors.Is(err, ErrMissing) && m.stored[number] {
			m.t.Fatalf("chunk %d is missing", number)
		}
		return nil
	}
	delete(m.stored, number)
	earlierCount := len(m.freed)
	err := m.client.Free(testAddress, []ChunkID{makeID(number)})
	if err == nil && isErased {
		err = m.client.Erase(testAddress, clustermap.ControlShard)
	}
	if err != nil {
		m.uncertain = append(m.uncertain, number)
		return err
	}
	if isErased {
		m.erased = append(append(m.erased, number), m.freed[max(earlierCount-2, 0):earlierCount]...)
	}
	m.freed = append(m.freed, number)
	return nil
}

func (m *crashModel) checkAfterRestart(isWiped bool) {
	m.requireErased(m.erased[max(len(m.erased)-4, 0):]...)
	for _, number := range m.uncertain {
		m.requireError(m.write(number, m.lengths[number], device.CauseRepair), nil)
		m.stored[number] = true
	}
	var freedIDs []ChunkID
	for _, number := range m.freed {
		freedIDs = append(freedIDs, makeID(number))
	}
	if isWiped {
		m.requireError(m.client.Free(testAddress, freedIDs), nil)
	}
	m.requireMissingCount(freedIDs, len(freedIDs))
	for _, number := range slices.Sorted(maps.Keys(m.stored)) {
		m.requireChunk(number, m.lengths[number])
	}
	m.uncertain, m.erased = nil, nil
}

// runCrashes raises the feature level during the round upgradeRound, of 10. With a negative one the
// disks are new at level 2, and have only short runs free.
func runCrashes(t *testing.T, seed uint64, isBlockDevice bool, upgradeRound int) (traceHash uint64) {
	return runSimulation(t, seed, 1+int(seed%2), func(n *testNode) {
		n.diskSize = 12 << 20
		if isBlockDevice {
			n.useBlockDevices()
		}
		if upgradeRound >= 0 {
			n.level = clustermap.Level1
		}
		n.start()
		if upgradeRound < 0 {
			n.fragmentDisks()
		}
		model, random := &crashModel{testNode: n, stored: map[int]bool{}}, n.world.Rand
		for round := range 10 {
			if round == upgradeRound {
				n.level = clustermap.Level2
				n.sleep(upgradeCheckInterval - 20*time.Millisecond)
			}
			isCrashed := false
			sched.RunParallel(n.main, 5, func(index int) {
				if index == 0 {
					n.sleep(time.Duration(random.IntN(30_000)) * time.Microsecond)
					n.crash()
					isCrashed = true
				}
				for !isCrashed {
					if err := model.runOperation(); err != nil && !isCrashed {
						t.Fatalf("seed %d: %v", seed, err)
					}
				}
			})
			isWiped := random.IntN(4) == 0
			if isWiped {
				n.ssd = device.NewMemoryDisk()
			}
			n.start()
			model.checkAfterRestart(isWiped)
			if random.IntN(2) == 0 {
				if isBlockDevice {
					n.requireError(n.client.Erase(testAddress, clustermap.ControlShard), nil)
				}
				n.requireNoLeak()
			}
		}
	}).GetTraceHash()
}

func TestCrashesKeepAcknowledgedOperations(t *testing.T) {
	// Seed 465 crashes between a free record and the discard of a concurrent erase. Seeds 789
	// and 792 tear the reuse of a slot, and then rebuild the table.
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 465, 789, 792} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			for _, upgradeRound := range []int{10, 4, -1} {
				runCrashes(t, seed, false, upgradeRound)
				runCrashes(t, seed, true, upgradeRound)
			}
		})
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for _, isBlockDevice := range []bool{false, true} {
		if first, second := runCrashes(t, 101, isBlockDevice, 4), runCrashes(t, 101, isBlockDevice, 4); first != second {
			t.Errorf("with isBlockDevice %v, the trace hashes are %x and %x, expected equal values", isBlockDevice, first, second)
		}
	}
}
