package jobs

import (
	"bytes"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
)

const (
	// A tile's details are written three times: in its trailer, in a checkpoint and in a listing table. Tiles get
	// trailers if all that and their directory stay within maxTrailerAmplification, which leaves a margin for padding.
	detailCopyCount         = 3
	maxTrailerAmplification = 1.75
)

// planTrailers gives tiles trailers, unless they are too small to pay for them.
func planTrailers(tiles []*liveTile, limits stripeLimits) {
	if !limits.allowsTrailers {
		return
	}
	trailerBytes, nameBytes := 0, 0
	for _, planned := range tiles {
		planned.trailer = tileindex.PlanTrailer(planned.key, &planned.info, !planned.isUndated)
		trailerBytes += int(planned.trailer.Size)
		nameBytes += len(planned.key) - len(planned.key.GetLocality())
	}
	tileBytes := sumSizes(tiles)
	storedBytes := (tileBytes + nameBytes + detailCopyCount*trailerBytes) * limits.geometry.GetWidth()
	if float64(storedBytes) > maxTrailerAmplification*float64(tileBytes*limits.geometry.DataCount) {
		for _, planned := range tiles {
			planned.trailer = tileindex.Trailer{}
		}
	}
}

// encodeTrailers sets the Trailer of members, which is the result of listMembers for tiles.
func encodeTrailers(members []segment.Tile, tiles []*liveTile, id chunkstore.SegmentID) {
	var buffer []byte
	for index, member := range tiles {
		if start := len(buffer); member.trailer.IsUsable() {
			buffer = member.trailer.Append(buffer, member.key, id, &member.info)
			members[index].Trailer = buffer[start:]
		}
	}
}

// rebuildSegment is segment.RebuildLayout, but separates the Trailer of each member from its Data.
func rebuildSegment(id chunkstore.SegmentID, chunks [][]byte) (*segment.Layout, []segment.Tile) {
	layout, members := segment.RebuildLayout(id, chunks)
	for index := range members {
		member := &members[index]
		size := len(member.Data) - int(tileindex.FindTrailer(member.Data).Size)
		member.Data, member.Trailer = member.Data[:size], member.Data[size:]
		layout.TileBytes -= len(member.Trailer)
		layout.TrailerBytes += len(member.Trailer)
	}
	return layout, members
}

// adoptTrailer gives a tile the trailer that member of the segment id has.
func adoptTrailer(adopted *liveTile, member *segment.Tile, id chunkstore.SegmentID) {
	adopted.trailer = tileindex.FindTrailer(slices.Concat(member.Data, member.Trailer))
	if !bytes.Equal(adopted.trailer.Append(nil, adopted.key, id, &adopted.info), member.Trailer) {
		adopted.info = tile.Info{} // The relocation then marks the trailer as stale.
	}
}
