package chunkstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
)

// Store serves the chunks of one node.
type Store struct {
	config Config
	// disks is replaced by SetDisks, which holds changeLock.
	disks      atomic.Pointer[[]*capacityDisk]
	changeLock *sched.Semaphore
	// copyLock is held while a disk writes the copy of its table.
	copyLock *sched.Semaphore
	// deferredConfigs is the last argument of SetDisks if a disk was hung then. It needs changeLock.
	deferredConfigs []DiskConfig
	orphans         *orphanSweeper
	// moveLock is held alone by the start of a move or the free of a duplicate, and shared by other frees.
	moveLock *sched.Semaphore
	// moveCount increases before the free of a copy whose chunk stays on another disk.
	moveCount atomic.Uint64
	// buffers holds aligned *[]byte of MaxChunkSize.
	buffers sync.Pool
	// epoch changes after a chunk is lost, so a handler reads it before it looks for a chunk.
	epoch                    atomic.Uint64
	isOpen, isMetadataFailed atomic.Bool
	abandonedBytes           atomic.Int64
	reportedFillPercent      atomic.Int64

	mutex sync.Mutex
	// writes has an event for each chunk that is being written or moved.
	writes map[ChunkID]*sched.Event
	// tableOwners has the open disks, by ID.
	tableOwners map[uint64]*capacityDisk
}

func (s *Store) changeEpoch() {
	// Epochs are not zero, and are exact in a JSON number.
	s.epoch.Store(s.config.Scheduler.Random()>>12 + 1)
	if s.isOpen.Load() && s.config.OnEpochChange != nil {
		s.config.OnEpochChange()
	}
}

// checkMetadataError returns the error for a request whose commit failed with err.
func (s *Store) checkMetadataError(err error) error {
	if errors.Is(err, device.ErrNoSpace) {
		return ErrFull
	}
	err = fmt.Errorf("writing the slot table: %w", err)
	if !s.isMetadataFailed.Swap(true) {
		s.config.OnFailure(err)
	}
	return err
}

// findChunk returns the disk that holds a chunk, or nil.
func (s *Store) findChunk(id ChunkID) (*capacityDisk, slot) {
	for {
		moveCount := s.moveCount.Load()
		for _, disk := range s.getDisks() {
			if entry, isFound := disk.findSlot(id); isFound {
				return disk, entry
			}
		}
		// A chunk may have moved to a disk that was already searched.
		if s.moveCount.Load() == moveCount {
			return nil, slot{}
		}
	}
}

func (s *Store) getBackgroundClass() ioClass {
	if s.config.IsPacingDisabled {
		return classSeal
	}
	return classBackground
}

func (s *Store) getReadClass(priority Priority) ioClass {
	return [...]ioClass{classInteractive, classBulk, s.getBackgroundClass()}[priority]
}

// waitForWrite returns once no write of id is in progress. With isClaimed it then begins one.
func (s *Store) waitForWrite(id ChunkID, isClaimed bool) {
	for {
		s.mutex.Lock()
		done := s.writes[id]
		if done == nil && isClaimed {
			s.writes[id] = &sched.Event{}
		}
		s.mutex.Unlock()
		if done == nil {
			return
		}
		done.Wait(context.Background(), s.config.Scheduler, sched.Forever)
	}
}

func (s *Store) endWrite(id ChunkID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writes[id].Set()
	delete(s.writes, id)
}

func (s *Store) writeChunk(id ChunkID, data []byte, checksum uint32, write writeMethod, cause device.Cause, usesReserve bool) error {
	if limit := s.config.MaxChunkSize - HeaderSize; len(data) > limit {
		return fmt.Errorf("chunk has %d bytes of data, but the limit is %d", len(data), limit)
	}
	if actual := wire.Checksum(data); actual != checksum {
		return fmt.Errorf("chunk data has checksum %08x, expected %08x", actual, checksum)
	}
	class := classSeal
	if cause != device.CauseSeal {
		class = s.getBackgroundClass()
	}
	s.waitForWrite(id, true)
	defer s.endWrite(id)
	if disk, entry := s.findChunk(id); disk != nil {
		// A rebuilt table may list a torn chunk, so a repeated write verifies the stored copy.
		stored, _, err := disk.readVerified(entry, class, cause)
		if err == nil && (stored.Checksum != checksum || stored.Length != len(data)) {
			return fmt.Errorf("chunk %v is already stored with different data", id)
		}
		if disk.isDamaged(id) {
			err = disk.freeChunks([]ChunkID{id}) // data replaces it
		}
		if holder, _ := s.findChunk(id); holder != nil {
			return err
		}
	}
	err := s.writeToAnyDisk(Header{ID: id, Length: len(data), Checksum: checksum}, data, write, class, cause, usesReserve)
	if err == nil {
		s.orphans.enqueueWritten(id)
		s.reportFillChange()
	}
	return err
}

func (s *Store) writeToAnyDisk(header Header, data []byte, write writeMethod, class ioClass, cause device.Cause, usesReserve bool) error {
	pooled := s.buffers.Get().(*[]byte)
	defer s.buffers.Put(pooled)
	buffer := (*pooled)[:getStoredSize(len(data))]
	clear(buffer[HeaderSize+copy(buffer[HeaderSize:], data):])
	refusal := ErrFull
	if slices.ContainsFunc(s.getDisks(), func(disk *capacityDisk) bool { return disk.getState() == DiskRebuilding }) {
		refusal = ErrBusy
	}
	for _, disk := range s.rankDisks(header.Length) {
		if err := disk.writeChunk(header, buffer, write, class, cause, usesReserve); errors.Is(err, ErrBusy) {
			refusal = ErrBusy
		} else if errors.Is(err, errSSDFull) {
			refusal = err // The slot log of another disk may still have space.
		} else if !errors.Is(err, ErrFull) {
			return err
		}
	}
	if errors.Is(refusal, ErrFull) && s.hasOnlyFailedDisks() {
		return errNoDiskInService
	}
	return refusal
}

// errNoDiskInService replaces ErrFull, for which the shards would refuse puts.
var errNoDiskInService = errors.New("the node has no capacity disk in service")

// errSSDFull replaces ErrFull for the same reason, if a capacity disk has a free slot that cannot be recorded.
var errSSDFull = errors.New("the node's SSD has no space for the slot table")

func (s *Store) hasOnlyFailedDisks() bool {
	return !slices.ContainsFunc(s.getDisks(), func(disk *capacityDisk) bool { return !disk.getStatus().IsOutOfService() })
}

// rankDisks orders the disks in service for a write: least busy, then with a freed slot to reuse,
// then emptiest.
func (s *Store) rankDisks(length int) []*capacityDisk {
	type rank struct{ writeCount, newSlotCount, usedPermille int }
	ranks := make(map[*capacityDisk]rank)
	var disks []*capacityDisk
	for _, disk := range s.getDisks() {
		disk.mutex.Lock()
		if table := disk.table; disk.isServing() && !disk.isDraining {
			current := rank{writeCount: len(disk.writes), usedPermille: 1000 - 1000*table.countAvailableBlocks()/disk.label.getBlockCount()}
			if table.findReusable(length) < 0 {
				current.newSlotCount = 1
			}
			ranks[disk], disks = current, append(disks, disk)
		}
		disk.mutex.Unlock()
	}
	if len(disks) > 1 {
		// The rotation spreads ties.
		first := s.config.Scheduler.Random() % uint64(len(disks))
		disks = slices.Concat(disks[first:], disks[:first])
	}
	slices.SortStableFunc(disks, func(left, right *capacityDisk) int {
		a, b := ranks[left], ranks[right]
		return cmp.Or(a.writeCount-b.writeCount, a.newSlotCount-b.newSlotCount, a.usedPermille-b.usedPermille)
	})
	return disks
}

// readChunk calls read with the slot of a chunk, and again if the chunk has moved meanwhile.
func (s *Store) readChunk(id ChunkID, read func(disk *capacityDisk, entry slot) ([]byte, error)) ([]byte, error) {
	for disk, entry := s.findReadableChunk(id); disk != nil; {
		data, err := read(disk, entry)
		if !errors.Is(err, ErrMissing) {
			return data, err
		}
		source := disk
		if disk, entry = s.findReadableChunk(id); disk == source {
			break
		}
	}
	return nil, ErrMissing
}

func (s *Store) readRange(extent Extent, priority Priority, cause device.Cause) ([]byte, error) {
	return s.readChunk(extent.Chunk, func(disk *capacityDisk, entry slot) ([]byte, error) {
		if extent.Offset+extent.Length > int(entry.length) {
			return nil, fmt.Errorf("offset %d and length %d are outside the chunk's %d bytes", extent.Offset, extent.Length, entry.length)
		}
		return disk.readRange(entry, extent, s.getReadClass(priority), cause)
	})
}

func (s *Store) readVerified(id ChunkID, priority Priority, cause device.Cause) ([]byte, error) {
	return s.readChunk(id, func(disk *capacityDisk, entry slot) ([]byte, error) {
		_, data, err := disk.readVerified(entry, s.getReadClass(priority), cause)
		return data, err
	})
}

// lockAgainstMoves shares moveLock at a moment when no chunk of ids is being written or moved.
func (s *Store) lockAgainstMoves(ids []ChunkID) {
	for {
		for _, id := range ids {
			s.waitForWrite(id, false)
		}
		s.moveLock.Acquire(context.Background(), 1, sched.Forever)
		s.mutex.Lock()
		isWriting := slices.ContainsFunc(ids, func(id ChunkID) bool { return s.writes[id] != nil })
		s.mutex.Unlock()
		if !isWriting {
			return
		}
		s.moveLock.Release(1)
	}
}

func (s *Store) freeChunks(ids []ChunkID) error {
	defer s.reportFillChange()
	s.lockAgainstMoves(ids)
	defer s.moveLock.Release(1)
	s.orphans.takeUnconfirmed(ids...)
	return s.visitDisks(func(disk *capacityDisk) error { return disk.freeChunks(ids) })
}

// visitDisks calls visit for all disks in parallel.
func (s *Store) visitDisks(visit func(disk *capacityDisk) error) error {
	disks := s.getDisks()
	errs := make([]error, len(disks))
	sched.RunParallel(s.config.Scheduler, len(disks), func(index int) { errs[index] = visit(disks[index]) })
	return errors.Join(errs...)
}

func (s *Store) findMissing(ids []ChunkID) (missing []int) {
	for index, id := range ids {
		if s.findIntactChunk(id) == nil {
			missing = append(missing, index)
		}
	}
	return missing
}
