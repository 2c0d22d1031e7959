package segment

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
)

func newSizeSampler(seed uint64, minSize, maxSize int) func() int {
	random := rand.New(rand.NewPCG(seed, 0))
	return func() int { return minSize + random.IntN(maxSize-minSize+1) }
}

// newSlide returns DeepZoom tiles of one level in row-major order.
func newSlide(name string, tileCount int, getSize func() int) []Tile {
	tiles := make([]Tile, tileCount)
	for index := range tiles {
		key := fmt.Sprintf("%s_files/17/%d_%d.jpeg", name, index%300, index/300)
		tiles[index] = Tile{Key: tile.NewRoutingKey("bucket", key), Size: getSize()}
	}
	return tiles
}

func newSlides(slideCount, tileCount int, getSize func() int) [][]Tile {
	groups := make([][]Tile, slideCount)
	for index := range groups {
		groups[index] = newSlide(fmt.Sprint("slide", index), tileCount+index%7, getSize)
	}
	return groups
}

// packAll packs until PackStripe returns nil, and checks the invariants of each stripe.
func packAll(t *testing.T, groups [][]Tile, g Geometry, maxChunkSize int) (stripes [][]Tile) {
	t.Helper()
	for {
		stripe := (Limits{Geometry: g, MaxChunkSize: maxChunkSize}).PackStripe(groups)
		if stripe == nil {
			if size := GetContentSize(slices.Concat(groups...)); size > GetMinStripeBytes(g, maxChunkSize)*101/100 {
				t.Fatalf("%d bytes were not packed", size)
			}
			return stripes
		}
		isPacked := make(map[tile.RoutingKey]bool, len(stripe))
		for _, entry := range stripe {
			isPacked[entry.Key] = true
		}
		if size := GetContentSize(stripe); size > GetStripeCapacity(g, maxChunkSize) || len(stripe) > maxTileCount ||
			len(isPacked) != len(stripe) || !isPacked[groups[0][0].Key] {
			t.Fatalf("invalid stripe: %d bytes, %d tiles, %d distinct keys", size, len(stripe), len(isPacked))
		}
		for index := range groups {
			groups[index] = slices.DeleteFunc(groups[index], func(entry Tile) bool { return isPacked[entry.Key] })
		}
		groups = slices.DeleteFunc(groups, func(group []Tile) bool { return len(group) == 0 })
		stripes = append(stripes, stripe)
	}
}

func countGroups(tiles []Tile) int {
	return len(slices.CompactFunc(slices.Clone(tiles), func(a, b Tile) bool { return a.Key.GetLocality() == b.Key.GetLocality() }))
}

func TestPaddingIsSmall(t *testing.T) {
	for _, test := range []struct {
		name                                    string
		slideCount, tileCount, minSize, maxSize int
		maxPaddingRatio                         float64
	}{
		{"large slides", 2, 8000, 200, 12000, 0.01},
		{"small slides", 60, 250, 200, 12000, 0.01},
		{"tiny slides", 600, 10, 200, 12000, 0.01},
		{"large tiles", 3, 300, 200_000, 256 << 10, 0.01},
		// With one tile size no selection fills the last blocks: a step is 4 KiB for each data chunk.
		{"equal large tiles", 1, 500, 256_000, 256_000, 0.025},
		{"equal tiles of 256 KiB", 1, 500, 256 << 10, 256 << 10, 0.042},
	} {
		for _, g := range []Geometry{{8, 2}, {16, 3}} {
			for _, chunkSize := range []int{128 << 10, 2 << 20} {
				groups := newSlides(test.slideCount, test.tileCount, newSizeSampler(1, test.minSize, test.maxSize))
				contentSize, paddedSize := 0, 0
				stripes := packAll(t, groups, g, chunkSize)
				for _, stripe := range stripes {
					contentSize += GetContentSize(stripe)
					paddedSize += g.getPaddedSize(GetContentSize(stripe))
				}
				ratio := float64(paddedSize)/float64(contentSize) - 1
				t.Logf("%s, %v, %d KiB chunks: %d stripes, %.2f%% padding", test.name, g, chunkSize>>10, len(stripes), 100*ratio)
				if ratio > test.maxPaddingRatio {
					t.Errorf("padding ratio exceeds %v", test.maxPaddingRatio)
				}
			}
		}
	}
}

func TestPackStripeSeparatesLifetimes(t *testing.T) {
	g, chunkSize, getSize := Geometry{8, 2}, 2<<20, newSizeSampler(1, 6000, 6000)
	large, small := newSlide("large", 1000, getSize), newSlides(2, 48, getSize)
	for _, test := range []struct {
		name                  string
		groups                [][]Tile
		tileCount, groupCount int
	}{
		{"no groups", nil, 0, 0},
		{"below the minimum", small[:1], 0, 0},
		{"oldest is large", [][]Tile{nil, large, small[0], small[1]}, 1000, 1},
		{"small groups reach the minimum", [][]Tile{small[0], large, small[1]}, 97, 2},
		{"small groups are too few", [][]Tile{small[0], large, newSlide("other", 1000, getSize)}, 1048, 2},
	} {
		if stripe := (Limits{Geometry: g, MaxChunkSize: chunkSize}).PackStripe(test.groups); len(stripe) != test.tileCount || countGroups(stripe) != test.groupCount {
			t.Errorf("%s: %d tiles of %d groups", test.name, len(stripe), countGroups(stripe))
		}
	}
}

func TestPackStripeAcceptsAnyTileSize(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		settings := clustermap.Settings{ChunkSize: 4096 << random.IntN(10)}
		getSize := newSizeSampler(seed, 1, max(1, settings.GetMaxTileSize()>>random.IntN(14)))
		groups := newSlides(1+random.IntN(20), 1+random.IntN(20), getSize)
		groups[0][0] = Tile{Key: tile.NewRoutingKey("bucket", strings.Repeat("k", tile.MaxKeyLength)), Size: settings.GetMaxTileSize()}
		packAll(t, groups, Geometry{3 + random.IntN(2)*random.IntN(14), 2}, settings.ChunkSize)
	}
	for _, chunkSize := range []int{128 << 10, 2 << 20} {
		largest := Tile{Key: "key", Size: clustermap.Settings{ChunkSize: chunkSize}.GetMaxTileSize()}
		if len((Limits{Geometry: Geometry{3, 2}, MaxChunkSize: chunkSize}).PackStripe([][]Tile{{largest}})) != 1 {
			t.Fatalf("a tile of %d bytes was not packed", largest.Size)
		}
	}
}

func newFrames(count int) []Tile {
	tiles := make([]Tile, count)
	for index := range tiles {
		key := fmt.Sprintf("studies/%0200d/instances/frames/%d", 1, index+1)
		tiles[index] = Tile{Key: tile.NewRoutingKey("bucket", key), Size: 200}
	}
	return tiles
}

func TestSmallTilesWithLongKeys(t *testing.T) {
	g := Geometry{8, 2}
	stripe := (Limits{Geometry: g, MaxChunkSize: 2 << 20}).PackStripe([][]Tile{newFrames(70_000)})
	layout := Layout{Geometry: g, ChunkDataSize: g.getChunkDataSize(GetContentSize(stripe))}
	amplification := float64(layout.GetStoredBytes()) / float64(200*len(stripe))
	t.Logf("%d tiles, amplification %.3f", len(stripe), amplification)
	if len(stripe) < 60_000 || len(stripe) > maxTileCount || amplification > 1.32 {
		t.Fatal("expected a stripe near the tile count limit, at most 1.32x")
	}
}

func BenchmarkPackSmallTiles(b *testing.B) {
	for name, tiles := range map[string][]Tile{"dicom": newFrames(200_000), "deepzoom": newSlide("slide", 200_000, newSizeSampler(1, 200, 200))} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				(Limits{Geometry: Geometry{16, 3}, MaxChunkSize: 2 << 20}).PackStripe([][]Tile{tiles})
			}
		})
	}
}

func TestLongKeysStayWithinTheAmplificationLimit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	limits := Limits{Geometry: Geometry{3, 2}, MaxChunkSize: 256 << 10}
	for _, test := range []struct {
		format                 string
		randomLength, tileSize int
		isPartial              bool
	}{{"instances/%x/frames/1", 32, 300, true}, {"%x/data", 500, 200, true}, {"tiles/%x", 500, 1000, true}, {"instances/%x/frames/1", 32, 6000, false}} {
		var groups [][]Tile
		for index := range 5000 {
			name := make([]byte, test.randomLength)
			for position := range name {
				name[position] = byte(random.Uint32())
			}
			groups = append(groups, []Tile{{Key: tile.NewRoutingKey("slides", fmt.Sprintf(test.format, name)), Size: test.tileSize, Index: index}})
		}
		stripe := limits.PackStripe(groups)
		layout := Layout{Geometry: limits.Geometry, ChunkDataSize: limits.getChunkDataSize(GetContentSize(stripe)), TileBytes: len(stripe) * test.tileSize}
		if ratio := float64(layout.GetStoredBytes()) / float64(layout.TileBytes); ratio > 1.83 {
			t.Errorf("%+v: the stripe has %.2f bytes for each byte of tiles", test, ratio)
		}
		parsed, err := layout.ParseDirectory(appendDirectory(nil, stripe))
		if err != nil || slices.ContainsFunc(parsed, func(entry Tile) bool { return entry.IsKeyPartial }) != test.isPartial {
			t.Fatalf("%+v: the directory has the wrong kind of keys, or error %v", test, err)
		}
		for index, entry := range parsed {
			if key := groups[stripe[index].Index][0].Key; key[:len(entry.Key)] != entry.Key || entry.IsKeyPartial == (key == entry.Key) {
				t.Fatalf("entry %d is %+v for key %q", index, entry, key)
			}
		}
	}
}
