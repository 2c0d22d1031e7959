package jobs

import (
	"cmp"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/tileindex"
)

const (
	// A plan ends at planBlockCount blocks of tiles. From slideEndBlockCount on it ends with a slide, so that most
	// tables die with one slide.
	planBlockCount, slideEndBlockCount = 96, 16
	// maxVisitedCount bounds the slides and entries that one plan examines.
	maxVisitedCount = 1 << 20
	// A block is rebuilt once its range has this share of entries. That of a directory which is never idle is higher,
	// because it is reached again and again.
	idleMergeDivisor, busyMergeDivisor = 128, 8
	// pageRowEstimate is the size of a tile in a page, without its attributes.
	pageRowEstimate = 24
)

// indexSweep is the progress of a pass through a shard's slides.
type indexSweep struct {
	from tile.RoutingKey
	// hasSkipped means that a later sweep may find work without a further change.
	hasSkipped, isFinished bool
}

// indexRun is a key range of one slide whose blocks and entries become new blocks.
type indexRun struct {
	locality tile.RoutingKey
	keys     tile.Range
	// replacedBlocks has their last keys.
	replacedBlocks []tile.RoutingKey
}

// indexPlan selects the runs of one task, and advances its sweep.
type indexPlan struct {
	*indexSweep
	// idleSince is in Unix milliseconds.
	idleSince      int64
	blockTileCount int

	runs []indexRun
	// addedBytes is the size of the tiles that have no block yet, and pageBytes an estimate.
	addedBytes                         int64
	tileCount, pageBytes, visitedCount int
}

// entryCount sums up indexable entries.
type entryCount struct {
	tileCount, attributeBytes int
	bytes                     int64
	// oldCount is the tiles from before indexPlan.idleSince.
	oldCount int
}

func (p *indexPlan) isFull() bool {
	return p.tileCount >= planBlockCount*p.blockTileCount || p.visitedCount >= maxVisitedCount
}

func (p *indexPlan) selectRuns(index tileindex.Index, shardKeys tile.Range) error {
	shardKeys.Start, p.isFinished = max(shardKeys.Start, p.from), true
	if !shardKeys.Contains(shardKeys.Start) {
		return nil
	}
	return index.ReadSlides(shardKeys, func(slides *tileindex.SlideReader) {
		for slide := range slides.VisitSlides {
			keys := tileindex.GetLocalityRange(slide.Locality)
			keys.Start, keys.End = max(keys.Start, shardKeys.Start), min(keys.End, cmp.Or(shardKeys.End, keys.End))
			p.from = keys.End
			p.visitedCount++
			isIdle := slide.ChangedAt < p.idleSince
			p.hasSkipped = p.hasSkipped || !isIdle
			// A flat directory may never be idle.
			if isIdle || len(slide.Partitions) > 0 {
				slides.ReadEntries(keys, func(entries *tileindex.Reader) { p.addSlide(entries, slide.Locality, keys, isIdle) })
			}
			if p.isFull() || p.tileCount >= slideEndBlockCount*p.blockTileCount {
				p.isFinished = false
				return
			}
		}
	})
}

// addSlide examines the range of each block in keys, and each range between two.
func (p *indexPlan) addSlide(entries *tileindex.Reader, locality tile.RoutingKey, keys tile.Range, isIdle bool) {
	entries.IgnoreIndexedTiles()
	for p.from = keys.Start; !p.isFull(); {
		if !entries.Seek(p.from) {
			p.from = keys.End
			return
		}
		run := indexRun{locality: locality, keys: tile.Range{Start: entries.GetKey(), End: keys.End}}
		indexedCount := 0
		if block := entries.FindBlock(run.keys.Start); block != nil && block.FirstKey <= run.keys.Start {
			run.keys, run.replacedBlocks = block.GetRange(), []tile.RoutingKey{block.LastKey}
			indexedCount = block.CountLiveTiles()
		} else if block != nil {
			run.keys.End = block.FirstKey
		}
		counted := p.countEntries(entries, &run)
		if p.from = min(run.keys.End, keys.End); p.isWorthwhile(counted, indexedCount, isIdle) {
			p.runs, p.addedBytes = append(p.runs, run), p.addedBytes+counted.bytes
			p.tileCount += counted.tileCount + indexedCount
			p.pageBytes += (counted.tileCount + indexedCount) * (pageRowEstimate + counted.attributeBytes/counted.tileCount)
		}
		if p.from == keys.End {
			return
		}
	}
}

// countEntries starts at the reader's position. It ends a run between two blocks early if that is large.
func (p *indexPlan) countEntries(entries *tileindex.Reader, run *indexRun) (counted entryCount) {
	maxTileCount := planBlockCount * p.blockTileCount
	for isValid := true; isValid; isValid = entries.Next() {
		record := tileindex.Record{Key: entries.GetKey(), Exists: true, Entry: entries.GetEntry()}
		isLarge := counted.tileCount >= maxTileCount || counted.attributeBytes >= maxTileCount*pageRowEstimate
		if record.Key >= run.keys.End || isLarge && len(run.replacedBlocks) == 0 {
			run.keys.End = min(run.keys.End, record.Key)
			break
		}
		if p.visitedCount++; !record.IsIndexable() {
			continue
		}
		counted.tileCount++
		counted.bytes += int64(record.Entry.Info.Size)
		counted.attributeBytes += len(record.Entry.Info.Attributes)
		if record.Entry.Info.ModifiedAt < p.idleSince {
			counted.oldCount++
		}
	}
	return counted
}

func (p *indexPlan) isWorthwhile(counted entryCount, indexedCount int, isIdle bool) bool {
	if isIdle {
		// A block takes as much of the SSD as a few entries.
		const minTileCount = 4
		return counted.tileCount >= max(minTileCount, indexedCount/idleMergeDivisor)
	}
	return counted.oldCount >= max(p.blockTileCount/busyMergeDivisor, 1)
}
