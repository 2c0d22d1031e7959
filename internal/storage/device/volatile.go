package device

import (
	"math/rand/v2"
	"slices"
	"sync"
)

// tornPieceCount is the number of pieces in which an unsynced write reaches the file.
const tornPieceCount = 3

// writeCache holds the unsynced changes of one file, oldest first, for all its handles.
type writeCache struct {
	syncMutex sync.Mutex
	mutex     sync.RWMutex
	changes   []cachedChange
}

// cachedChange is a write, or a discard if content is nil.
type cachedChange struct {
	offset, length int64
	content        []byte
	isCached       bool
}

// volatileFile passes changes to its file only in sync.
type volatileFile struct {
	backendFile
	cache *writeCache
}

func (f *volatileFile) addChange(change cachedChange) error {
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	f.cache.changes = append(f.cache.changes, change)
	return nil
}

func (f *volatileFile) writeAt(buffer []byte, offset int64, isCached bool) error {
	content := AllocateBuffer(len(buffer))
	copy(content, buffer)
	return f.addChange(cachedChange{offset: offset, length: int64(len(buffer)), content: content, isCached: isCached})
}

func (f *volatileFile) discard(offset, length int64) error {
	return f.addChange(cachedChange{offset: offset, length: length})
}

func (f *volatileFile) getChanges() []cachedChange {
	f.cache.mutex.RLock()
	defer f.cache.mutex.RUnlock()
	return slices.Clone(f.cache.changes)
}

func (f *volatileFile) readAt(buffer []byte, offset int64, isCached bool) error {
	changes := f.getChanges()
	if err := f.backendFile.readAt(buffer, offset, isCached); err != nil {
		return err
	}
	for _, change := range changes {
		start, end := max(offset, change.offset), min(offset+int64(len(buffer)), change.offset+change.length)
		if start >= end {
			continue
		}
		if overlap := buffer[start-offset : end-offset]; change.content == nil {
			clear(overlap)
		} else {
			copy(overlap, change.content[start-change.offset:])
		}
	}
	return nil
}

// sync drops the changes even if it fails, as the kernel does.
func (f *volatileFile) sync() error {
	f.cache.syncMutex.Lock()
	defer f.cache.syncMutex.Unlock()
	changes := f.getChanges()
	defer func() {
		f.cache.mutex.Lock()
		defer f.cache.mutex.Unlock()
		f.cache.changes = slices.Delete(f.cache.changes, 0, len(changes))
	}()
	for _, change := range changes {
		if err := f.applyChange(change); err != nil {
			return err
		}
	}
	return f.backendFile.sync()
}

// applyChange writes pieces in random order, so that a kill leaves any subset of them.
func (f *volatileFile) applyChange(change cachedChange) error {
	if change.content == nil {
		return f.backendFile.discard(change.offset, change.length)
	}
	pieceSize := RoundUp(change.length/tornPieceCount + 1)
	for _, index := range rand.Perm(tornPieceCount) {
		if start := int64(index) * pieceSize; start < change.length {
			if err := f.backendFile.writeAt(change.content[start:min(change.length, start+pieceSize)], change.offset+start, change.isCached); err != nil {
				return err
			}
		}
	}
	return nil
}
