package tileindex

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/tools/bench/dataset"
)

// sealSlide returns the entries of one slide in key order. Its tiles arrive in order, and fill segments of 32 MiB.
func sealSlide(data *dataset.Dataset, order []int) (tiles []Record) {
	limits := segment.Limits{Geometry: segment.Geometry{DataCount: 16, ParityCount: 3}, MaxChunkSize: 2 << 20, AllowsSmallStripe: true}
	var waiting []segment.Tile
	for _, index := range order {
		key := tile.NewRoutingKey("tiles", data.GetKey(0, index))
		waiting = append(waiting, segment.Tile{Key: key, Size: len(data.GetContent(0, index, 0)), Index: index})
	}
	isSealed := make([]bool, len(order))
	for sequence := uint64(1); len(waiting) > 0; sequence++ {
		location := Location{Segment: chunkstore.SegmentID{Shard: 1, WriteID: chunkstore.WriteID{Term: 1, Sequence: sequence}}}
		for _, member := range limits.PackStripe([][]segment.Tile{waiting}) {
			info := tile.Info{Size: member.Size, ModifiedAt: 1<<40 + int64(member.Index)}
			location.Trailer, isSealed[member.Index] = PlanTrailer(member.Key, &info, true), true
			tiles = append(tiles, Record{Key: member.Key, Exists: true, Entry: Entry{Location: location, Info: info}})
			location.Offset += info.Size + int(location.Trailer.Size)
		}
		waiting = slices.DeleteFunc(waiting, func(member segment.Tile) bool { return isSealed[member.Index] })
	}
	slices.SortFunc(tiles, func(a, b Record) int { return cmp.Compare(a.Key, b.Key) })
	return tiles
}

// BenchmarkBlocks reports the bytes of a tile on one replica, and the time of a lookup that decodes its block.
func BenchmarkBlocks(b *testing.B) {
	for _, test := range []struct {
		layout    dataset.Layout
		tileCount int
		isRandom  bool
	}{
		{dataset.LayoutDeepZoom, 165_000, false}, {dataset.LayoutZarr, 165_000, false}, {dataset.LayoutDICOMweb, 165_000, false},
		{dataset.LayoutDeepZoom, 165_000, true}, {dataset.LayoutDeepZoom, 50, false}, {dataset.LayoutFlat, 165_000, false},
	} {
		b.Run(fmt.Sprintf("%s-%d-random-%v", test.layout, test.tileCount, test.isRandom), func(b *testing.B) {
			data, err := dataset.New(dataset.Options{Seed: 1, Layout: test.layout, SlideTileCount: max(test.tileCount, 100)})
			if err != nil {
				b.Fatal(err)
			}
			order := rand.New(rand.NewPCG(1, 0)).Perm(test.tileCount)
			if !test.isRandom {
				slices.Sort(order)
			}
			blocks, err := BuildBlocks(sealSlide(data, order), DefaultBlockTileCount, math.MaxInt)
			if err != nil {
				b.Fatal(err)
			}
			for block := blocks[len(blocks)/2]; b.Loop(); {
				if body, err := decodeBody(&block.Block, block.encodedBody); err != nil || body.findOrdinal(block.LastKey) < 0 {
					b.Fatalf("the block lacks its last key: %v", err)
				}
			}
			size := 0
			for _, block := range blocks {
				size += block.GetStoredSize()
			}
			b.ReportMetric(float64(size)/float64(test.tileCount), "B/tile")
		})
	}
}
