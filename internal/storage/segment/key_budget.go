package segment

import "stripeseal/internal/base/tile"

// See journal/measurements/key-layouts.md.
const (
	// maxSealAmplification is the capacity bytes for each byte of tiles, parity included, that the
	// directory may cause. The rest up to 2.0 is for padding and compaction.
	maxSealAmplification = 1.8
	// maxTotalAmplification also counts checkpointedSize, which checkpoints store for a tile with a directory of its own:
	// its entry, and later its tombstone. See journal/bugs/space/directory-per-tile-checkpoints.md.
	maxTotalAmplification, checkpointedSize = 1.95, 80
	// initialKeyCredit pays for a directory's first key, which shares nothing.
	initialKeyCredit = tile.MaxKeyLength + 128
	// partialRestLength is what a partial key has beyond the prefix that it shares with the previous
	// entry. It covers the hash of a routing key.
	partialRestLength = 8
)

// Limits is what a stripe may look like.
type Limits struct {
	Geometry
	MaxChunkSize int
	// AllowsSmallStripe makes PackStripe return a stripe whatever its size and padding.
	AllowsSmallStripe bool
}

// keyBudget chooses the keys of consecutive directory entries. An entry has its tile's whole key if
// the tiles so far pay for that, and otherwise a prefix, by which the index finds the tile.
type keyBudget struct {
	// share is the directory bytes that one byte of tiles pays for, and totalShare those of the directory and checkpoints.
	share, totalShare float64
	credit            float64
	previous          tile.RoutingKey
}

func newKeyBudget(limits Limits) keyBudget {
	computeShare := func(amplification float64) float64 {
		return amplification*float64(limits.DataCount)/float64(limits.GetWidth()) - 1
	}
	return keyBudget{share: computeShare(maxSealAmplification), totalShare: computeShare(maxTotalAmplification), credit: initialKeyCredit}
}

// computeCredit returns the directory bytes that the next entry's tile pays for.
func (b *keyBudget) computeCredit(entry *Tile) float64 {
	credit := b.share * float64(entry.Size)
	if entry.Key.GetHashPrefix() == b.previous.GetHashPrefix() {
		return credit
	}
	return min(credit, max(b.totalShare*float64(entry.Size)-checkpointedSize, 0))
}

// addTile returns entry as the directory holds it, and the size of the tile with its entry.
func (b *keyBudget) addTile(entry *Tile) (stored Tile, storedSize int) {
	stored, storedSize = *entry, getStoredSize(b.previous, entry)
	b.credit += b.computeCredit(entry)
	if float64(storedSize-entry.Size) > b.credit {
		prefixLength, suffixLength := splitKey(b.previous, entry.Key)
		if length := prefixLength + partialRestLength; length < len(entry.Key)-suffixLength {
			stored.Key, stored.IsKeyPartial = entry.Key[:length], true
			storedSize = getStoredSize(b.previous, &stored)
		}
	}
	b.credit -= float64(storedSize - entry.Size)
	b.previous = stored.Key
	return stored, storedSize
}
