package jobs

import (
	"fmt"
	"math/bits"
	"testing"

	"stripeseal/internal/base/tile"
)

func TestIdentifySlides(t *testing.T) {
	for name, test := range map[string]struct {
		getKey        func(index int) string
		expectedCount int
	}{
		"numbered slides": {func(index int) string { return fmt.Sprintf("slides/%04d/12/%d_0.jpeg", index%8, index) }, 8},
		"interleaved levels": {func(index int) string {
			return fmt.Sprintf("a_files/%d/%d_0.jpeg", bits.TrailingZeros(uint(index+1))/2, index)
		}, 1},
		"columns":            {func(index int) string { return fmt.Sprintf("a/%d/%d.png", index%100, index) }, 1},
		"consecutive levels": {func(index int) string { return fmt.Sprintf("a_files/%d/%d_0.jpeg", index/700, index) }, 1},
		"flat":               {func(index int) string { return fmt.Sprint("tiles/", index) }, 1},
	} {
		tiles := make([]*liveTile, 4000)
		for index := range tiles {
			tiles[index] = &liveTile{key: tile.NewRoutingKey("bucket", test.getKey(index))}
		}
		if identifySlides(tiles); len(collectSlides(tiles)) != test.expectedCount {
			t.Errorf("%s: found %d slides, expected %d", name, len(collectSlides(tiles)), test.expectedCount)
		}
	}
}
