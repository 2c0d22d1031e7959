package tileindex

import "stripeseal/internal/base/tile"

// This file has the changes that turn a live block into a retained one, and back.

// findRecords returns the update's records in the range of block, among which are those of its tiles.
func (b *BlockUpdate) findRecords(block *Block) []Record {
	keys, records := block.GetRange(), b.update.records
	if block.IsRetained() {
		keys = tile.Range{Start: tile.GetVersionBound(keys.Start), End: tile.GetVersionBound(keys.End)}
	}
	return records[searchRecords(records, keys.Start):searchRecords(records, keys.End)]
}

// RetainBlock adds a retained copy of the live block with key, which the caller removes next. It returns nil if there is no
// such block. It also returns those of the update's records that the copy has.
func (b *BlockUpdate) RetainBlock(key tile.RoutingKey, versionID string, version Version) (retained *LoadedBlock, named []Record) {
	if b.loaded[key] == nil {
		return nil, nil
	}
	retained = new(*b.loaded[key])
	retained.VersionID, retained.Version = versionID, version
	b.loaded[retained.GetKey()], b.hasNewBody[retained.GetKey()] = new(*retained), true
	// A later operation of the update may name one of these versions.
	records := b.findRecords(&retained.Block)
	for index := range records {
		if _, id := records[index].Key.SplitVersion(); id == versionID {
			record, added := &records[index], retained.getRecord(records[index].Key)
			record.Exists, record.Entry, record.Version = added.Exists, added.Entry, added.Version
			named = append(named, added)
		}
	}
	return retained, named
}

// FindLoadedBlock returns a copy of the requested block with key, or nil.
func (b *BlockUpdate) FindLoadedBlock(key tile.RoutingKey) *Block {
	if block := b.loaded[key]; block != nil {
		return new(block.Block)
	}
	return nil
}

// RestoreBlock makes the retained block with key live, and leaves a block of the version gap in its place. holders is the records
// of all its tiles, and targets has the absent live record of each. The caller calls NoteChange for those.
func (b *BlockUpdate) RestoreBlock(key tile.RoutingKey, gap Version, targets, holders []*Record) (live, remainder *Block) {
	retained := b.loaded[key]
	restored := new(*retained)
	restored.VersionID, restored.Version = "", Version{}
	retained.Version, retained.Page = gap, PageRef{}
	b.loaded[restored.LastKey], b.hasNewBody[restored.LastKey] = restored, true
	b.markChanged(key)
	live, remainder = new(restored.Block), new(retained.Block)
	for index, target := range targets {
		holder := holders[index]
		target.Entry, target.Exists, target.IsChanged = retained.body.getEntry(live, holder.Entry.ordinal), true, true
		holder.Entry, holder.Version = retained.body.getEntry(remainder, holder.Entry.ordinal), gap
	}
	// Only the record of a slide counts indexed tiles, and the slide's tombstone may have been removed.
	b.update.queueAction(func(t *SlideTable) { t.ensureRecord(live.LastKey.GetLocality()) })
	return live, remainder
}
