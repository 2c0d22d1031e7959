package jobs

import "slices"

// sealSelection is the staged tiles that one running seal has chosen. It is immutable, so that it is
// built and searched without the runner's lock.
type sealSelection struct {
	// payloads is keyed by payload index.
	payloads    map[uint64]*selectedPayload
	size, count int
}

type selectedPayload struct {
	size int
	// offsets is sorted.
	offsets []int
}

func newSealSelection(tiles []*liveTile) *sealSelection {
	selection := &sealSelection{payloads: map[uint64]*selectedPayload{}, size: sumSizes(tiles), count: len(tiles)}
	for _, member := range tiles {
		selected := selection.payloads[member.source.PayloadIndex]
		if selected == nil {
			selected = &selectedPayload{}
			selection.payloads[member.source.PayloadIndex] = selected
		}
		selected.size += member.size
		selected.offsets = append(selected.offsets, member.source.Offset)
	}
	for _, selected := range selection.payloads {
		slices.Sort(selected.offsets)
	}
	return selection
}

// sealSelections has the selection of each running seal.
type sealSelections []*sealSelection

func newSealSelections(stripes [][]*liveTile) (selections sealSelections) {
	for _, tiles := range stripes {
		selections = append(selections, newSealSelection(tiles))
	}
	return selections
}

func (c sealSelections) sumBytes() (total int) {
	for _, selection := range c {
		total += selection.size
	}
	return total
}

func (c sealSelections) sumCounts() (total int) {
	for _, selection := range c {
		total += selection.count
	}
	return total
}

func (c sealSelections) sumPayloadBytes(payloadIndex uint64) (total int) {
	for _, selection := range c {
		if selected := selection.payloads[payloadIndex]; selected != nil {
			total += selected.size
		}
	}
	return total
}

// removeSelected returns the tiles that no selection has. It reuses tiles.
func (c sealSelections) removeSelected(tiles []*liveTile) []*liveTile {
	for _, selection := range c {
		tiles = slices.DeleteFunc(tiles, func(candidate *liveTile) (isSelected bool) {
			if selected := selection.payloads[candidate.source.PayloadIndex]; selected != nil {
				_, isSelected = slices.BinarySearch(selected.offsets, candidate.source.Offset)
			}
			return isSelected
		})
	}
	return tiles
}
