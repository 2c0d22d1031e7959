package segment

import (
	"math/bits"

	"stripeseal/internal/storage/device"
)

// See journal/decisions/packing.md for the measurements behind these values.
const (
	maxTileCount = 1<<16 - 1
	// wholeGroupPaddingRatio is the padding that is accepted in order not to split a group.
	wholeGroupPaddingRatio = 0.015
	// goodPaddingRatio is the padding at which the search for a better fit ends.
	goodPaddingRatio = 0.004
	// maxPaddedAmplification bounds the code and the padding of a stripe that more tiles could fill.
	maxPaddedAmplification = 1.9
	// subsetSize is the number of tiles around the end of a stripe whose subsets are all tried.
	subsetSize = 14
	// maxTargetCount is the number of chunk sizes that are tried.
	maxTargetCount = 16
)

// PackStripe returns the tiles of the next stripe in storage order, or nil if all groups together
// are smaller than GetMinStripeBytes. Each group holds the waiting tiles of one locality prefix in
// arrival order, and the oldest group is first. It does not modify groups.
//
// The stripe always holds the oldest tile. If the oldest group reaches the minimum size, it holds
// no other group. Otherwise it combines the groups below the minimum, whole where the padding
// allows, and adds tiles of a larger group only if those are too few.
// If the padding of a few large tiles would exceed maxPaddedAmplification, it combines all groups, or returns nil.
// The returned keys are those of the directory, so they may be partial.
func (l Limits) PackStripe(groups [][]Tile) []Tile {
	packer := newPacker(l)
	var largeGroup []Tile
	for _, group := range groups {
		if !packer.isLarge(group) {
			packer.addGroup(group)
		} else if largeGroup == nil {
			largeGroup = group
		}
		if packer.isFull() || largeGroup != nil && len(packer.candidates) == 0 {
			break
		}
	}
	if !packer.hasMinSize() {
		packer.addGroup(largeGroup)
		if !packer.hasMinSize() && (!l.AllowsSmallStripe || len(packer.candidates) == 0) {
			return nil
		}
	}
	if tiles := packer.packCandidates(); tiles != nil {
		return tiles
	}
	packer = newPacker(l)
	for index := 0; index < len(groups) && !packer.isFull(); index++ {
		packer.addGroup(groups[index])
	}
	return packer.packCandidates()
}

// PackAll returns all tiles of groups as one stripe, like PackStripe, or nil if they do not fit in one.
func (l Limits) PackAll(groups [][]Tile) []Tile {
	packer := newPacker(l)
	for _, group := range groups {
		packer.addGroup(group)
	}
	if len(packer.wholeGroups) < len(groups) || packer.getContentSize() > packer.capacity {
		return nil
	}
	return packer.collectTiles(selection{prefixLength: len(packer.candidates)})
}

// packCandidates returns nil if the stripe exceeds maxPaddedAmplification, and has space for more candidates.
func (p *packer) packCandidates() []Tile {
	selected := p.chooseSelection()
	amplification := (1 + p.limits.getPaddingRatio(selected.contentSize)) * float64(p.limits.GetWidth()) / float64(p.limits.DataCount)
	if amplification > maxPaddedAmplification && !p.isFull() && !p.limits.AllowsSmallStripe {
		return nil
	}
	return p.collectTiles(selected)
}

type candidate struct {
	tile *Tile
	// storedSize includes the directory entry, given that all candidates are selected.
	storedSize int
}

// selection is a subset of the candidates.
type selection struct {
	// prefixLength candidates are selected, and those after them whose bit is set in mask.
	prefixLength int
	mask         uint
	contentSize  int
}

func (s selection) contains(index int) bool {
	return index < s.prefixLength || s.mask>>(index-s.prefixLength)&1 != 0
}

type packer struct {
	limits            Limits
	capacity, minSize int
	// keys is the budget after all candidates.
	keys keyBudget

	// candidates is in arrival order, group after group.
	candidates []candidate
	// storageOrder has the indexes of candidates.
	storageOrder []int
	storedSize   int
	// wholeGroups has, for each complete group, the selection that ends with it.
	wholeGroups []selection
}

func newPacker(limits Limits) packer {
	return packer{
		limits: limits, keys: newKeyBudget(limits),
		capacity: GetStripeCapacity(limits.Geometry, limits.MaxChunkSize), minSize: GetMinStripeBytes(limits.Geometry, limits.MaxChunkSize),
	}
}

func (p *packer) getContentSize() int { return p.storedSize + getFramingSize(len(p.candidates)) }

func (p *packer) isFull() bool {
	return p.getContentSize() >= p.capacity || len(p.candidates) == maxTileCount
}

func (p *packer) hasMinSize() bool { return p.getContentSize() >= p.minSize || p.isFull() }

// isLarge reports whether group can fill a stripe alone.
func (p *packer) isLarge(group []Tile) bool {
	lowerBound, upperBound := 0, getFramingSize(len(group))
	for index := range group {
		lowerBound += group[index].Size + minEntrySize
		upperBound += group[index].Size + maxEntryOverhead + len(group[index].Key)
		if lowerBound >= p.minSize || index+1 == maxTileCount {
			return true
		}
	}
	if upperBound < p.minSize {
		return false
	}
	alone := newPacker(p.limits)
	alone.addGroup(group)
	return alone.hasMinSize()
}

// addGroup adds the tiles of group that can fit, and a few more for the best fit, as candidates.
func (p *packer) addGroup(group []Tile) {
	count := 0
	for size := p.storedSize; count < len(group) && size <= p.capacity; count++ {
		size += group[count].Size + minEntrySize
	}
	start := len(p.candidates)
	count = min(count+subsetSize, len(group), maxTileCount-start)
	if count == 0 {
		return
	}
	p.candidates = append(p.candidates, make([]candidate, count)...)
	for _, index := range getStorageOrder(group[:count]) {
		_, storedSize := p.keys.addTile(&group[index])
		p.candidates[start+index] = candidate{tile: &group[index], storedSize: storedSize}
		p.storageOrder = append(p.storageOrder, start+index)
		p.storedSize += storedSize
	}
	if count == len(group) {
		p.wholeGroups = append(p.wholeGroups, selection{prefixLength: len(p.candidates), contentSize: p.getContentSize()})
	}
}

func (p *packer) chooseSelection() selection {
	getPadding := func(s selection) float64 { return p.limits.getPaddingRatio(s.contentSize) }
	limit := min(p.getContentSize(), p.capacity)
	for index := len(p.wholeGroups) - 1; index >= 0; index-- {
		whole := p.wholeGroups[index]
		if whole.contentSize < max(p.minSize, limit/2) {
			break
		}
		if whole.contentSize <= p.capacity && getPadding(whole) <= wholeGroupPaddingRatio {
			return whole
		}
	}

	target := p.limits.getPaddedSize(limit)
	best := p.fitTarget(target)
	for range maxTargetCount {
		target -= p.limits.DataCount * device.BlockSize
		if getPadding(best) <= goodPaddingRatio || target < p.minSize {
			break
		}
		// The margin keeps a negligible gain from shrinking the stripe.
		if next := p.fitTarget(target); getPadding(next) < getPadding(best)-goodPaddingRatio/2 {
			best = next
		}
	}
	return best
}

// fitTarget returns the largest selection that it finds within target bytes, or the oldest tile
// alone if that is larger.
func (p *packer) fitTarget(target int) selection {
	// Omitting a tile changes the next directory entry, so the estimate is checked and corrected.
	for budget := target - getFramingSize(len(p.candidates)); ; {
		result, estimatedSize := p.fitBudget(budget)
		result.contentSize = p.measureSelection(result)
		if result.contentSize <= target || result.prefixLength == 1 && result.mask == 0 {
			return result
		}
		budget = estimatedSize - (result.contentSize - target)
	}
}

// fitBudget selects the oldest candidates, and the best subset of those around the budget's end.
func (p *packer) fitBudget(budget int) (result selection, estimatedSize int) {
	count, size := 1, p.candidates[0].storedSize
	for ; count < len(p.candidates) && size+p.candidates[count].storedSize <= budget; count++ {
		size += p.candidates[count].storedSize
	}
	if count == len(p.candidates) || budget-size <= budget>>10 {
		return selection{prefixLength: count}, size
	}
	result.prefixLength = max(1, min(count-subsetSize/2, len(p.candidates)-subsetSize))
	for _, entry := range p.candidates[result.prefixLength:count] {
		size -= entry.storedSize
	}
	optional := p.candidates[result.prefixLength:min(result.prefixLength+subsetSize, len(p.candidates))]
	estimatedSize = size
	// Each step of the Gray code adds or removes one candidate.
	for step, mask := uint(1), uint(0); step < 1<<len(optional); step++ {
		bit := bits.TrailingZeros(step)
		if mask ^= 1 << bit; mask>>bit&1 != 0 {
			size += optional[bit].storedSize
		} else {
			size -= optional[bit].storedSize
		}
		if size <= budget && size > estimatedSize {
			result.mask, estimatedSize = mask, size
		}
	}
	return result, estimatedSize
}

// measureSelection returns the exact size of the selected tiles and their directory.
func (p *packer) measureSelection(selected selection) int {
	keys := newKeyBudget(p.limits)
	size := getFramingSize(selected.prefixLength + bits.OnesCount(selected.mask))
	for _, index := range p.storageOrder {
		if selected.contains(index) {
			_, storedSize := keys.addTile(p.candidates[index].tile)
			size += storedSize
		}
	}
	return size
}

func (p *packer) collectTiles(selected selection) []Tile {
	keys := newKeyBudget(p.limits)
	tiles := make([]Tile, 0, selected.prefixLength+bits.OnesCount(selected.mask))
	for _, index := range p.storageOrder {
		if selected.contains(index) {
			stored, _ := keys.addTile(p.candidates[index].tile)
			tiles = append(tiles, stored)
		}
	}
	return tiles
}
