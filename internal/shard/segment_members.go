package shard

import (
	"slices"
	"strings"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/segment"
	"stripeseal/internal/tile"
)

// findLiveMembers returns those of a directory's members that the index locates in the segment, in
// offset order.
func findLiveMembers(index *indexReader, id chunkstore.SegmentID, members []segment.Tile) []*liveTile {
	var live []*liveTile
	var partialKeys []tile.RoutingKey
	isPartialOffset := map[int]bool{}
	for _, member := range members {
		if member.IsKeyPartial {
			partialKeys = append(partialKeys, member.Key)
			isPartialOffset[member.Offset] = true
		} else if entry, isFound := index.findEntry(member.Key); isFound && entry.location == (location{segment: id, offset: member.Offset}) {
			live = append(live, newLiveTile(member.Key, entry))
		}
	}
	slices.Sort(partialKeys)
	var scanned tile.RoutingKey
	for _, prefix := range partialKeys {
		if scanned != "" && strings.HasPrefix(string(prefix), string(scanned)) {
			continue
		}
		scanned = prefix
		for isValid := index.seek(prefix); isValid; isValid = index.iterator.Next() {
			key := index.getKey()
			if !strings.HasPrefix(string(key), string(prefix)) {
				break
			}
			if key.IsCatalog() {
				continue
			}
			if entry := index.decodeEntry(index.iterator.Value()); entry.location.segment == id && isPartialOffset[entry.location.offset] {
				live = append(live, newLiveTile(key, entry))
			}
		}
	}
	slices.SortFunc(live, func(a, b *liveTile) int { return a.source.offset - b.source.offset })
	return live
}
