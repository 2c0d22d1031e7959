package dataset

import (
	"bytes"
	"compress/flate"
	"math"
	"strings"
	"testing"

	"stripeseal/internal/base/tile"
)

func newTestDataset(t testing.TB, options Options) *Dataset {
	t.Helper()
	generator, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	return generator
}

func TestSizesAreLogNormal(t *testing.T) {
	const tileCount = 1_000_000
	generator := newTestDataset(t, Options{Seed: 1, Layout: LayoutFlat, SlideTileCount: tileCount})
	total, smallest, largest := 0, math.MaxInt, 0
	for index := range tileCount {
		size := len(generator.GetContent(0, index, 1))
		total, smallest, largest = total+size, min(smallest, size), max(largest, size)
	}
	if mean := total / tileCount; mean < 5940 || mean > 6060 || smallest != 200 || largest != 256<<10 {
		t.Errorf("mean %d, range %d to %d; expected 6000, 200 to 262144", mean, smallest, largest)
	}
}

func TestContentIsDistinctAndIncompressible(t *testing.T) {
	options := Options{Seed: 1, Layout: LayoutFlat, SlideTileCount: 100, TileSize: 6000}
	generator := newTestDataset(t, options)
	options.Seed++
	content := generator.GetContent(1, 2, 3)
	for index, other := range [][]byte{
		generator.GetContent(2, 2, 3), generator.GetContent(1, 3, 3), generator.GetContent(1, 2, 4), newTestDataset(t, options).GetContent(1, 2, 3),
	} {
		if bytes.Equal(content, other) {
			t.Errorf("variant %d has the same content", index)
		}
	}
	var compressed bytes.Buffer
	writer, _ := flate.NewWriter(&compressed, flate.BestCompression)
	for index := range 100 {
		_, _ = writer.Write(generator.GetContent(0, index, 1))
	}
	if _ = writer.Close(); compressed.Len() < 599_000 {
		t.Errorf("600000 bytes compress to %d", compressed.Len())
	}
}

func TestKeysAreDistinctAndShareTheSlidePrefix(t *testing.T) {
	for layout, expected := range map[Layout]struct{ keyLength, localityCount int }{
		LayoutDeepZoom:    {len("seed-7/A100000001_files/17/0_0.jpeg"), 2},
		LayoutZarr:        {len("seed-7/A100000001.zarr/0/c/0/0/0"), 2},
		LayoutDICOMweb:    {228, 16},
		LayoutFlat:        {38, 1},
		LayoutUUID:        {55, 10000},
		LayoutSingleFrame: {208, 10000},
		LayoutIIIF:        {48, 10000},
	} {
		generator := newTestDataset(t, Options{Seed: 7, Layout: layout, SlideTileCount: 5000})
		keys, localities := map[string]bool{}, map[string]bool{}
		for slide := range 2 {
			for index := range 5000 {
				key := generator.GetKey(slide, index)
				if keys[key] || !strings.HasPrefix(key, generator.GetPrefix(slide)) {
					t.Fatalf("%s: key %q is a duplicate or lacks the prefix %q", layout, key, generator.GetPrefix(slide))
				}
				keys[key], localities[tile.GetLocalityPrefix(key)] = true, true
			}
		}
		if key := generator.GetKey(1, generator.GetPyramid()[0].FirstIndex); len(key) != expected.keyLength || len(localities) != expected.localityCount {
			t.Errorf("%s: key %q has %d bytes, with %d locality prefixes; expected %+v", layout, key, len(key), len(localities), expected)
		}
	}
}

func TestEverySlideSizeHoldsAViewport(t *testing.T) {
	for tileCount := minSlideTileCount; tileCount < 3000; tileCount++ {
		pyramid := newPyramid(tileCount)
		if finest := pyramid[0]; pyramid.CountViewableLevels() == 0 || finest.FirstIndex+finest.ColumnCount*finest.RowCount > tileCount {
			t.Fatalf("%d tiles: pyramid %v", tileCount, pyramid)
		}
	}
}
