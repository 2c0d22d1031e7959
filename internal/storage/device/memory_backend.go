package device

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"syscall"
	"time"

	"stripeseal/internal/base/sched"
)

const (
	memoryTransferTime = 20 * time.Microsecond
	memorySyncTime     = 100 * time.Microsecond
	unlimitedSpace     = 1 << 60
)

var errDetached = errors.New("disk was attached before the last crash")

// memoryBackend is one attachment of a MemoryDisk.
type memoryBackend struct {
	disk       *MemoryDisk
	scheduler  sched.Scheduler
	observe    func(Operation)
	crashCount int
}

// simulateLatency sleeps for 1 to 3 times minimum.
func (b *memoryBackend) simulateLatency(minimum time.Duration) {
	sched.Sleep(b.scheduler, minimum+time.Duration(b.scheduler.Random()%uint64(2*minimum)))
}

// runLocked calls operation with the disk's mutex held, unless the disk has crashed.
func (b *memoryBackend) runLocked(operation func() error) error {
	b.disk.mutex.Lock()
	defer b.disk.mutex.Unlock()
	if b.crashCount != b.disk.crashCount {
		return errDetached
	}
	return operation()
}

// runAtomic has latency on both sides of operation, so that a crash can precede or follow it.
func (b *memoryBackend) runAtomic(operation func() error) error {
	b.observe(OperationCreate)
	b.simulateLatency(memoryTransferTime)
	err := b.runLocked(operation)
	b.simulateLatency(memoryTransferTime)
	return err
}

func (b *memoryBackend) open(name string) (backendFile, error) {
	file := &memoryFile{backend: b}
	return file, b.runLocked(func() error {
		if file.content = b.disk.files[name]; file.content == nil {
			return &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
		}
		return nil
	})
}

func (b *memoryBackend) create(name string, size int64) (backendFile, error) {
	content := &memoryContent{size: size, blocks: map[int64]*block{}}
	return &memoryFile{backend: b, content: content}, b.runAtomic(func() error {
		b.disk.files[name] = content
		return nil
	})
}

func (b *memoryBackend) replace(name string, blocks []byte) error {
	content := &memoryContent{size: int64(len(blocks)), blocks: map[int64]*block{}}
	for index := range int64(len(blocks) / BlockSize) {
		content.blocks[index] = new(block(blocks[index*BlockSize:]))
	}
	return b.runAtomic(func() error {
		err := b.disk.checkSpace(len(content.blocks))
		if err == nil {
			b.disk.files[name] = content
		}
		return err
	})
}

func (b *memoryBackend) remove(name string) error {
	return b.runAtomic(func() error {
		if b.disk.files[name] == nil {
			return &fs.PathError{Op: "remove", Path: name, Err: fs.ErrNotExist}
		}
		delete(b.disk.files, name)
		return nil
	})
}

func (b *memoryBackend) list() (names []string, err error) {
	err = b.runLocked(func() error {
		names = slices.Collect(maps.Keys(b.disk.files))
		return nil
	})
	return names, err
}

type memoryFile struct {
	backend  *memoryBackend
	content  *memoryContent
	isClosed bool
}

func (f *memoryFile) runLocked(operation func() error) error {
	return f.backend.runLocked(func() error {
		if f.isClosed {
			return fs.ErrClosed
		}
		return operation()
	})
}

func (f *memoryFile) readAt(buffer []byte, offset int64, _ bool) error {
	f.backend.simulateLatency(memoryTransferTime)
	return f.runLocked(func() error {
		if f.content.isUnreadable {
			return syscall.EIO
		}
		for len(buffer) > 0 {
			length := min(len(buffer), int(BlockSize-offset%BlockSize))
			if stored := f.content.blocks[offset/BlockSize]; stored != nil {
				if slices.Contains(f.content.badSectors, stored) {
					return syscall.EIO
				}
				copy(buffer, stored[offset%BlockSize:])
			} else {
				clear(buffer[:length])
			}
			buffer, offset = buffer[length:], offset+int64(length)
		}
		return nil
	})
}

func (f *memoryFile) writeAt(buffer []byte, offset int64, _ bool) error {
	f.backend.observe(OperationWrite)
	err := f.runLocked(func() error {
		first, count := offset/BlockSize, int64(len(buffer)/BlockSize)
		newBlockCount := 0
		for index := range count {
			if f.content.blocks[first+index] == nil {
				newBlockCount++
			}
		}
		if err := f.backend.disk.checkSpace(newBlockCount); err != nil {
			return err
		}
		for index := range count {
			f.content.changeBlock(first+index, new(block(buffer[index*BlockSize:])))
		}
		f.backend.disk.lastWrite = blockRange{content: f.content, first: first, count: count}
		return nil
	})
	f.backend.simulateLatency(memoryTransferTime)
	return err
}

// sync covers only the changes that precede the call.
func (f *memoryFile) sync() error {
	f.backend.observe(OperationSync)
	content, targetCount := f.content, 0
	if err := f.runLocked(func() error {
		targetCount = content.syncedCount + len(content.unsynced)
		return nil
	}); err != nil {
		return err
	}
	f.backend.simulateLatency(memorySyncTime)
	return f.runLocked(func() error {
		if targetCount > content.syncedCount {
			content.unsynced = slices.Delete(content.unsynced, 0, targetCount-content.syncedCount)
			content.syncedCount = targetCount
		}
		return nil
	})
}

func (f *memoryFile) discard(offset, length int64) error {
	f.backend.observe(OperationWrite)
	err := f.runLocked(func() error {
		for index := offset / BlockSize; index < (offset+length)/BlockSize; index++ {
			if f.content.blocks[index] != nil {
				f.content.changeBlock(index, nil)
			}
		}
		return nil
	})
	f.backend.simulateLatency(memoryTransferTime)
	return err
}

func (f *memoryFile) getSize() int64 { return f.content.size }

func (f *memoryFile) close() error {
	f.backend.disk.mutex.Lock()
	defer f.backend.disk.mutex.Unlock()
	f.isClosed = true
	return nil
}

func (f *memoryFile) isBlockDevice() bool { return f.content.isBlockDevice }
