package state

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/transport/protocol"
)

// This file has the replicated state and the operations of a split. split.go has the protocol.

type splitPhase uint8

// The phases of a shard.
const (
	PhaseActive splitPhase = iota
	// PhaseImporting is a child that is being filled. It serves no client and runs no job.
	PhaseImporting
	// PhaseHandingOff is a parent that has given up its children's ranges and still has its entries.
	PhaseHandingOff
)

// RangeState is a shard's replicated range and its state in a split.
type RangeState struct {
	Keys tile.Range
	// Depth counts the shard's ancestors. It keeps catalog generations rising across splits.
	Depth uint64
	Phase splitPhase
	// Peer is the parent while importing, and one of the children while handing off.
	Peer clustermap.ShardID
	// Attempt identifies one copy by one leader of the parent, and sequence counts its imports.
	Attempt  codec.SplitAttempt
	Sequence uint64
}

// Append appends the stored encoding.
func (l *RangeState) Append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendBytes(wire.AppendBytes(buffer, l.Keys.Start), l.Keys.End), l.Depth)
	return wire.AppendUvarint(l.Attempt.Append(wire.AppendUvarint(append(buffer, byte(l.Phase)), l.Peer)), l.Sequence)
}

func readRangeState(reader *wire.Reader) RangeState {
	return RangeState{
		Keys:  tile.Range{Start: tile.RoutingKey(reader.Text()), End: tile.RoutingKey(reader.Text())},
		Depth: reader.Uvarint(), Phase: splitPhase(reader.Int(int(PhaseHandingOff))), Peer: clustermap.ShardID(reader.Uvarint()),
		Attempt: codec.SplitAttempt(protocol.ReadFence(reader)), Sequence: reader.Uvarint(),
	}
}

func (c *applyContext) setRangeState(next RangeState) {
	c.rangeState.Store(&next)
	c.batch.Set(codec.GetRecordKey(c.id, codec.RangeStateRecordKind), next.Append([]byte{codec.RecordVersion1}))
}

// SegmentReference is the tiles of a segment that a child has taken over. The owner keeps the segment until
// the child releases the reference.
type SegmentReference struct {
	Segment          chunkstore.SegmentID
	ReferencingShard clustermap.ShardID
	Bytes            int
}

// Append appends the encoding of the reference.
func (l SegmentReference) Append(buffer []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(l.Segment.Append(buffer), l.ReferencingShard), l.Bytes)
}

// ReadSegmentReference reads what SegmentReference.Append wrote.
func ReadSegmentReference(reader *wire.Reader) SegmentReference {
	return SegmentReference{Segment: chunkstore.ReadSegmentID(reader), ReferencingShard: clustermap.ShardID(reader.Uvarint()), Bytes: int(reader.Uvarint())}
}

type splitStep uint8

// The steps of a split, and the shard that applies each.
const (
	StepBeginImport       splitStep = iota // child
	StepActivate                           // child
	StepHandOff                            // parent
	StepFinish                             // parent
	StepReleaseReferences                  // owner
	StepBarrier                            // no effect
)

// SplitOperation is one step of a split.
type SplitOperation struct {
	Step splitStep
	// Target is the range state after StepBeginImport or StepHandOff. StepActivate uses its attempt.
	Target     RangeState
	References []SegmentReference
}

// Append implements Operation.
func (o *SplitOperation) Append(buffer []byte) []byte {
	return codec.AppendSlice(o.Target.Append(append(buffer, splitKind, byte(o.Step))), o.References)
}

func readSplitOperation(reader *wire.Reader) *SplitOperation {
	return &SplitOperation{Step: splitStep(reader.Int(int(StepBarrier))), Target: readRangeState(reader), References: codec.ReadSlice(reader, ReadSegmentReference)}
}

// Decode reads what append wrote.
func (o *SplitOperation) Decode(reader *wire.Reader) {
	reader.Byte()
	*o = *readSplitOperation(reader)
}

func (o *SplitOperation) loadRecords(*tileindex.Update) {}

// getNextRangeState returns current if the step does not change it.
func (o *SplitOperation) getNextRangeState(current RangeState) RangeState {
	switch {
	// A shard that has been activated has a depth and is not importing.
	case o.Step == StepBeginImport && (current.Depth == 0 || current.Phase == PhaseImporting) && current.Attempt.IsBefore(o.Target.Attempt), o.Step == StepHandOff:
		return o.Target
	case o.Step == StepActivate && current.Phase == PhaseImporting && current.Attempt == o.Target.Attempt, o.Step == StepFinish:
		return RangeState{Keys: current.Keys, Depth: current.Depth}
	}
	return current
}

func (o *SplitOperation) apply(c *applyContext) WriteResult {
	current := *c.rangeState.Load()
	next := o.getNextRangeState(current)
	switch o.Step {
	case StepBeginImport:
		if next != current {
			c.update.BeginImport()
			c.setRangeState(next)
		}
	case StepActivate:
		if next != current {
			for _, referenced := range c.segments.loadAllSegments() {
				referenced.AttributedBytes = referenced.LiveBytes
				c.markChanged(referenced)
			}
			c.setRangeState(next)
		}
	case StepHandOff:
		c.keepOwnBudget(o.References)
		for _, reference := range o.References {
			holder := c.getSegment(reference.Segment)
			holder.References = append(slices.Clone(holder.References), reference)
			holder.AttributedBytes -= reference.Bytes
			c.markChanged(holder)
		}
		c.setRangeState(next)
	case StepFinish:
		c.setRangeState(next)
	case StepReleaseReferences:
		for _, released := range o.References {
			c.releaseReference(released)
		}
	}
	return WriteResult{}
}

// releaseReference makes the referencing shard's share dead space of the owner. A repeated return has no effect.
func (c *applyContext) releaseReference(released SegmentReference) {
	holder := c.findSegment(released.Segment)
	if holder == nil {
		return
	}
	if index := slices.IndexFunc(holder.References, func(reference SegmentReference) bool { return reference.ReferencingShard == released.ReferencingShard }); index >= 0 {
		holder.AttributedBytes += holder.References[index].Bytes
		holder.References = slices.Delete(slices.Clone(holder.References), index, index+1)
		c.markChanged(holder)
	}
}

// ImportOperation sets index records: those that a child copies from its parent, or, with sequence
// 0, those that a shard drops because they are from an earlier attempt or have been handed off.
type ImportOperation struct {
	Attempt  codec.SplitAttempt
	Sequence uint64
	Segments []SegmentRecord
	tileindex.Export
	// Contents is the payload: one part for each staged tile. It is sent after the operation.
	Contents [][]byte

	targets      []*tileindex.Record
	blockTargets [][]*tileindex.Record
}

// Append implements Operation.
func (o *ImportOperation) Append(buffer []byte) []byte {
	kind := byte(importKind)
	if o.IsVersioned() {
		kind = versionedImportKind
	}
	buffer = codec.AppendSlice(wire.AppendUvarint(o.Attempt.Append(append(buffer, kind)), o.Sequence), o.Segments)
	return o.Export.Append(buffer)
}

func readImportOperation(reader *wire.Reader, kind byte) *ImportOperation {
	o := &ImportOperation{Attempt: codec.SplitAttempt(protocol.ReadFence(reader)), Sequence: reader.Uvarint(), Segments: codec.ReadSlice(reader, readSegmentRecord)}
	o.Export = tileindex.ReadExport(reader, kind == versionedImportKind)
	return o
}

// Decode reads what append wrote, followed by the contents.
func (o *ImportOperation) Decode(reader *wire.Reader) {
	*o = *readImportOperation(reader, reader.Byte())
	for _, record := range o.Records {
		if record.Entry.Location.IsStaged() {
			o.Contents = append(o.Contents, reader.Raw(record.Entry.Info.Size))
		}
	}
}

func (o *ImportOperation) loadRecords(records *tileindex.Update) {
	for _, block := range o.Blocks {
		o.blockTargets = append(o.blockTargets, records.GetBlocks().RequestTiles(block))
	}
	o.targets = make([]*tileindex.Record, len(o.Records))
	for index := range o.Records {
		records.Request(o.Records[index].Key, &o.targets[index], false)
	}
}

func (o *ImportOperation) apply(c *applyContext) WriteResult {
	current := *c.rangeState.Load()
	isNext := o.Sequence == current.Sequence+1 || (o.Sequence == 0 && current.Sequence == 0)
	if current.Phase == PhaseActive || current.Attempt != o.Attempt || !isNext {
		return WriteResult{}
	}
	current.Sequence = o.Sequence
	c.setRangeState(current)
	for _, record := range o.Segments {
		referenced := c.findSegment(record.Layout.ID)
		if referenced == nil {
			referenced = c.insertSegment(record)
		} else {
			c.setSegmentRecord(referenced, record)
		}
		referenced.OwnerShard = current.Peer
		c.markChanged(referenced)
	}
	c.update.ImportSlides(&o.Export, c.totals.TileCount == 0)
	for index, block := range o.Blocks {
		blockEffects{c}.importBlock(block, o.blockTargets[index])
	}
	stagedOffset := 0
	for index, record := range o.Records {
		target := o.targets[index]
		if record.Entry.Location.IsStaged() {
			if record.Entry.Location.Offset == UrgentOffset {
				c.urgentKeys[record.Key] = struct{}{}
			}
			record.Entry.Location = c.stageTile(record.Key, stagedOffset)
			stagedOffset += record.Entry.Info.Size
			c.noteStagedKey(record.Key)
		}
		if target.Exists && !record.Key.IsCatalog() {
			c.updateLiveTotals(&target.Entry, -1)
		}
		c.update.ImportRecord(target, &record)
		if target.Exists && !record.Key.IsCatalog() {
			c.updateLiveTotals(&target.Entry, 1)
		}
	}
	if current.Phase == PhaseHandingOff {
		c.update.DropSlides(&o.Export, current.Keys)
	}
	return WriteResult{}
}
