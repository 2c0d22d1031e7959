package tileindex

import (
	"cmp"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
)

// A flat directory, like the ungrouped tiles, may fill a shard. Its record is divided into partitions, so that one
// put changes a bounded range. A boundary moves in small steps, each of which counts the tiles that it passes.

// PartitionAction is the kind of a PartitionStep.
type PartitionAction uint8

// The actions on a partition.
const (
	// SplitPartition moves its first tiles to a new partition.
	SplitPartition PartitionAction = iota + 1
	// ShrinkPartition moves its first tiles to the previous partition.
	ShrinkPartition
	// MergePartition moves all its tiles to the previous partition.
	MergePartition
)

// PartitionStep changes the partition of a slide that begins at Start.
type PartitionStep struct {
	Action   PartitionAction `cbor:"1,keyasint,omitempty"`
	Locality tile.RoutingKey `cbor:"2,keyasint,omitempty"`
	Start    tile.RoutingKey `cbor:"3,keyasint,omitempty"`
	// Count limits the tiles that a SplitPartition or a ShrinkPartition moves.
	Count int `cbor:"4,keyasint,omitempty"`
}

// PlanPartitionStep returns the next step towards partitions of at most maxTileCount tiles, which is 8 or more.
func (s *Slide) PlanPartitionStep(maxTileCount int64) (step PartitionStep, isDue bool) {
	step = PartitionStep{Action: SplitPartition, Locality: s.Locality, Count: int(min(maxTileCount/8, MaxSlideStepCount))}
	if len(s.Partitions) == 0 {
		return step, s.TileCount > maxTileCount
	}
	for index := 1; index < len(s.Partitions); index++ {
		previous, current := s.Partitions[index-1].TileCount, s.Partitions[index].TileCount
		switch {
		case previous+current <= maxTileCount/4, min(previous, current) == 0 && previous+current <= maxTileCount:
			step.Action = MergePartition
		case previous < maxTileCount*3/8 && current > maxTileCount/2:
			step.Action = ShrinkPartition
		case current <= maxTileCount:
			continue
		}
		step.Start = s.Partitions[index].Start
		return step, true
	}
	return step, s.Partitions[0].TileCount > maxTileCount
}

func (t *SlideTable) applyPartitionStep(step PartitionStep) {
	slide := t.findSlide(step.Locality)
	if slide == nil || t.header.Phase != SlidesKnown {
		return
	}
	if len(slide.Partitions) == 0 {
		slide.Partitions = []Partition{{TileTotals: slide.TileTotals, History: slide.History}}
	}
	switch index := slide.findPartition(step.Start); {
	case slide.Partitions[index].Start != step.Start:
	case step.Action == SplitPartition:
		t.splitPartition(slide, index, step.Count)
	case index == 0:
	case step.Action == MergePartition, step.Action == ShrinkPartition && t.splitPartition(slide, index, step.Count):
		previous, merged := &slide.Partitions[index-1], &slide.Partitions[index]
		previous.add(merged.TileTotals)
		previous.merge(merged.History)
		previous.isChanged = true
		t.removePartitions(slide, index, index+1)
	}
	if len(slide.Partitions) == 1 {
		t.removePartitions(slide, 0, 1)
	}
}

// splitPartition adds a boundary after at most count tiles of a partition. It reports false if there are no more.
func (t *SlideTable) splitPartition(slide *Slide, index, count int) bool {
	upper := slide.Partitions[index]
	lower := Partition{Start: upper.Start, History: upper.History, isChanged: true}
	var lastKey tile.RoutingKey
	t.scanTiles(slide.GetPartitionRange(index), func(found countedTile) bool {
		if count--; count < 0 && lastKey != "" {
			upper.Start = findSeparator(lastKey, found.key)
			return false
		}
		lastKey = found.key
		if _, owner, isSlideKey := t.locateKey(found.key); isSlideKey && cmp.Or(owner, t.ungrouped) == slide {
			lower.add(found.TileTotals)
		}
		return true
	})
	if upper.Start == lower.Start {
		return false
	}
	upper.subtract(lower.TileTotals)
	upper.isChanged = true
	slide.Partitions = slices.Replace(slide.Partitions, index, index+1, lower, upper)
	t.markChanged(slide)
	return true
}

// findSeparator returns the shortest start of high that is above low, so that it is no dead name while high exists.
func findSeparator(low, high tile.RoutingKey) tile.RoutingKey {
	return high[:wire.GetSharedLength(low, high)+1]
}
