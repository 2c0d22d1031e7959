package checkpoint

import (
	"slices"
	"sync"

	"stripeseal/internal/base/wire"
)

const (
	keyLogBlockSize = 32 << 10
	// MaxKeyLogSize bounds the memory of a KeyLog. It holds about a million DeepZoom keys.
	MaxKeyLogSize = 8 << 20
)

// KeyLog has the keys of the records that a replica's recent entries have changed, so that any replica
// can write the next run once it leads. It is safe for concurrent use.
type KeyLog struct {
	mutex sync.Mutex
	// The log has every change after floor.
	floor        uint64
	blocks       []keyLogBlock
	size         int
	changedBytes int64
}

// keyLogBlock is whole groups: the first and the last log index, and the length-prefixed keys.
type keyLogBlock struct {
	lastIndex uint64
	groups    []byte
}

// KeyGroup collects the keys that one batch changes. The zero value is empty.
type KeyGroup struct {
	keys, previous []byte
	valueBytes     int
}

// Add appends a key.
func (g *KeyGroup) Add(key []byte) {
	g.keys = wire.AppendKey(g.keys, g.previous, key)
	g.previous = append(g.previous[:0], key...)
}

// AddValueSize counts the new value of a key for KeyLog.GetChangedBytes.
func (g *KeyGroup) AddValueSize(size int) { g.valueBytes += size }

// IsEmpty reports that no key was added since the last KeyLog.Append.
func (g *KeyGroup) IsEmpty() bool { return len(g.keys) == 0 }

// Reset empties the log of a state whose last change was at lastChangeIndex.
func (l *KeyLog) Reset(lastChangeIndex uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.floor, l.blocks, l.size = lastChangeIndex, nil, 0
}

// Append moves the keys that the entries from firstIndex to lastIndex have changed out of group. Above
// maxSize, it drops the oldest keys.
func (l *KeyLog) Append(firstIndex, lastIndex uint64, group *KeyGroup, maxSize int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.blocks) == 0 || len(l.blocks[len(l.blocks)-1].groups) >= keyLogBlockSize {
		l.blocks = append(l.blocks, keyLogBlock{})
	}
	last := &l.blocks[len(l.blocks)-1]
	l.size -= len(last.groups)
	last.groups = wire.AppendBytes(wire.AppendUvarint(wire.AppendUvarint(last.groups, firstIndex), lastIndex-firstIndex), group.keys)
	last.lastIndex = lastIndex
	l.size += len(last.groups)
	l.changedBytes += int64(len(group.keys) + group.valueBytes)
	group.keys, group.previous, group.valueBytes = group.keys[:0], group.previous[:0], 0
	for l.size > maxSize {
		l.dropOldest()
	}
}

func (l *KeyLog) dropOldest() {
	l.floor = max(l.floor, l.blocks[0].lastIndex)
	l.size -= len(l.blocks[0].groups)
	l.blocks = slices.Delete(l.blocks, 0, 1)
}

// Trim may drop the changes through index.
func (l *KeyLog) Trim(index uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.blocks) > 0 && l.blocks[0].lastIndex <= index {
		l.dropOldest()
	}
}

// GetSize returns the bytes in the log.
func (l *KeyLog) GetSize() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.size
}

// HasChangesAfter reports whether the log has every change after index.
func (l *KeyLog) HasChangesAfter(index uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.floor <= index
}

// GetChangedBytes returns the size of all keys and values that were ever appended. It never decreases.
func (l *KeyLog) GetChangedBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.changedBytes
}

// ListKeys returns the keys that have changed after a checkpoint, in any order and with repeats, or false if
// the log cannot tell. It may add earlier ones, except after a base, which may have erased them for a purge.
func (l *KeyLog) ListKeys(after *Manifest) (keys []string, isComplete bool) {
	l.mutex.Lock()
	floor, blocks := l.floor, slices.Clone(l.blocks)
	l.mutex.Unlock()
	if floor > after.Index {
		return nil, false
	}
	for _, block := range blocks {
		for reader := wire.NewReader(block.groups); reader.Len() > 0; {
			firstIndex := reader.Uvarint()
			lastIndex, group := firstIndex+reader.Uvarint(), wire.NewReader(reader.Bytes())
			if firstIndex <= after.Index && lastIndex > after.Index && len(after.Runs) == 1 {
				return nil, false
			}
			for key := ""; lastIndex > after.Index && group.Len() > 0; {
				key = group.Key(key)
				keys = append(keys, key)
			}
		}
	}
	return keys, true
}
