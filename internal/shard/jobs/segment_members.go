package jobs

import (
	"cmp"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
)

// findLiveMembers returns those of a directory's members that the index locates in the segment, in
// offset order.
func findLiveMembers(index *tileindex.Reader, id chunkstore.SegmentID, members []segment.Tile) []*liveTile {
	var live []*liveTile
	var partialKeys []tile.RoutingKey
	isPartialOffset := map[int]bool{}
	// In key order, each block of a slide index is decoded once.
	members = slices.SortedFunc(slices.Values(members), func(a, b segment.Tile) int { return cmp.Compare(a.Key, b.Key) })
	for _, member := range members {
		if member.IsKeyPartial {
			partialKeys = append(partialKeys, member.Key)
			isPartialOffset[member.Offset] = true
		} else if entry, isFound := index.FindEntry(member.Key); isFound && entry.Location.IsSameAs(tileindex.Location{Segment: id, Offset: member.Offset}) {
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
		for isValid := index.Seek(prefix); isValid; isValid = index.Next() {
			key := index.GetKey()
			if !strings.HasPrefix(string(key), string(prefix)) {
				break
			}
			if key.IsCatalog() {
				continue
			}
			if entry := index.GetEntry(); entry.Location.Segment == id && isPartialOffset[entry.Location.Offset] {
				live = append(live, newLiveTile(key, entry))
			}
		}
	}
	live = append(live, findRetainedMembers(index, id, members)...)
	slices.SortFunc(live, func(a, b *liveTile) int { return a.source.Offset - b.source.Offset })
	return live
}

// findRetainedMembers is the part of findLiveMembers that versions locate.
func findRetainedMembers(index *tileindex.Reader, id chunkstore.SegmentID, members []segment.Tile) []*liveTile {
	if _, hasVersions := index.FindVersionedKey(tileindex.AllKeys); !hasVersions {
		return nil
	}
	ranges, isMemberOffset := make([]tile.Range, len(members)), map[int]bool{}
	for position, member := range members {
		ranges[position], isMemberOffset[member.Offset] = tile.GetKeyRange(member.Key), true
		if member.IsKeyPartial {
			ranges[position].End = tile.GetPrefixEnd(member.Key)
		}
	}
	return findRetainedTiles(index, ranges, func(location tileindex.Location) bool {
		return location.Segment == id && isMemberOffset[location.Offset]
	})
}
