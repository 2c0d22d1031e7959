package state

import (
	"maps"
	"slices"

	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/tile"
)

// A checkpoint has no staged content. A staged tile is urgent if a restore would lose sealed content with it: it is
// a piece of a large object, or has overwritten a sealed tile or a large object. The set is not stored, and Load
// and the child of a split find only the pieces again.

// noteStagedPut precedes the put of a staged tile to target.
func (m *Machine) noteStagedPut(target *tileindex.Record) {
	m.noteStagedKey(target.Key)
	if target.Exists && (target.Entry.Location.IsSealed() || isLargeObject(&target.Entry)) {
		m.urgentKeys[target.Key] = struct{}{}
	}
}

// noteStagedKey makes key urgent if it is that of a piece.
func (m *Machine) noteStagedKey(key tile.RoutingKey) {
	if bucket, _ := key.Split(); tile.IsInternalBucket(bucket) {
		m.urgentKeys[key] = struct{}{}
	}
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

// pruneLoadedUrgentKeys removes the dead pieces that the records of payloads have named.
func (m *Machine) pruneLoadedUrgentKeys() error {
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
