// Package dataset generates slides. A tile's key, size and content are functions of the seed, the
// slide number, the tile's index and its version, so nothing is stored to verify a read.
package dataset

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sync"

	"stripeseal/internal/base/tile"
)

const (
	// MeanTileSize is the mean of the log-normal size distribution.
	MeanTileSize = 6000
	// MinFixedTileSize is the least size at which different tiles have different content.
	MinFixedTileSize = 8

	minLogNormalSize = 200
	maxLogNormalSize = 256 << 10
	logNormalSigma   = 1.1
	quantileCount    = 1 << 16

	poolOffsetCount = 64 << 20
	// versionStride is odd, so the versions of one tile have distinct offsets.
	versionStride = 0x2545f491
)

// getPool returns the random bytes of which every tile's content is a subslice.
var getPool = sync.OnceValue(func() []byte {
	pool := make([]byte, poolOffsetCount+tile.MaxSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pool)
	return pool
})

var getSizeQuantiles = sync.OnceValue(func() *[quantileCount]int32 {
	var sizes [quantileCount]int32
	mu := math.Log(MeanTileSize) - logNormalSigma*logNormalSigma/2
	for index := range sizes {
		deviation := math.Sqrt2 * math.Erfinv(2*(float64(index)+0.5)/quantileCount-1)
		sizes[index] = int32(min(max(math.Exp(mu+logNormalSigma*deviation), minLogNormalSize), maxLogNormalSize))
	}
	return &sizes
})

// Options selects a Dataset.
type Options struct {
	Seed           uint64
	Layout         Layout
	SlideTileCount int
	// TileSize is the size of every tile. Zero selects the log-normal distribution.
	TileSize int
}

// Dataset is an unbounded sequence of slides with the same geometry. It is immutable.
type Dataset struct {
	options Options
	pyramid Pyramid
	pool    []byte
	sizes   *[quantileCount]int32
	keyRoot string
}

// New validates options and returns their Dataset.
func New(options Options) (*Dataset, error) {
	if options.SlideTileCount < minSlideTileCount || options.SlideTileCount > maxSlideTileCount {
		return nil, fmt.Errorf("slide tile count %d is outside %d to %d", options.SlideTileCount, minSlideTileCount, maxSlideTileCount)
	}
	if options.TileSize != 0 && (options.TileSize < MinFixedTileSize || options.TileSize > tile.MaxSize) {
		return nil, fmt.Errorf("tile size %d is outside %d to %d bytes", options.TileSize, MinFixedTileSize, tile.MaxSize)
	}
	keyRoot, err := getKeyRoot(options.Layout, options.Seed)
	if err != nil {
		return nil, err
	}
	return &Dataset{
		options: options, pyramid: newPyramid(options.SlideTileCount),
		pool: getPool(), sizes: getSizeQuantiles(), keyRoot: keyRoot,
	}, nil
}

// GetPyramid returns the geometry of every slide.
func (d *Dataset) GetPyramid() Pyramid { return d.pyramid }

// GetMeanTileSize returns the expected size of a tile.
func (d *Dataset) GetMeanTileSize() int {
	if d.options.TileSize != 0 {
		return d.options.TileSize
	}
	return MeanTileSize
}

// GetContent returns one version of a tile. All versions have the same size. The result is shared
// and must not be modified. Two tiles of equal size are identical with probability 2^-26.
func (d *Dataset) GetContent(slide, index, version int) []byte {
	hash := d.hashTile(slide, index)
	size := d.options.TileSize
	if size == 0 {
		size = int(d.sizes[hash>>48])
	}
	offset := int((hash + uint64(version)*versionStride) % poolOffsetCount)
	return d.pool[offset : offset+size : offset+size]
}

// hashTile is injective in (slide, index) for one seed.
func (d *Dataset) hashTile(slide, index int) uint64 {
	return mixBits(mixBits(d.options.Seed) + uint64(slide)<<32 + uint64(index))
}

// mixBits is the SplitMix64 finalizer, a bijection.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
