package chunkstore

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
)

const rebuildMarkerSuffix = ".rebuilt"

// rebuildMarker separates the slots of a rebuild, whose sequences are in offset order, from the slots
// that were written later.
type rebuildMarker struct {
	// lastSequence is at least the sequence of every rebuilt slot.
	lastSequence uint32
	needsSave    bool
	// isAbsent means that the loaded table has no marker, so version 1 or 2 may have rebuilt its slots, of which
	// loadedSequence is the last.
	isAbsent       bool
	loadedSequence uint32
}

// cover marks all slots of current as rebuilt. The marker never decreases, because a crash can keep
// the new marker with the previous table snapshot.
func (m *rebuildMarker) cover(current *table) {
	*m = rebuildMarker{lastSequence: max(m.lastSequence, current.lastSequence), needsSave: true}
}

// coverLoadedSlots creates an absent marker once entries has a chunk that was written after the load.
func (m *rebuildMarker) coverLoadedSlots(entries []slot) {
	if m.isAbsent && slices.ContainsFunc(entries, func(entry slot) bool { return entry.state == slotStored && entry.sequence > m.loadedSequence }) {
		*m = rebuildMarker{lastSequence: m.loadedSequence, needsSave: true}
	}
}

// hasRebuildOrder reports whether a rebuild may have numbered newest, which is in descending sequence order.
func hasRebuildOrder(newest []*slot) bool {
	unsplit := slices.DeleteFunc(slices.Clone(newest), func(entry *slot) bool { return entry.isSplit })
	return slices.IsSortedFunc(unsplit, func(a, b *slot) int { return compareBlocks(b, a) })
}

// listLatestWrites returns, in offset order, the slots of each shard's latest segment and latest replacement chunk.
func (t *table) listLatestWrites() []*slot {
	type series struct {
		shard         clustermap.ShardID
		isReplacement bool
	}
	latest := map[series]*slot{}
	for entry := range t.index.iterate(slotStored) {
		id := entry.getID()
		key := series{shard: id.Segment.Shard, isReplacement: id.Write != id.Segment.WriteID}
		if other := cmp.Or(latest[key], entry).getID().Write; cmp.Or(cmp.Compare(id.Write.Term, other.Term), cmp.Compare(id.Write.Sequence, other.Sequence)) >= 0 {
			latest[key] = entry
		}
	}
	return slices.SortedFunc(maps.Values(latest), compareBlocks)
}

// loadMarker sets needsSave if the stored marker is damaged.
func (l *tableLog) loadMarker() {
	content, err := l.disk.ReadFile(l.name + rebuildMarkerSuffix)
	if l.marker.isAbsent = errors.Is(err, fs.ErrNotExist); !l.marker.isAbsent {
		l.marker = rebuildMarker{lastSequence: wire.NewReader(content).Uint32(), needsSave: err != nil}
	}
}

// saveMarker must precede the first table snapshot of a rebuilt table.
func (l *tableLog) saveMarker() (err error) {
	if l.marker.needsSave {
		err = l.disk.WriteFile(l.name+rebuildMarkerSuffix, wire.AppendUint32(nil, l.marker.lastSequence))
		l.marker.needsSave = err != nil
	}
	return err
}
