package chunkstore

import (
	"math/rand/v2"
	"slices"
	"testing"

	"stripeseal/internal/storage/device"
)

func TestBlockSetMatchesABitmap(t *testing.T) {
	random, set, isMember := rand.New(rand.NewPCG(1, 1)), newBlockSet(), make([]bool, 300)
	for range 5000 {
		run, isAdded := blockRun{first: random.IntN(250), count: random.IntN(50)}, random.IntN(2) == 0
		if isAdded {
			set.addRun(run)
		} else if set.removeRun(run) != slices.Contains(isMember[run.first:run.getEnd()], true) {
			t.Fatalf("removeRun(%v) gave a wrong result", run)
		}
		copy(isMember[run.first:], slices.Repeat([]bool{isAdded}, run.count))
		actual, previousEnd := make([]bool, len(isMember)), -1
		for member := range set.iterateRuns() {
			if member.first <= previousEnd {
				t.Fatalf("run %v touches the previous one", member)
			}
			copy(actual[member.first:], slices.Repeat([]bool{true}, member.count))
			previousEnd = member.getEnd()
		}
		if !slices.Equal(actual, isMember) {
			t.Fatalf("the set differs from the bitmap after %v", run)
		}
	}
}

// capacityTrial fills and empties one table.
type capacityTrial struct {
	random *rand.Rand
	table  *table
	// lengths has the data size of each stored chunk of ids.
	ids                  []ChunkID
	lengths              []int
	number               int
	fullCount, partCount int
}

// fill writes chunks of minBlockCount to maxBlockCount until a seal is refused, and returns the share
// of the disk that their data takes.
func (c *capacityTrial) fill(minBlockCount, maxBlockCount int) (percent int) {
	for c.table.admits(device.CauseSeal, 0) {
		c.number++
		id, length := makeID(c.number), (minBlockCount+c.random.IntN(maxBlockCount-minBlockCount+1))*device.BlockSize-HeaderSize
		allocated, isFound := c.table.beginWrite(id, length, true)
		if !isFound {
			break
		}
		c.table.completeWrite(c.table.index.find(id))
		c.ids, c.lengths = append(c.ids, id), append(c.lengths, length)
		if length+HeaderSize == c.table.maxChunkSize {
			c.fullCount++
			c.partCount += len(allocated.runs)
		}
	}
	dataBytes := 0
	for _, length := range c.lengths {
		dataBytes += length
	}
	return 100 * dataBytes / (c.table.label.getBlockCount() * device.BlockSize)
}

func (c *capacityTrial) freeRandomChunks(percent int) {
	for range len(c.ids) * percent / 100 {
		index, last := c.random.IntN(len(c.ids)), len(c.ids)-1
		c.table.free(c.table.index.find(c.ids[index]))
		c.ids[index], c.lengths[index] = c.ids[last], c.lengths[last]
		c.ids, c.lengths = c.ids[:last], c.lengths[:last]
	}
	c.table.beginDiscard(len(c.table.freed))
	c.table.completeDiscard()
	c.table.pending = nil
}

// TestAnyHistoryFillsTheDisk alternates between random ranges of chunk sizes and random deletes.
// Odd seeds start at version 1, where rounding and gaps waste space, and then upgrade.
func TestAnyHistoryFillsTheDisk(t *testing.T) {
	for _, chunkSize := range []int{128 << 10, 2 << 20} {
		lowestPercent, fullCount, partCount := 100, 0, 0
		for seed := range uint64(10) {
			label := &Label{UnitSize: chunkSize / unitsPerChunk, UnitCount: 300 * unitsPerChunk}
			trial := &capacityTrial{random: rand.New(rand.NewPCG(seed, 0)), table: newTable(label, byte(blockVersion-seed%2), chunkSize)}
			trial.table.resetAllocator()
			smallest, largest := min(chunkSize/8, 64<<10)/device.BlockSize, chunkSize/device.BlockSize
			trial.fill(smallest, smallest+1)
			trial.table.upgrade()
			for range 20 {
				trial.freeRandomChunks(trial.random.IntN(70))
				size := smallest + trial.random.IntN(largest-smallest+1)
				limits := [][2]int{{largest, largest}, {smallest, smallest + 1}, {size, size}, {smallest, size}, {size, largest}}[trial.random.IntN(5)]
				percent := trial.fill(limits[0], limits[1])
				if lowestPercent = min(lowestPercent, percent); percent < 90 {
					t.Fatalf("seed %d: chunks of %v blocks fill the disk at %d%%, expected 90%%", seed, limits, percent)
				}
			}
			fullCount += trial.fullCount
			partCount += trial.partCount
		}
		t.Logf("chunk size %d: full from %d%%, %.1f parts for each largest chunk", chunkSize, lowestPercent, float64(partCount)/float64(fullCount))
	}
}
