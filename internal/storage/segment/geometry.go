package segment

import (
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
)

const (
	minDataCount   = 3
	maxDataCount   = 16
	minParityCount = 2
	maxParityCount = 3
	// spareNodeCount nodes hold no chunk of a stripe, so that a repair has a destination.
	spareNodeCount = 2
	// The smallest chunk is the largest divided by minChunkDivisor, which limits the waste in its
	// slot. It is at least minChunkFloor, which keeps its header and rounding small beside its data,
	// and at most minChunkCeiling, so that small slides get their own segments.
	minChunkDivisor = 8
	minChunkFloor   = 16 << 10
	minChunkCeiling = 64 << 10
	// A narrow geometry raises that ceiling until its code and ChunkSyncCost together take maxSmallChunkAmplification.
	maxSmallChunkAmplification = 1.75
)

// ChunkSyncCost is the journal commit that ext4 writes for each chunk. XFS writes less, and a raw device nothing.
const ChunkSyncCost = 20 << 10

func (g Geometry) isValid() bool {
	return g.DataCount > 0 && g.ParityCount > 0 && g.GetWidth() <= maxWidth
}

// ChooseGeometry returns the geometry for a cluster of nodeCount nodes, of which healthyCount can
// take a chunk. It narrows only once the spare nodes are used up, and returns false below 3+2.
func ChooseGeometry(nodeCount, healthyCount int) (Geometry, bool) {
	parityCount := minParityCount
	// 3+3 would write more than 2.0x.
	if nodeCount >= maxDataCount+maxParityCount+spareNodeCount && healthyCount > 2*maxParityCount {
		parityCount = maxParityCount
	}
	dataCount := min(max(nodeCount-spareNodeCount-parityCount, minDataCount), maxDataCount, healthyCount-parityCount)
	if dataCount < minDataCount {
		return Geometry{}, false
	}
	return Geometry{DataCount: dataCount, ParityCount: parityCount}, true
}

// GetStripeCapacity returns the bytes of tiles and directory that a largest stripe holds.
func GetStripeCapacity(g Geometry, maxChunkSize int) int {
	return g.DataCount * (maxChunkSize - chunkstore.HeaderSize)
}

// GetMinStripeBytes returns the bytes of tiles and directory in the smallest stripe worth sealing.
func GetMinStripeBytes(g Geometry, maxChunkSize int) int {
	ceiling := maxChunkSize
	if syncShare := maxSmallChunkAmplification*float64(g.DataCount)/float64(g.GetWidth()) - 1; syncShare > 0 {
		ceiling = max(device.RoundUp(int(ChunkSyncCost/syncShare)), minChunkCeiling)
	}
	minChunkSize := min(max(device.RoundUp(maxChunkSize/minChunkDivisor), minChunkFloor), ceiling)
	return GetStripeCapacity(g, min(maxChunkSize, minChunkSize))
}

// getChunkDataSize returns the data size of the smallest chunks that hold contentSize bytes.
func (g Geometry) getChunkDataSize(contentSize int) int {
	return device.RoundUp((contentSize+g.DataCount-1)/g.DataCount+chunkstore.HeaderSize) - chunkstore.HeaderSize
}

// getPaddedSize returns the capacity of the smallest stripe that holds contentSize bytes.
func (g Geometry) getPaddedSize(contentSize int) int {
	return g.DataCount * g.getChunkDataSize(contentSize)
}

// getPaddingRatio returns the bytes of padding for each of contentSize bytes.
func (g Geometry) getPaddingRatio(contentSize int) float64 {
	return float64(g.getPaddedSize(contentSize)-contentSize) / float64(contentSize)
}
