// Package densedata names the generated slides that BenchmarkDenseFill writes and BenchmarkDenseNode looks up.
package densedata

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"stripeseal/internal/base/tile"
)

const (
	// Bucket has all tiles.
	Bucket = "tiles"
	// ShardCount is the replicas on each node of a large cluster.
	ShardCount = 40
	// SideLength is that of the square of tiles in the slide index of a slide of 1 GB.
	SideLength = 406
	// SegmentsPerSlide is that of such a slide at 16+3.
	SegmentsPerSlide = 30
	// SegmentTileSize is that of the one ordinary tile which each segment has.
	SegmentTileSize = 4 << 20
)

// GetSlidePrefix returns the locality prefix of a slide. All have the same length.
func GetSlidePrefix(slide int) string { return fmt.Sprintf("slide-%07d_files/", slide) }

// GetIndexedKey returns the key of a tile that is in a slide index if column and row are below SideLength.
func GetIndexedKey(slide, column, row int) string {
	return fmt.Sprintf("%s17/%d_%d.jpeg", GetSlidePrefix(slide), column, row)
}

// GetSegmentKey returns the key of the ordinary tile of a slide's segment.
func GetSegmentKey(slide, number int) string {
	return fmt.Sprintf("%s9/%d_0.jpeg", GetSlidePrefix(slide), number)
}

// ListSlides returns the numbers of slideCount slides for each shard, by shard ID less one.
func ListSlides(slideCount int) (slides [ShardCount][]int) {
	for slide, missingCount := 0, ShardCount*slideCount; missingCount > 0; slide++ {
		hash := binary.BigEndian.Uint64([]byte(tile.NewRoutingKey(Bucket, GetSegmentKey(slide, 0))))
		if index, _ := bits.Mul64(hash, ShardCount); len(slides[index]) < slideCount {
			slides[index] = append(slides[index], slide)
			missingCount--
		}
	}
	return slides
}
