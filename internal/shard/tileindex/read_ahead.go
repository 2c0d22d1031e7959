package tileindex

import (
	"sync"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/storage/segment"
)

const (
	// readAheadCount is the keys that differ only in their last digit.
	readAheadCount = 10
	// maxMissDistance is about the side of a viewport, in tiles.
	maxMissDistance = 12
)

// ReadAhead decides whether a single read that misses the EntryCache also loads the entries after its
// own. Viewports and scans ask for those next, and a step costs a small part of a seek. It remembers the
// last miss of a shard, so that random reads load nothing. See journal/decisions/one-read-path.md.
type ReadAhead struct {
	mutex    sync.Mutex
	lastMiss segment.GridKey
}

// RecordMiss returns the range for LoadEntries, which starts at key, if the last miss was nearby.
func (r *ReadAhead) RecordMiss(key tile.RoutingKey) (keys tile.Range, isNearby bool) {
	prefix, hasCoordinates := segment.CutLastDigit(key)
	if !hasCoordinates {
		return tile.Range{}, false
	}
	miss := segment.ParseGridKey(key)
	r.mutex.Lock()
	last := r.lastMiss
	r.lastMiss = miss
	r.mutex.Unlock()
	distance := max(max(miss.Column, last.Column)-min(miss.Column, last.Column), max(miss.Row, last.Row)-min(miss.Row, last.Row))
	if miss.Plane != last.Plane || distance == 0 || distance > maxMissDistance {
		return tile.Range{}, false
	}
	return tile.Range{Start: key, End: tile.GetPrefixEnd(prefix)}, true
}

// LoadEntries returns the first readAheadCount entries of keys.
func (x Index) LoadEntries(keys tile.Range) (loaded []*CachedEntry, err error) {
	loaded = make([]*CachedEntry, 0, readAheadCount)
	err = x.Read(keys, func(reader *Reader) {
		for isValid := reader.Seek(keys.Start); isValid; isValid = len(loaded) < readAheadCount && reader.Next() {
			loaded = append(loaded, &CachedEntry{Key: reader.GetKey(), Entry: reader.GetEntry()})
		}
	})
	return loaded, err
}
