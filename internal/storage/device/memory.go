package device

import (
	"bytes"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"stripeseal/internal/base/sched"
)

// block is immutable once it is stored, so that clones can share it.
type block [BlockSize]byte

// MemoryDisk is a sparse, deterministic disk for tests. It outlives the processes that attach it.
type MemoryDisk struct {
	*meter

	mutex      sync.Mutex
	files      map[string]*memoryContent
	capacity   int64
	crashCount int
	// tearsBlocks is set by EnableTornBlocks.
	tearsBlocks bool
	lastWrite   blockRange
}

// memoryContent is the content of one file. Absent blocks read as zeros.
type memoryContent struct {
	size          int64
	isBlockDevice bool
	// copyNumber counts the calls of CopyFiles that have led to this file.
	copyNumber int
	// generation counts those of CopyFilesToSameInodes.
	generation int
	// isUnreadable makes reads fail with EIO.
	isUnreadable bool
	// badSectors has the blocks whose reads fail with EIO. A write or a discard replaces the block.
	badSectors []*block
	blocks     map[int64]*block
	// unsynced lists the changes since the last sync, oldest first.
	unsynced    []blockChange
	syncedCount int
}

type blockChange struct {
	index         int64
	before, after *block
}

func (c *memoryContent) setBlock(index int64, content *block) {
	if content == nil {
		delete(c.blocks, index)
	} else {
		c.blocks[index] = content
	}
}

func (c *memoryContent) changeBlock(index int64, content *block) {
	c.unsynced = append(c.unsynced, blockChange{index: index, before: c.blocks[index], after: content})
	c.setBlock(index, content)
}

// NewMemoryDisk returns an empty disk without a space limit.
func NewMemoryDisk() *MemoryDisk {
	return &MemoryDisk{meter: &meter{}, files: map[string]*memoryContent{}}
}

// AddBlockDevice adds a file that acts as a raw block device: it shows no holes, and its discards count as written.
func (d *MemoryDisk) AddBlockDevice(name string, size int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.files[name] = &memoryContent{size: size, isBlockDevice: true, blocks: map[int64]*block{}}
}

// Attach returns the disk as one process sees it. Operations take 20 to 300 microseconds of
// the scheduler's time. After the next Crash, they fail.
func (d *MemoryDisk) Attach(scheduler sched.Scheduler) Disk {
	return d.AttachObserved(scheduler, func(Operation) {})
}

// AttachObserved is Attach with a function that is called before each change and each sync. It may block.
func (d *MemoryDisk) AttachObserved(scheduler sched.Scheduler, observe func(Operation)) Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.busyUntil = 0 // It is a time of the previous scheduler.
	backend := &memoryBackend{disk: d, scheduler: scheduler, observe: observe, crashCount: d.crashCount}
	return &meteredDisk{meter: d.meter, scheduler: scheduler, backend: backend}
}

// SetThrottle adds the service times of a device. It must be called before Attach.
func (d *MemoryDisk) SetThrottle(throttle Throttle) { d.throttle = throttle }

// SetCapacity makes a write fail with ErrNoSpace if it raises the allocated size above
// capacity. Zero removes the limit.
func (d *MemoryDisk) SetCapacity(capacity int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.capacity = capacity
}

// Crash is a power loss: it keeps a random subset of the unsynced block writes and discards.
func (d *MemoryDisk) Crash(random *rand.Rand) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.crashCount++
	keepProbabilities := [...]float64{0, 0.5, 0.9, 1}
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		content := d.files[name]
		for _, change := range slices.Backward(content.unsynced) {
			content.setBlock(change.index, change.before)
		}
		keepProbability := keepProbabilities[random.IntN(len(keepProbabilities))]
		for _, change := range content.unsynced {
			if random.Float64() < keepProbability {
				content.setBlock(change.index, change.after)
			} else if d.tearsBlocks && random.IntN(2) == 0 {
				content.tearBlock(change, random)
			}
		}
		content.unsynced = nil
	}
}

// Clone returns an independent copy of the files and counters, without the injected faults.
func (d *MemoryDisk) Clone() *MemoryDisk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clone := NewMemoryDisk()
	clone.setCounters(d.GetCounters())
	for name, content := range d.files {
		clone.files[name] = &memoryContent{size: content.size, isBlockDevice: content.isBlockDevice, blocks: maps.Clone(content.blocks), unsynced: slices.Clone(content.unsynced)}
		clone.files[name].copyNumber, clone.files[name].generation = content.copyNumber, content.generation
	}
	return clone
}

// CorruptBytes inverts length bytes of a file from offset. It returns false if they do not exist.
func (d *MemoryDisk) CorruptBytes(name string, offset, length int64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	content := d.files[name]
	if content == nil || offset < 0 || offset+length > content.size {
		return false
	}
	for end := offset + length; offset < end; {
		index, corrupted := offset/BlockSize, new(block)
		if original := content.blocks[index]; original != nil {
			*corrupted = *original
		}
		for ; offset < end && offset/BlockSize == index; offset++ {
			corrupted[offset%BlockSize] ^= 0xff
		}
		content.blocks[index] = corrupted
	}
	return true
}

// MakeUnreadable makes every read of a file fail with EIO, until the file is replaced.
func (d *MemoryDisk) MakeUnreadable(name string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.files[name].isUnreadable = true
}

// AddBadSector makes reads of the allocated block at location fail with EIO, until it is written or discarded.
func (d *MemoryDisk) AddBadSector(location Location) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	content := d.files[location.Name]
	content.badSectors = append(content.badSectors, content.blocks[location.Offset/BlockSize])
}

// CorruptRandomByte inverts one byte of an allocated block, if there is one. Half of the calls
// choose a byte near the start of its block, where headers are.
func (d *MemoryDisk) CorruptRandomByte(random *rand.Rand) {
	const headerLength = 64
	var blocks []Location
	for location := range d.IterateBlocks() {
		blocks = append(blocks, location)
	}
	if len(blocks) > 0 {
		chosen := blocks[random.IntN(len(blocks))]
		d.CorruptBytes(chosen.Name, chosen.Offset+random.Int64N([...]int64{headerLength, BlockSize}[random.IntN(2)]), 1)
	}
}

// Location is a position in a file.
type Location struct {
	Name   string
	Offset int64
}

// IterateBlocks yields each allocated block, in order, with the disk's mutex held.
func (d *MemoryDisk) IterateBlocks() iter.Seq2[Location, []byte] {
	return func(yield func(Location, []byte) bool) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		for _, name := range slices.Sorted(maps.Keys(d.files)) {
			for _, index := range slices.Sorted(maps.Keys(d.files[name].blocks)) {
				if !yield(Location{Name: name, Offset: index * BlockSize}, d.files[name].blocks[index][:]) {
					return
				}
			}
		}
	}
}

// FindBytes returns every location of pattern, which is 1 to BlockSize bytes long, in order.
func (d *MemoryDisk) FindBytes(pattern []byte) []Location {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var locations []Location
	var window []byte
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		blocks := d.files[name].blocks
		for _, index := range slices.Sorted(maps.Keys(blocks)) {
			window = append(window[:0], blocks[index][:]...)
			if next := blocks[index+1]; next != nil {
				window = append(window, next[:len(pattern)-1]...)
			}
			for start := 0; ; start++ {
				distance := bytes.Index(window[start:], pattern)
				if distance < 0 {
					break
				}
				start += distance
				locations = append(locations, Location{Name: name, Offset: index*BlockSize + int64(start)})
			}
		}
	}
	return locations
}

// GetAllocatedSize returns the size of all blocks that are written and not discarded.
func (d *MemoryDisk) GetAllocatedSize() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.sumAllocatedSize()
}

func (d *MemoryDisk) sumAllocatedSize() (size int64) {
	for _, content := range d.files {
		size += int64(len(content.blocks)) * BlockSize
	}
	return size
}

// checkSpace returns ErrNoSpace if blockCount more blocks would exceed the capacity.
func (d *MemoryDisk) checkSpace(blockCount int) error {
	if d.capacity > 0 && blockCount > 0 && d.sumAllocatedSize()+int64(blockCount)*BlockSize > d.capacity {
		return ErrNoSpace
	}
	return nil
}
