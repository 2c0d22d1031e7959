package segment

import (
	"fmt"
	"slices"
	"testing"

	"stripeseal/internal/base/tile"
)

func TestParseGridKey(t *testing.T) {
	for key, expected := range map[tile.RoutingKey]GridKey{
		"S_files/17/12_345.jpeg": {"S_files/17/", 12, 345},
		"S_files/17/12_345.jp2":  {"S_files/17/", 12, 345},
		"S.zarr/0/c/2/345/12":    {"S.zarr/0/c/2/", 12, 345},
		"S.zarr/0/2.345.12":      {"S.zarr/0/2.", 12, 345},
		"1.2.840/frames/77":      {"1.2.840/frames/", 77, 0},
		"S.zarr/0/.zarray":       {"S.zarr/0/.zarray", 0, 0},
		"7":                      {"7", 0, 0},
		"":                       {},
	} {
		if actual := ParseGridKey(key); actual != expected {
			t.Errorf("%q gave %+v, expected %+v", key, actual, expected)
		}
	}
}

func TestViewportIsOneRangeInEachBand(t *testing.T) {
	tiles := newSlide("slide", 300*16, newSizeSampler(1, 1, 1))
	order := getStorageOrder(tiles)
	var ranks []int
	for row := 4; row < 12; row++ {
		for column := 97; column < 104; column++ {
			key := tile.NewRoutingKey("bucket", fmt.Sprintf("slide_files/17/%d_%d.jpeg", column, row))
			ranks = append(ranks, slices.IndexFunc(order, func(index int) bool { return tiles[index].Key == key }))
		}
	}
	slices.Sort(ranks)
	if ranks[27]-ranks[0] != 27 || ranks[55]-ranks[28] != 27 {
		t.Fatalf("ranks %v are not two ranges", ranks)
	}
}
