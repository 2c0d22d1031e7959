package state

import (
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/shard/writehistory"
	"stripeseal/internal/transport/protocol"
)

// This file derives the shard's writehistory.History from the log.

// GetHistory returns the history of the applied writes. It may be ahead of the index, by entries that are committed.
func (v View) GetHistory() *writehistory.History { return &v.machine.history }

// GetPosition returns the position of one of the shard's fences.
func (v View) GetPosition(fence protocol.Fence) writehistory.Position {
	return writehistory.NewPosition(v.machine.rangeState.Load().Depth, fence)
}

// HasHandedOff reports whether the replica has applied the handoff of key to a child. The range of one that is behind
// may be from a later cluster map.
func (v View) HasHandedOff(key tile.RoutingKey) bool {
	current := v.machine.rangeState.Load()
	return current != &v.machine.initialRangeState && !current.Keys.Contains(key)
}

func (m *Machine) loadHistory() error {
	return m.history.Load(m.store, m.id, m.GetView().GetPosition(m.totals.position), m.scheduler.Now())
}

// addToHistory follows the apply of an operation of the entry with fence. before is the range state before that apply.
func (c *applyContext) addToHistory(
	applied Operation, result *WriteResult, before *RangeState, fence protocol.Fence, receivedBy time.Duration,
) {
	position, after := c.GetView().GetPosition(fence), c.rangeState.Load()
	// A leader of version 2.1 gives a prefix delete no position of its own.
	if _, isPrefixDelete := applied.(*PrefixDeleteOperation); isPrefixDelete || fence != c.totals.position {
		c.history.NoteReceipt(position, receivedBy)
	}
	switch applied := applied.(type) {
	case *WriteOperation:
		c.addWriteToHistory(applied, result.Outcomes, position)
	case *PrefixDeleteOperation:
		deletion := writehistory.Write{Position: position, ModifiedAt: c.reclaimTimes.lastWriteAt}
		c.keyResults = append(c.keyResults[:0], writehistory.NewKeyResult(applied.Key, protocol.OutcomeOK, false))
		c.history.Add(writehistory.PrefixLog, &deletion, c.keyResults, c.hasLevel4)
	case *InheritHistoryOperation:
		if after.Phase == PhaseImporting && after.Attempt == applied.Attempt {
			c.history.Import(applied.Records, position, receivedBy)
		}
	case *SplitOperation:
		if after.Phase == PhaseImporting && after.Attempt != before.Attempt {
			c.history.Reset(position, receivedBy)
		} else if before.Phase == PhaseImporting && after.Phase == PhaseActive {
			c.history.FinishImport(before.Peer, position, receivedBy)
		}
	}
}

func (c *applyContext) addWriteToHistory(applied *WriteOperation, outcomes []protocol.Outcome, position writehistory.Position) {
	write := writehistory.Write{Origin: applied.Origin, Position: position, ModifiedAt: applied.ModifiedAt}
	write.ContentHash = writehistory.HashContent(applied.Mutations)
	if !applied.HasOrigin {
		write.Origin = c.history.DeriveOrigin(applied.ID)
	}
	log := writehistory.PutLog
	c.keyResults = c.keyResults[:0]
	for index := range applied.Mutations {
		mutation, outcome := &applied.Mutations[index], protocol.OutcomeOK
		if len(outcomes) > 0 {
			outcome = outcomes[index]
		}
		isDelete, isUnchanged := mutation.Kind == protocol.MutationDelete, outcome == protocol.OutcomeUnchanged
		switch {
		case isUnchanged, outcome == protocol.OutcomeOK && (isDelete || mutation.IsBackdated):
			log = writehistory.TombstoneLog
		case outcome == protocol.OutcomeOK:
		// A failed condition is the result of its call, except that a change of attributes reads the tile and tries again.
		case !outcome.IsConditionFailure(), !write.InvocationID.IsSet(), mutation.Kind == protocol.MutationSetAttributes:
			continue
		}
		keepsEntry := isUnchanged || isDelete && !applied.GetReplaced(index).Exists
		c.keyResults = append(c.keyResults, writehistory.NewKeyResult(applied.Records[index].Key, outcome, keepsEntry))
	}
	if len(applied.DeletedBlocks) > 0 {
		log, c.keyResults = writehistory.TombstoneLog, append(c.keyResults, writehistory.NewSlideResult(applied.DeletedBlocks[0]))
	}
	if len(c.keyResults) > 0 {
		c.history.Add(log, &write, c.keyResults, c.hasLevel4)
	}
}

// InheritHistoryOperation gives the child of a split a part of its parent's history. It needs feature level 3.
type InheritHistoryOperation struct {
	Attempt codec.SplitAttempt
	Records []writehistory.Record
}

// Append implements Operation.
func (o *InheritHistoryOperation) Append(buffer []byte) []byte {
	return codec.AppendSlice(o.Attempt.Append(append(buffer, inheritHistoryKind)), o.Records)
}

func readInheritHistoryOperation(reader *wire.Reader) *InheritHistoryOperation {
	attempt := codec.SplitAttempt(protocol.ReadFence(reader))
	return &InheritHistoryOperation{Attempt: attempt, Records: codec.ReadSlice(reader, writehistory.ReadRecord)}
}

func (o *InheritHistoryOperation) loadRecords(*tileindex.Update) {}

func (o *InheritHistoryOperation) apply(*applyContext) WriteResult { return WriteResult{} }
