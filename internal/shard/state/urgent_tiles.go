package state

import (
	"maps"
	"math"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/tileindex"
)

// A checkpoint has no staged content. A staged tile is urgent if a restore would lose sealed content with it: it is
// a piece of a large object, or has overwritten a sealed tile or a large object. Only whether the set is empty is stored:
// if it was not, Load makes every staged tile urgent.

// UrgentOffset is the Location.Offset of an urgent tile in an ImportOperation.
const UrgentOffset = math.MaxInt32

// noteStagedPut precedes the put of a staged tile to target.
func (m *Machine) noteStagedPut(target *tileindex.Record) {
	m.noteStagedKey(target.Key)
	if target.Exists && (target.Entry.Location.IsSealed() || isLargeObject(&target.Entry)) {
		m.urgentKeys[target.Key] = struct{}{}
	}
}

// noteStagedKey makes key urgent if it is that of a piece.
func (m *Machine) noteStagedKey(key tile.RoutingKey) {
	if isPiece(key) {
		m.urgentKeys[key] = struct{}{}
	}
}

func isPiece(key tile.RoutingKey) bool {
	bucket, _ := key.Split()
	return tile.IsInternalBucket(bucket)
}

func isLargeObject(entry *tileindex.Entry) bool { return entry.Info.GetObjectSize() > entry.Info.Size }

// pruneUrgentKeys removes those of records that are not staged.
func (m *Machine) pruneUrgentKeys(records ...tileindex.Record) {
	for index := 0; index < len(records) && len(m.urgentKeys) > 0; index++ {
		if record := &records[index]; !record.Exists || !record.Entry.Location.IsStaged() {
			delete(m.urgentKeys, record.Key)
		}
	}
}

// pruneLoadedUrgentKeys reduces the keys that the records of payloads have named to the urgent ones. It follows loadCheckpoints.
func (m *Machine) pruneLoadedUrgentKeys() error {
	// Nothing is stored before the first checkpoint, although that of an ancestor has the tiles of a child.
	isNewChild := m.checkpoints.Manifest == nil && m.rangeState.Load().Depth > 0
	if !m.checkpoints.hadUrgentKeys && !isNewChild {
		loaded := m.urgentKeys
		m.urgentKeys = map[tile.RoutingKey]struct{}{}
		for key := range loaded {
			m.noteStagedKey(key)
		}
	}
	return m.GetView().GetIndex().Read(tileindex.AllKeys, func(index *tileindex.Reader) {
		for _, key := range slices.Sorted(maps.Keys(m.urgentKeys)) {
			m.pruneUrgentKeys(tileindex.ReadRecord(index, key))
		}
	})
}

// HasUrgentKeys needs the lock.
func (v View) HasUrgentKeys() bool { return len(v.machine.urgentKeys) > 0 }

// ListUrgentKeys returns the keys of the urgent tiles, in any order. It needs the lock.
func (v View) ListUrgentKeys() []tile.RoutingKey {
	return slices.Collect(maps.Keys(v.machine.urgentKeys))
}

// IsUrgentKey needs the lock.
func (v View) IsUrgentKey(key tile.RoutingKey) bool {
	_, isUrgent := v.machine.urgentKeys[key]
	return isUrgent
}
