package chunkstore

import (
	"errors"
	"io/fs"

	"stripeseal/internal/wire"
)

const rebuildMarkerSuffix = ".rebuilt"

// rebuildMarker separates the slots of a rebuild, whose sequences are in offset order, from the slots
// that were written later.
type rebuildMarker struct {
	// lastSequence is at least the sequence of every rebuilt slot.
	lastSequence uint32
	needsSave    bool
}

// cover marks all slots of current as rebuilt. The marker never decreases, because a crash can keep
// the new marker with the previous checkpoint.
func (m *rebuildMarker) cover(current *table) {
	m.lastSequence, m.needsSave = max(m.lastSequence, current.lastSequence), true
}

// loadMarker sets needsSave if the stored marker is damaged.
func (l *tableLog) loadMarker() {
	content, err := l.disk.ReadFile(l.name + rebuildMarkerSuffix)
	if !errors.Is(err, fs.ErrNotExist) {
		l.marker = rebuildMarker{lastSequence: wire.NewReader(content).Uint32(), needsSave: err != nil}
	}
}

// saveMarker must precede the first checkpoint of a rebuilt table.
func (l *tableLog) saveMarker() (err error) {
	if l.marker.needsSave {
		err = l.disk.WriteFile(l.name+rebuildMarkerSuffix, wire.AppendUint32(nil, l.marker.lastSequence))
		l.marker.needsSave = err != nil
	}
	return err
}
