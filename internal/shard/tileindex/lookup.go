package tileindex

import "stripeseal/internal/base/tile"

// The lookups of this file are only for a leader. The entries that they return must not be modified.

// TryLookUp returns the entry of a tile if that needs no I/O. After nil, the tile may still exist.
func (x Index) TryLookUp(key tile.RoutingKey) *Entry { return x.caches.entries.findEntry(key) }

// LookUp returns the entry for a read of one tile, or nil if the tile does not exist.
func (x Index) LookUp(key tile.RoutingKey) (*Entry, error) {
	keys, isNearby := x.caches.readAhead.recordMiss(key)
	if !isNearby {
		var entries [1]*Entry
		err := x.LookUpAll([]tile.RoutingKey{key}, entries[:])
		return entries[0], err
	}
	version := x.caches.entries.getVersion()
	loaded, err := x.loadEntries(keys)
	if err != nil {
		return nil, err
	}
	x.caches.entries.addEntries(version, loaded)
	if len(loaded) == 0 || loaded[0].Key != key {
		return nil, nil
	}
	return &loaded[0].Entry, nil
}

// LookUpAll sets the element of entries for each of keys that exists.
func (x Index) LookUpAll(keys []tile.RoutingKey, entries []*Entry) error {
	version := x.caches.entries.getVersion()
	var loaded []*cachedEntry
	err := x.Read(AllKeys, func(reader *Reader) {
		for index, key := range keys {
			if entry, isFound := reader.FindEntry(key); isFound {
				added := &cachedEntry{Key: key, Entry: entry}
				entries[index], loaded = &added.Entry, append(loaded, added)
			}
		}
	})
	if err == nil {
		x.caches.entries.addEntries(version, loaded)
	}
	return err
}
