package s3

import (
	"fmt"
	"slices"
	"testing"

	"stripeseal/client"
)

func TestArchiveBatchesEndBetweenSlides(t *testing.T) {
	const tileSize = readBatchSize/100 - memberOverhead
	for _, test := range []struct{ runLengths, expectedLengths []int }{
		{runLengths: []int{35, 35, 35, 35, 35}, expectedLengths: []int{70, 70, 35}},
		{runLengths: []int{60, 40, 1}, expectedLengths: []int{100, 1}},
		{runLengths: []int{10, 200}, expectedLengths: []int{100, 100, 10}},
		{runLengths: []int{60, 10, 10}, expectedLengths: []int{80}},
	} {
		var tiles []client.TileSize
		var expectedKeys []string
		for slideIndex, runLength := range test.runLengths {
			for column := range runLength {
				key := fmt.Sprintf("slide-%d_files/17/%d_0.jpeg", slideIndex, column)
				tiles = append(tiles, client.TileSize{Key: key, Size: tileSize})
				expectedKeys = append(expectedKeys, key)
			}
		}
		var lengths []int
		var keys []string
		for _, batch := range planArchiveBatches(tiles) {
			lengths = append(lengths, len(batch.keys))
			keys = append(keys, batch.keys...)
		}
		if !slices.Equal(lengths, test.expectedLengths) || !slices.Equal(keys, expectedKeys) {
			t.Errorf("runs of %v tiles gave batches of %v, expected %v with each key in order", test.runLengths, lengths, test.expectedLengths)
		}
	}
}
