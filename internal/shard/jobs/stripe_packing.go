package jobs

import (
	"cmp"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
)

// This file divides tiles into stripes, without I/O.

// stripeLimits is what the next stripe may look like.
type stripeLimits struct {
	geometry          segment.Geometry
	maxChunkSize      int
	allowsSmallStripe bool
	allowsTrailers    bool
	// avoidsRest puts all remaining tiles in one stripe if they fit, whatever its padding.
	avoidsRest bool
}

func newStripeLimits(geometry segment.Geometry, clusterMap *clustermap.Map) stripeLimits {
	return stripeLimits{
		geometry: geometry, maxChunkSize: clusterMap.Settings.ChunkSize, allowsTrailers: clusterMap.HasLevel(clustermap.Level3),
	}
}

func (s stripeLimits) getCapacity() int { return segment.GetStripeCapacity(s.geometry, s.maxChunkSize) }

func (s stripeLimits) getMinBytes() int { return segment.GetMinStripeBytes(s.geometry, s.maxChunkSize) }

// packStripes divides tiles, which are oldest first, into full stripes. It
// stops when no stripe can be filled, or when isEnough accepts the size and count of the rest.
func packStripes(tiles []*liveTile, limits stripeLimits, isEnough func(restBytes, restCount int) bool) (stripes [][]*liveTile, rest []*liveTile) {
	planTrailers(tiles, limits)
	isPacked := make([]bool, len(tiles))
	var groups [][]segment.Tile
	groupIndexes := map[tile.RoutingKey]int{}
	var slide tile.RoutingKey
	groupIndex := 0
	for index, added := range tiles {
		if slide == "" || !strings.HasPrefix(string(added.key), string(slide)) || len(added.slide) > len(slide) {
			slide = added.getSlide()
			var isKnown bool
			groupIndex, isKnown = groupIndexes[slide]
			if !isKnown {
				groupIndex = len(groups)
				groupIndexes[slide] = len(groups)
				groups = append(groups, nil)
			}
		}
		groups[groupIndex] = append(groups[groupIndex], segment.Tile{Key: added.key, Size: added.size + int(added.trailer.Size), Index: index})
	}
	for restBytes, restCount := sumSizes(tiles), len(tiles); restCount > 0 && !isEnough(restBytes, restCount); {
		packing := segment.Limits{Geometry: limits.geometry, MaxChunkSize: limits.maxChunkSize, AllowsSmallStripe: limits.allowsSmallStripe}
		var chosen []segment.Tile
		if limits.avoidsRest {
			chosen = packing.PackAll(groups)
		}
		if len(chosen) == 0 {
			chosen = packing.PackStripe(groups)
		}
		if len(chosen) == 0 {
			break
		}
		packed := make([]*liveTile, len(chosen))
		for index, member := range chosen {
			packed[index], isPacked[member.Index], restBytes = tiles[member.Index], true, restBytes-tiles[member.Index].size
			packed[index].partialKey = ""
			if member.IsKeyPartial {
				packed[index].partialKey = member.Key
			}
		}
		stripes = append(stripes, packed)
		restCount -= len(packed)
		for index, group := range groups {
			groups[index] = slices.DeleteFunc(group, func(member segment.Tile) bool { return isPacked[member.Index] })
		}
		groups = slices.DeleteFunc(groups, func(group []segment.Tile) bool { return len(group) == 0 })
		slices.SortFunc(groups, func(a, b []segment.Tile) int { return a[0].Index - b[0].Index })
	}
	for index, candidate := range tiles {
		if !isPacked[index] {
			rest = append(rest, candidate)
		}
	}
	return stripes, rest
}

// listMembers returns tiles as the members of a segment.
func listMembers(tiles []*liveTile) []segment.Tile {
	members := make([]segment.Tile, len(tiles))
	for index, member := range tiles {
		members[index] = segment.Tile{Key: cmp.Or(member.partialKey, member.key), IsKeyPartial: member.partialKey != "", Size: member.size, Data: member.data}
		members[index].Size += int(member.trailer.Size)
	}
	return members
}

// hasLargeDirectory reports whether the whole keys of tiles take over a block and a quarter of their size. A rewrite
// with those could take as much space as it frees.
func hasLargeDirectory(tiles []*liveTile) bool {
	tileBytes := sumSizes(tiles)
	directorySize := segment.GetContentSize(listMembers(tiles)) - tileBytes
	for _, member := range tiles {
		directorySize -= int(member.trailer.Size)
	}
	return directorySize > max(tileBytes/4, device.BlockSize)
}

// packRest adds the rest of packStripes to its last stripe, or else gives it one with smaller chunks than
// usual. That pads each chunk by less than a block.
func packRest(stripes [][]*liveTile, rest []*liveTile, limits stripeLimits) ([][]*liveTile, []*liveTile) {
	fits := func(tiles []*liveTile) bool {
		return segment.GetContentSize(listMembers(tiles)) <= limits.getCapacity()
	}
	if last := len(stripes) - 1; last >= 0 && fits(slices.Concat(stripes[last], rest)) {
		stripes[last] = append(stripes[last], rest...)
		return stripes, nil
	}
	if len(rest) > 0 && fits(rest) {
		return append(stripes, rest), nil
	}
	return stripes, rest
}
