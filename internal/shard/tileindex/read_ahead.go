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

// readAhead decides whether a single read that misses the entryCache also loads the entries after its
// own. Viewports and scans ask for those next, and a step costs a small part of a seek. It remembers the
// last miss of a shard, so that random reads load nothing. See journal/decisions/one-read-path.md.
type readAhead struct {
	mutex    sync.Mutex
	lastMiss segment.GridKey
}

// recordMiss returns the range for loadEntries, which starts at key, if the last miss was nearby.
func (r *readAhead) recordMiss(key tile.RoutingKey) (keys tile.Range, isNearby bool) {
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

// loadEntries returns the first readAheadCount entries of keys.
func (x Index) loadEntries(keys tile.Range) (loaded []*cachedEntry, err error) {
	loaded = make([]*cachedEntry, 0, readAheadCount)
	err = x.Read(keys, func(reader *Reader) {
		for isValid := reader.Seek(keys.Start); isValid; isValid = len(loaded) < readAheadCount && reader.Next() {
			loaded = append(loaded, &cachedEntry{Key: reader.GetKey(), Entry: reader.GetEntry()})
		}
	})
	return loaded, err
}
