package device

import "math/rand/v2"

// This file has the faults of a MemoryDisk that affect single sectors.

// blockRange is consecutive blocks of one file.
type blockRange struct {
	content      *memoryContent
	first, count int64
}

// EnableTornBlocks lets Crash keep some sectors of a block, and lose the others.
func (d *MemoryDisk) EnableTornBlocks() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.tearsBlocks = true
}

// tearBlock applies change to random sectors. A hole stays one, because a file system maps a block only once it is written.
func (c *memoryContent) tearBlock(change blockChange, random *rand.Rand) {
	if c.blocks[change.index] == nil || change.after == nil {
		return
	}
	torn := *c.blocks[change.index]
	for offset := 0; offset < BlockSize; offset += SectorSize {
		if random.IntN(2) == 0 {
			copy(torn[offset:][:SectorSize], change.after[offset:])
		}
	}
	c.blocks[change.index] = &torn
}

// DamageLastWrite fills one sector or one block of the last write with zeros or with ones.
func (d *MemoryDisk) DamageLastWrite(random *rand.Rand) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.lastWrite.count == 0 {
		return
	}
	blocks, index := d.lastWrite.content.blocks, d.lastWrite.first+random.Int64N(d.lastWrite.count)
	if blocks[index] == nil {
		return
	}
	damaged, size, value := *blocks[index], [...]int{SectorSize, BlockSize}[random.IntN(2)], [...]byte{0, 0xff}[random.IntN(2)]
	start := random.IntN(BlockSize/size) * size
	for offset := range size {
		damaged[start+offset] = value
	}
	blocks[index] = &damaged
}
