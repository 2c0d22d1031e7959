package chunkstore

import (
	"math/rand/v2"
	"testing"
)

// TestMixedSizesFillTheDisk replaces random chunks of a nearly full disk, and measures how much
// of the disk is in slots whenever an allocation fails.
func TestMixedSizesFillTheDisk(t *testing.T) {
	const unitCount = 1 << 14
	for _, partialPercent := range []int{10, 50, 100} {
		random, a := rand.New(rand.NewPCG(1, 1)), newAllocator(unitCount, unitsPerChunk)
		var slots [][2]int
		usedCount, lowestPercent, isUsed := 0, 100, make([]bool, unitCount)
		for range 50_000 {
			count := unitsPerChunk
			if random.IntN(100) < partialPercent {
				count = 1 + random.IntN(unitsPerChunk)
			}
			unit, isFound := a.allocate(count)
			for ; !isFound; unit, isFound = a.allocate(count) {
				lowestPercent = min(lowestPercent, 100*usedCount/unitCount)
				index := random.IntN(len(slots))
				freed := slots[index]
				slots[index], slots = slots[len(slots)-1], slots[:len(slots)-1]
				a.mark(freed[0], freed[1], true)
				clear(isUsed[freed[0]:][:freed[1]])
				usedCount -= freed[1]
			}
			for member := unit; member < unit+count; member++ {
				if isUsed[member] {
					t.Fatalf("unit %d is allocated twice", member)
				}
				isUsed[member] = true
			}
			slots, usedCount = append(slots, [2]int{unit, count}), usedCount+count
		}
		if t.Logf("%d%% partial chunks: full at %d%%", partialPercent, lowestPercent); lowestPercent < 90 {
			t.Error("expected at least 90%")
		}
	}
}
