package tileindex

import (
	"maps"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/storage/kv"
)

// BlockUpdate is the part of an Update that changes blocks.
type BlockUpdate struct {
	update *Update
	// needsBody has the keys of the requested blocks.
	needsBody map[tile.RoutingKey]bool
	// loaded has those blocks that exist, and those of the update's records. Only the requested ones have bodies.
	loaded map[tile.RoutingKey]*LoadedBlock
	// hasNewBody has the keys of the changed blocks.
	hasNewBody map[tile.RoutingKey]bool
	// mayRemoveBlocks means that needsBody is true for a block.
	mayRemoveBlocks bool
	// changesUnnamedKeys means that entries have changed that are not among the update's records.
	changesUnnamedKeys bool
}

// GetBlocks returns the part of the update that changes blocks.
func (u *Update) GetBlocks() *BlockUpdate {
	if u.blocks == nil {
		u.blocks = &BlockUpdate{
			update: u, needsBody: map[tile.RoutingKey]bool{}, loaded: map[tile.RoutingKey]*LoadedBlock{},
			hasNewBody: map[tile.RoutingKey]bool{},
		}
	}
	return u.blocks
}

// Request has Update.Load read the block with key. RemoveBlock needs its body.
func (b *BlockUpdate) Request(key tile.RoutingKey, needsBody bool) {
	b.needsBody[key], b.mayRemoveBlocks = b.needsBody[key] || needsBody, b.mayRemoveBlocks || needsBody
}

// RequestTiles returns the records that Update.Load sets for the live tiles of block, in key order.
func (b *BlockUpdate) RequestTiles(block *LoadedBlock) []*Record {
	targets := make([]*Record, 0, block.TileCount)
	for key := range block.VisitEntries {
		targets = append(targets, nil)
		b.update.Request(key, &targets[len(targets)-1], false)
	}
	return targets
}

// addRecordBlock takes the block of a loaded record. A prefetched record has an earlier state of it.
func (b *BlockUpdate) addRecordBlock(index *Reader, key tile.RoutingKey) {
	if b.loaded[key] != nil {
		return
	}
	if block := index.GetBlock(key); block != nil {
		b.loaded[key] = &LoadedBlock{Block: *block}
	}
}

func (b *BlockUpdate) loadRequested(index *Reader) {
	for _, key := range slices.Sorted(maps.Keys(b.needsBody)) {
		if !b.needsBody[key] {
			b.addRecordBlock(index, key)
		} else if block := index.LoadBlock(key); block != nil {
			b.loaded[key] = block
		}
	}
}

func (b *BlockUpdate) markChanged(key tile.RoutingKey) {
	if !b.hasNewBody[key] {
		b.hasNewBody[key] = false
	}
}

// AddBlock makes targets, which are from RequestTiles, the tiles of block. Each has the same tile already, or none
// in the import of a split.
func (b *BlockUpdate) AddBlock(block *LoadedBlock, targets []*Record) {
	b.loaded[block.GetKey()], b.hasNewBody[block.GetKey()] = new(*block), true
	for _, entry := range block.VisitEntries {
		if target := targets[0]; target.Exists {
			b.ConvertEntry(target, entry)
		} else {
			target.Entry, target.Version, target.Exists = entry, block.Version, true
			b.update.NoteChange(target, Stamp{}, false)
		}
		targets = targets[1:]
	}
}

// ConvertEntry gives target another form of its entry. That is not a change of its slide.
func (b *BlockUpdate) ConvertEntry(target *Record, entry Entry) {
	target.Entry, target.IsRelocated = entry, true
	// The two forms have different bounds of the tile's time.
	totals := target.getTotals()
	b.update.queueAction(func(*SlideTable) { target.counted = totals })
}

// RemoveTile removes the indexed tile of entry from its block. If that was the last, it removes and returns the block.
// Afterwards entry has the current page, which may have moved since it was read.
func (b *BlockUpdate) RemoveTile(entry *Entry) (emptied *Block) {
	key := entry.block.GetKey()
	block := b.loaded[key]
	if entry.block.Page != block.Page {
		entry.block = new(block.Block)
	}
	block.removeTile(entry.ordinal)
	b.markChanged(key)
	if block.CountLiveTiles() > 0 {
		return nil
	}
	delete(b.loaded, key)
	return &block.Block
}

// MovePage reports whether the block with key had the page source, which it replaces by target.
func (b *BlockUpdate) MovePage(key tile.RoutingKey, source, target PageRef) bool {
	block := b.loaded[key]
	if block == nil || block.Page != source {
		return false
	}
	block.Page, b.changesUnnamedKeys = target, true
	b.markChanged(key)
	return true
}

// RemoveBlock deletes all tiles of the block with key, and returns it, or nil if there is none. It also
// returns those of the update's records that it had, as they were. stamp is zero if a split drops the block.
func (b *BlockUpdate) RemoveBlock(key tile.RoutingKey, stamp Stamp) (block *LoadedBlock, named []Record) {
	if block = b.loaded[key]; block == nil {
		return nil, nil
	}
	delete(b.loaded, key)
	b.markChanged(key)
	records := b.findRecords(&block.Block)
	for index := range records {
		if record := &records[index]; record.Exists && record.Entry.IsIndexed() && record.Entry.block.VersionID == block.VersionID {
			named = append(named, *record)
			record.Exists = false
			b.update.queueAction(func(*SlideTable) { record.counted = TileTotals{} })
		}
	}
	if !block.IsRetained() {
		b.changesUnnamedKeys = true
		hasLevel4 := b.update.HasLevel4
		b.update.queueAction(func(t *SlideTable) { t.removeBlock(block, stamp, hasLevel4) })
	}
	return block, named
}

// removeBlock subtracts the tiles of block from the record of its slide, which has one if any slide does.
func (t *SlideTable) removeBlock(block *LoadedBlock, stamp Stamp, hasLevel4 bool) {
	t.removedBlocks = append(t.removedBlocks, block.LastKey)
	slide := t.findSlide(block.LastKey.GetLocality())
	if slide == nil {
		return
	}
	for start := block.FirstKey; start <= block.LastKey; {
		keys, _ := slide.FindTotals(start)
		if totals := block.SumTiles(keys); totals.TileCount > 0 {
			t.replaceTile(slide, start, totals, TileTotals{}, stamp.getHistory(true))
		}
		start = keys.End
	}
	if stamp != (Stamp{}) {
		t.finishBlockDelete(slide, block, stamp, hasLevel4)
	}
}

// isRemoved reports whether the running update has removed the block of a stored entry by now.
func (t *SlideTable) isRemoved(entry *Entry) bool {
	return entry.IsIndexed() && slices.Contains(t.removedBlocks, entry.block.LastKey)
}

func (b *BlockUpdate) write(batch kv.Batch) {
	id := b.update.index.id
	for _, key := range slices.Sorted(maps.Keys(b.hasNewBody)) {
		recordKind, bodyKind := getBlockKinds(key)
		recordKey, bodyKey := getBlockKey(id, recordKind, key), getBlockKey(id, bodyKind, key)
		block := b.loaded[key]
		if block == nil {
			batch.Delete(recordKey)
			batch.Delete(bodyKey)
			continue
		}
		record, body := block.EncodeRecords()
		batch.Set(recordKey, record)
		if b.hasNewBody[key] {
			batch.Set(bodyKey, body)
		}
	}
}
