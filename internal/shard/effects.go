package shard

import (
	"strings"

	"stripeseal/internal/device"
	"stripeseal/internal/protocol"
	"stripeseal/internal/tile"
)

// This file has the effect of each operation. It must be deterministic.

// writeResult is the result of a writeOperation. Other operations have the zero result.
type writeResult struct {
	modifiedAt   int64
	deletedCount int
	// outcomes is empty if all are protocol.OutcomeOK.
	outcomes []protocol.Outcome
}

func (o *writeOperation) loadCells(cells *cellSet) {
	o.cells = make([]*cell, len(o.mutations))
	for index := range o.mutations {
		cells.request(cellRequest{key: tile.NewRoutingKey(o.bucket, o.mutations[index].Key), target: &o.cells[index], isAbsent: o.isInsert})
	}
}

func (o *writeOperation) apply(c *change) writeResult {
	for _, record := range o.segments {
		c.addSegment(record, device.CauseSeal)
	}
	result := writeResult{modifiedAt: o.modifiedAt}
	stagedOffset := 0
	for index := range o.mutations {
		mutation, target := &o.mutations[index], o.cells[index]
		var stored location
		if placed := o.getPlacement(index); placed.segmentNumber > 0 {
			stored = location{segment: o.segments[placed.segmentNumber-1].layout.ID, offset: placed.offset}
		} else if mutation.Kind == protocol.MutationPut && mutation.Info.Size > 0 {
			stored = c.stageTile(target.key, stagedOffset)
			stagedOffset += mutation.Info.Size
		}
		if outcome := checkCondition(mutation, target); outcome != protocol.OutcomeOK {
			if result.outcomes == nil {
				result.outcomes = make([]protocol.Outcome, len(o.mutations))
			}
			result.outcomes[index] = outcome
			continue
		}
		switch mutation.Kind {
		case protocol.MutationPut:
			mutation.Info.ModifiedAt = o.modifiedAt
			c.putTile(target, indexEntry{location: stored, info: mutation.Info})
		case protocol.MutationSetAttributes:
			target.entry.info.Attributes, target.entry.info.ModifiedAt, target.isChanged = mutation.Info.Attributes, o.modifiedAt, true
			if target.entry.location.isStaged() {
				c.payloads[target.entry.location.payloadIndex].entries = nil
			}
		case protocol.MutationDelete:
			if target.exists && (o.modifiedBefore == 0 || target.entry.info.ModifiedAt < o.modifiedBefore) {
				c.deleteTile(target)
				result.deletedCount++
			}
		}
	}
	return result
}

func checkCondition(mutation *protocol.Mutation, target *cell) protocol.Outcome {
	switch {
	case !target.exists && (mutation.Condition == protocol.ConditionMD5 || mutation.Kind == protocol.MutationSetAttributes):
		return protocol.OutcomeNotFound
	case target.exists && mutation.Condition == protocol.ConditionAbsent,
		mutation.Condition == protocol.ConditionMD5 && target.entry.info.MD5 != mutation.ExpectedMD5:
		return protocol.OutcomeConditionFailed
	}
	return protocol.OutcomeOK
}

func (c *change) putTile(target *cell, entry indexEntry) {
	if target.exists {
		c.account(&target.entry, -1)
	}
	target.entry, target.exists, target.isChanged = entry, true, true
	c.account(&target.entry, 1)
	c.putCount++
	c.totals.logicalWritten += int64(entry.info.Size)
	if entry.location.isSealed() {
		c.totals.logicalSealed += int64(entry.info.Size)
	}
}

func (c *change) deleteTile(target *cell) {
	c.account(&target.entry, -1)
	target.exists, target.isChanged = false, true
	// Keys of different localities differ in their hash, so the prefix test is exact.
	if last := len(c.shrunkLocalities) - 1; last < 0 || !strings.HasPrefix(string(target.key), string(c.shrunkLocalities[last])) {
		c.shrunkLocalities = append(c.shrunkLocalities, target.key.GetLocality())
	}
}

func (o *relocateOperation) loadCells(cells *cellSet) {
	o.cells = make([]*cell, len(o.moves))
	for index := range o.moves {
		cells.request(cellRequest{key: o.moves[index].key, target: &o.cells[index], source: &o.moves[index].source})
	}
}

func (o *relocateOperation) apply(c *change) writeResult {
	for _, record := range o.added {
		c.addSegment(record, o.cause)
	}
	var newlySealedBytes int64
	for index, moved := range o.moves {
		target := o.cells[index]
		destination := location{segment: o.target, offset: moved.offset}
		if !destination.isSealed() {
			destination = c.stageTile(target.key, moved.offset)
		}
		if !target.exists || target.entry.location != moved.source {
			continue
		}
		c.account(&target.entry, -1)
		target.entry.location, target.isRelocated = destination, true
		c.account(&target.entry, 1)
		if moved.source.isStaged() && destination.isSealed() {
			newlySealedBytes += int64(target.entry.info.Size)
		} else if moved.source.isSealed() && destination.isStaged() {
			newlySealedBytes -= int64(target.entry.info.Size)
		}
	}
	c.totals.logicalSealed += newlySealedBytes
	if newlySealedBytes < 0 {
		c.totals.ledger.RecordRestage(-newlySealedBytes)
	}
	return writeResult{}
}

func (o *replaceChunksOperation) loadCells(*cellSet) {}

func (o *replaceChunksOperation) apply(c *change) writeResult {
	if repaired := c.segments[o.layout.ID]; repaired != nil {
		repaired.layout = o.layout
		c.storeSegment(repaired.segmentRecord)
	}
	return writeResult{}
}

func (o *removeSegmentsOperation) loadCells(*cellSet) {}

func (o *removeSegmentsOperation) apply(c *change) writeResult {
	for _, id := range o.ids {
		if removed := c.segments[id]; removed != nil && !removed.isReferenced() {
			delete(c.segments, id)
			c.batch.Delete(c.getSegmentKey(segmentRecordKind, id))
			c.batch.Delete(c.getSegmentKey(segmentUsageRecordKind, id))
		}
	}
	return writeResult{}
}

func (o *catalogOperation) loadCells(cells *cellSet) {
	o.cells = make([]*cell, len(o.keys))
	for index, key := range o.keys {
		cells.request(cellRequest{key: key, target: &o.cells[index]})
	}
}

func (o *catalogOperation) apply(c *change) writeResult {
	if o.isRemoval {
		for _, key := range o.keys {
			c.service.emptied.add(key)
		}
	}
	for _, record := range o.cells {
		if record.exists && !record.generation.IsBefore(o.generation) {
			continue
		}
		record.isChanged = record.isChanged || record.exists || !o.isRemoval
		record.exists, record.generation = !o.isRemoval, o.generation
	}
	return writeResult{}
}
