package segment

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/storage/chunkstore"
)

func TestRebuildLayoutFromChunks(t *testing.T) {
	for _, geometry := range []Geometry{{3, 2}, {4, 2}, {8, 2}, {4, 3}, {16, 3}} {
		// One tile leaves data chunks with only padding.
		for _, tileCount := range []int{1, 200} {
			tiles := make([]Tile, tileCount)
			for index := range tiles {
				data := bytes.Repeat([]byte{byte((index + 1) % 3), byte(index)}, 200+index)
				tiles[index] = Tile{Key: tile.RoutingKey(fmt.Sprint("slide/", index, ".jpeg")), IsKeyPartial: index%7 == 1, Size: len(data), Data: data}
			}
			layout, err := NewLayout(chunkstore.SegmentID{Shard: 1}, geometry, tiles)
			if err != nil {
				t.Fatal(err)
			}
			parts, err := layout.Encode(tiles, make([]byte, geometry.ParityCount*layout.ChunkDataSize))
			if err != nil {
				t.Fatal(err)
			}
			chunks := make([][]byte, len(parts))
			for position := range parts {
				chunks[position] = slices.Concat(parts[position]...)
			}
			for missingCount := 0; missingCount <= geometry.ParityCount; missingCount++ {
				if rebuilt, members := RebuildLayout(layout.ID, chunks); !reflect.DeepEqual(rebuilt, layout) || !reflect.DeepEqual(members, tiles) {
					t.Errorf("%+v with %d tiles and %d missing chunks gives %+v, expected %+v", geometry, tileCount, missingCount, rebuilt, layout)
				}
				chunks[missingCount] = nil
			}
			if rebuilt, _ := RebuildLayout(layout.ID, chunks); rebuilt != nil {
				t.Errorf("%+v with %d tiles and too few chunks gives %+v, expected nil", geometry, tileCount, rebuilt)
			}
		}
	}
}
