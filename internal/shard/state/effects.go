package state

import (
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/protocol"
)

// This file has the effect of each operation. It must be deterministic.

// WriteResult is the result of a WriteOperation. Other operations have the zero result.
type WriteResult struct {
	ModifiedAt   int64
	DeletedCount int
	// Outcomes is empty if all are protocol.OutcomeOK.
	Outcomes []protocol.Outcome
	// SliceEnd is that of the operation.
	SliceEnd []byte
}

func (o *WriteOperation) loadRecords(records *tileindex.Update) {
	requestBlocks(records, o.DeletedBlocks)
	o.Records = make([]*tileindex.Record, len(o.Mutations))
	for index := range o.Mutations {
		records.Request(tile.NewRoutingKey(o.Bucket, o.Mutations[index].Key), &o.Records[index], o.IsInsert)
	}
	if o.Versioning != nil {
		o.requestVersions(records)
	}
}

func (o *WriteOperation) apply(c *applyContext) WriteResult {
	for _, record := range o.Segments {
		c.addSegment(record, device.CauseSeal)
	}
	o.noteReplaced()
	stamp := tileindex.Stamp{Position: c.operationPosition, Time: o.ModifiedAt}
	if c.hasLevel3 && c.totals.TileCount == 0 {
		c.update.NoteEmptyShard(stamp)
	}
	result := WriteResult{ModifiedAt: o.ModifiedAt, SliceEnd: o.SliceEnd}
	stagedOffset, versions := 0, versionEffects{c, o}
	if c.hasLevel4 && o.Versioning != nil {
		c.update.DateChanges(o.newVersion(0).ChangedAt)
		defer c.update.DateChanges(0)
	}
	versions.retainBlocks()
	result.DeletedCount = blockEffects{c}.deleteBlocks(o.DeletedBlocks, stamp)
	isInRestoredBlock := versions.restoreBlocks(stamp)
	for index := range o.Mutations {
		if isInRestoredBlock[index] {
			continue
		}
		mutation, target := &o.Mutations[index], o.Records[index]
		var stored tileindex.Location
		if placed := o.GetPlacement(index); placed.SegmentNumber > 0 {
			stored = tileindex.Location{Segment: o.Segments[placed.SegmentNumber-1].Layout.ID, Offset: placed.Offset, Trailer: placed.Trailer}
		} else if mutation.Kind == protocol.MutationPut && mutation.Info.Size > 0 && !o.IsRestore() {
			stored = c.stageTile(target.Key, stagedOffset)
			stagedOffset += mutation.Info.Size
		}
		if outcome := o.checkMutation(index); outcome != protocol.OutcomeOK {
			if result.Outcomes == nil {
				result.Outcomes = make([]protocol.Outcome, len(o.Mutations))
			}
			result.Outcomes[index] = outcome
			// A credential that may not overwrite the marker can still set the completion of its slide.
			if _, isMarker := tileindex.GetCompletedSlide(target.Key); isMarker && outcome == protocol.OutcomeUnchanged {
				c.update.NoteChange(target, stamp, !c.hasLevel4 || !o.CompletesNoSlide(index))
			}
			continue
		}
		switch mutation.Kind {
		case protocol.MutationPut:
			if versions.addVersion(index); o.IsRestore() {
				versions.restoreTile(index)
				c.update.NoteChange(target, stamp, !o.CompletesNoSlide(index))
				continue
			}
			attributes := getNewAttributes(mutation, target)
			if stored.Trailer.State == tileindex.TrailerComplete && mutation.Info.ModifiedAt != mutation.GetModifiedAt(o.ModifiedAt) ||
				len(attributes) != len(mutation.Info.Attributes) {
				markTrailerStale(c, &stored)
			}
			mutation.Info.ModifiedAt = mutation.GetModifiedAt(o.ModifiedAt)
			entry := tileindex.Entry{Location: stored, Info: mutation.Info}
			entry.Info.Attributes = attributes
			c.putTile(target, entry)
			c.update.NoteChange(target, stamp, !o.CompletesNoSlide(index))
		case protocol.MutationSetAttributes:
			versions.addVersion(index)
			target.Entry.Info.Attributes = tile.ReplaceAttributes(target.Entry.Info.Attributes, getNewAttributes(mutation, target))
			target.Entry.Info.ModifiedAt, target.IsChanged = o.ModifiedAt, true
			markTrailerStale(c, &target.Entry.Location)
			c.update.NoteChange(target, stamp, false)
			if target.Entry.Location.IsStaged() {
				c.payloads[target.Entry.Location.PayloadIndex].entries = nil
			}
		case protocol.MutationDelete:
			if target.Exists && (o.ModifiedBefore == 0 || target.Entry.Info.ModifiedAt < o.ModifiedBefore) {
				versions.addVersion(index)
				c.deleteTile(target)
				c.update.NoteChange(target, stamp, false)
				result.DeletedCount++
			}
		}
	}
	return result
}

// CompletesNoSlide reports whether the put at index is a marker that leaves its slide incomplete.
func (o *WriteOperation) CompletesNoSlide(index int) bool {
	return o.Mutations[index].CompletesNoSlide || o.Versioning != nil && o.Versioning.CompletesNoSlide
}

// CheckCondition returns the outcome that mutation has on target.
func CheckCondition(mutation *protocol.Mutation, target *tileindex.Record) protocol.Outcome {
	switch {
	case target.Exists && target.Entry.IsIndexed() && NeedsDetails(mutation):
		return protocol.OutcomeUnavailable
	case !target.Exists && (mutation.Condition == protocol.ConditionMD5 || mutation.Kind == protocol.MutationSetAttributes):
		return protocol.OutcomeNotFound
	case target.Exists && mutation.Condition == protocol.ConditionAbsent,
		mutation.Condition == protocol.ConditionMD5 && target.Entry.Info.MD5 != mutation.ExpectedMD5,
		mutation.Kind == protocol.MutationSetAttributes && len(tile.ReplaceAttributes(target.Entry.Info.Attributes, mutation.Info.Attributes)) > tile.MaxAttributesSize:
		return protocol.OutcomeConditionFailed
	}
	return checkProtection(mutation, target)
}

func (c *applyContext) putTile(target *tileindex.Record, entry tileindex.Entry) {
	if entry.Location.IsStaged() {
		c.noteStagedPut(target)
	}
	if target.Exists {
		c.removeEntry(target, true)
	}
	target.Entry, target.Exists, target.IsChanged = entry, true, true
	c.updateLiveTotals(&target.Entry, 1)
	c.applied.PutCount++
	if target.Key.IsInAuditLog() {
		return
	}
	// A tile with a manifest is empty, or repeats the only piece of a multipart upload, which has been counted.
	if manifest, _ := tile.SplitManifest(entry.Info.Attributes); manifest == nil {
		c.totals.LogicalWritten += int64(entry.Info.Size)
	}
	if entry.Location.IsSealed() {
		c.totals.LogicalSealed += int64(entry.Info.Size)
	}
}

// removeEntry accounts for the end of the current version of a tile.
func (c *applyContext) removeEntry(target *tileindex.Record, isOverwritten bool) {
	c.updateLiveTotals(&target.Entry, -1)
	c.noteRemovedEntry(&target.Entry, isOverwritten)
	if manifest, _ := tile.SplitManifest(target.Entry.Info.Attributes); manifest != nil {
		c.applied.RemovedManifests = append(c.applied.RemovedManifests, tile.RemovedManifest{Key: target.Key.GetTileKey(), Manifest: manifest})
	}
}

func (c *applyContext) deleteTile(target *tileindex.Record) {
	c.removeEntry(target, false)
	target.Exists, target.IsChanged = false, true
	// Keys of different localities differ in their hash, so the prefix test is exact.
	if last := len(c.applied.ShrunkLocalities) - 1; last < 0 || !strings.HasPrefix(string(target.Key), string(c.applied.ShrunkLocalities[last])) {
		c.applied.ShrunkLocalities = append(c.applied.ShrunkLocalities, target.Key.GetLocality())
	}
}

func (o *RelocateOperation) loadRecords(records *tileindex.Update) {
	o.records = make([]*tileindex.Record, len(o.Moves))
	for index := range o.Moves {
		records.RequestMoved(o.Moves[index].Key, &o.records[index], &o.Moves[index].Source)
	}
}

func (o *RelocateOperation) apply(c *applyContext) WriteResult {
	for _, record := range o.Added {
		c.addSegment(record, o.Cause)
	}
	var newlySealedBytes, newlySealedAuditBytes int64
	for index, moved := range o.Moves {
		target := o.records[index]
		destination := tileindex.Location{Segment: o.Target, Offset: moved.Offset, Trailer: moved.Trailer}
		if !destination.IsSealed() {
			destination = c.stageTile(target.Key, moved.Offset)
		}
		if !target.Exists || !target.Entry.Location.IsSameAs(moved.Source) || target.Entry.IsIndexed() {
			continue
		}
		if moved.Trailer.IsUsable() && moved.TrailerHash != moved.Trailer.HashFields(&target.Entry.Info) {
			markTrailerStale(c, &destination)
		}
		c.updateLiveTotals(&target.Entry, -1)
		target.Entry.Location, target.IsRelocated = destination, true
		c.updateLiveTotals(&target.Entry, 1)
		var growth int64
		if moved.Source.IsStaged() && destination.IsSealed() {
			growth = int64(target.Entry.Info.Size)
		} else if moved.Source.IsSealed() && destination.IsStaged() {
			growth = -int64(target.Entry.Info.Size)
		}
		newlySealedBytes += growth
		if target.Key.IsInAuditLog() {
			newlySealedAuditBytes += growth
		}
	}
	c.totals.LogicalSealed += newlySealedBytes - newlySealedAuditBytes
	if newlySealedBytes < 0 {
		c.totals.Ledger.RecordRestage(-newlySealedBytes)
	}
	return WriteResult{}
}

func (o *ReplaceChunksOperation) loadRecords(*tileindex.Update) {}

func (o *ReplaceChunksOperation) apply(c *applyContext) WriteResult {
	if repaired := c.findSegment(o.Layout.ID); repaired != nil {
		record := repaired.SegmentRecord
		record.Layout = o.Layout
		c.setSegmentRecord(repaired, record)
	}
	return WriteResult{}
}

func (o *RemoveSegmentsOperation) loadRecords(*tileindex.Update) {}

func (o *RemoveSegmentsOperation) apply(c *applyContext) WriteResult {
	for _, id := range o.IDs {
		if removed := c.findSegment(id); removed != nil && !removed.IsReferenced() {
			c.removeSegment(removed)
		}
	}
	return WriteResult{}
}

func (o *CatalogOperation) loadRecords(records *tileindex.Update) {
	o.records = make([]*tileindex.Record, len(o.Keys))
	for index, key := range o.Keys {
		records.Request(key, &o.records[index], false)
	}
}

func (o *CatalogOperation) apply(c *applyContext) WriteResult {
	if o.IsRemoval {
		c.applied.RemovedCatalogKeys = append(c.applied.RemovedCatalogKeys, o.Keys...)
	}
	for _, record := range o.records {
		if record.Exists && !record.Generation.IsBefore(o.Generation) {
			continue
		}
		record.IsChanged = record.IsChanged || record.Exists || !o.IsRemoval
		record.Exists, record.Generation = !o.IsRemoval, o.Generation
	}
	return WriteResult{}
}
