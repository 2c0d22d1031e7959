package shard

import (
	"slices"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

// This file has the replicated state and the operations of a split. split.go has the protocol.

type splitPhase uint8

const (
	phaseActive splitPhase = iota
	// phaseImporting is a child that is being filled. It serves no client and runs no job.
	phaseImporting
	// phaseHandingOff is a parent that has given up its children's ranges and still has its entries.
	phaseHandingOff
)

// lineage is a shard's replicated range and its state in a split.
type lineage struct {
	keys tile.Range
	// depth counts the shard's ancestors. It keeps catalog generations rising across splits.
	depth uint64
	phase splitPhase
	// peer is the parent while importing, and one of the children while handing off.
	peer clustermap.ShardID
	// attempt identifies one copy by one leader of the parent, and sequence counts its imports.
	attempt  protocol.Fence
	sequence uint64
}

func (l *lineage) append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendBytes(wire.AppendBytes(buffer, l.keys.Start), l.keys.End), l.depth)
	return wire.AppendUvarint(l.attempt.Append(wire.AppendUvarint(append(buffer, byte(l.phase)), l.peer)), l.sequence)
}

func readLineage(reader *wire.Reader) lineage {
	return lineage{
		keys:  tile.Range{Start: tile.RoutingKey(reader.Text()), End: tile.RoutingKey(reader.Text())},
		depth: reader.Uvarint(), phase: splitPhase(reader.Int(int(phaseHandingOff))), peer: clustermap.ShardID(reader.Uvarint()),
		attempt: protocol.ReadFence(reader), sequence: reader.Uvarint(),
	}
}

func (c *change) setLineage(next lineage) {
	c.lineage.Store(&next)
	c.batch.Set(getRecordKey(c.id, lineageRecordKind), next.append([]byte{formatVersion}))
}

// loan is the tiles of a segment that a child has taken over. The lender keeps the segment until
// the borrower returns the loan.
type loan struct {
	segment  chunkstore.SegmentID
	borrower clustermap.ShardID
	bytes    int
}

// Append appends the encoding of the loan.
func (l loan) Append(buffer []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(l.segment.Append(buffer), l.borrower), l.bytes)
}

func readLoan(reader *wire.Reader) loan {
	return loan{segment: chunkstore.ReadSegmentID(reader), borrower: clustermap.ShardID(reader.Uvarint()), bytes: int(reader.Uvarint())}
}

type splitStep uint8

const (
	stepBeginImport splitStep = iota // child
	stepActivate                     // child
	stepHandOff                      // parent
	stepFinish                       // parent
	stepReturnLoans                  // lender
	stepBarrier                      // no effect
)

// splitOperation is one step of a split.
type splitOperation struct {
	step splitStep
	// target is the lineage after stepBeginImport or stepHandOff. stepActivate uses its attempt.
	target lineage
	loans  []loan
}

func (o *splitOperation) append(buffer []byte) []byte {
	return appendSlice(o.target.append(append(buffer, splitKind, byte(o.step))), o.loans)
}

func readSplitOperation(reader *wire.Reader) *splitOperation {
	return &splitOperation{step: splitStep(reader.Int(int(stepBarrier))), target: readLineage(reader), loans: readSlice(reader, readLoan)}
}

// Decode reads what append wrote.
func (o *splitOperation) Decode(reader *wire.Reader) {
	reader.Byte()
	*o = *readSplitOperation(reader)
}

func (o *splitOperation) loadCells(*cellSet) {}

func (o *splitOperation) apply(c *change) writeResult {
	current := *c.lineage.Load()
	switch o.step {
	case stepBeginImport:
		// A shard that has been activated has a depth and is not importing.
		if (current.depth == 0 || current.phase == phaseImporting) && current.attempt.IsBefore(o.target.attempt) {
			c.setLineage(o.target)
		}
	case stepActivate:
		if current.phase == phaseImporting && current.attempt == o.target.attempt {
			for _, borrowed := range c.selectSegments(func(*sealedSegment) bool { return true }) {
				borrowed.shareBytes = borrowed.liveBytes
				c.markChanged(borrowed)
			}
			c.setLineage(lineage{keys: current.keys, depth: current.depth})
		}
	case stepHandOff:
		c.keepOwnBudget(o.loans)
		for _, lent := range o.loans {
			holder := c.segments[lent.segment]
			holder.loans, holder.shareBytes = append(slices.Clone(holder.loans), lent), holder.shareBytes-lent.bytes
			c.markChanged(holder)
		}
		c.setLineage(o.target)
	case stepFinish:
		c.setLineage(lineage{keys: current.keys, depth: current.depth})
	case stepReturnLoans:
		for _, returned := range o.loans {
			c.returnLoan(returned)
		}
	}
	return writeResult{}
}

// returnLoan makes the borrower's share dead space of the lender. A repeated return has no effect.
func (c *change) returnLoan(returned loan) {
	holder := c.segments[returned.segment]
	if holder == nil {
		return
	}
	if index := slices.IndexFunc(holder.loans, func(lent loan) bool { return lent.borrower == returned.borrower }); index >= 0 {
		holder.shareBytes += holder.loans[index].bytes
		holder.loans = slices.Delete(slices.Clone(holder.loans), index, index+1)
		c.markChanged(holder)
	}
}

// importedRecord is the state of one index record. A staged tile's content is in the payload.
type importedRecord struct {
	key       tile.RoutingKey
	exists    bool
	entry     indexEntry
	catalogAt protocol.Fence
}

// importOperation sets index records: those that a child copies from its parent, or, with sequence
// 0, those that a shard drops because they are from an earlier attempt or have been handed off.
type importOperation struct {
	attempt  protocol.Fence
	sequence uint64
	segments []segmentRecord
	records  []importedRecord
	// contents is the payload: one part for each staged tile. It is sent after the operation.
	contents [][]byte

	cells []*cell
}

func (o *importOperation) append(buffer []byte) []byte {
	buffer = appendSlice(wire.AppendUvarint(o.attempt.Append(append(buffer, importKind)), o.sequence), o.segments)
	buffer = wire.AppendUvarint(buffer, len(o.records))
	var previous tile.RoutingKey
	for _, record := range o.records {
		buffer, previous = wire.AppendBool(wire.AppendKey(buffer, previous, record.key), record.exists), record.key
		if record.exists && record.key.IsCatalog() {
			buffer = record.catalogAt.Append(buffer)
		} else if record.exists {
			buffer = record.entry.info.Append(record.entry.location.append(buffer))
		}
	}
	return buffer
}

func readImportOperation(reader *wire.Reader) *importOperation {
	o := &importOperation{attempt: protocol.ReadFence(reader), sequence: reader.Uvarint(), segments: readSlice(reader, readSegmentRecord)}
	var previous tile.RoutingKey
	o.records = readSlice(reader, func(reader *wire.Reader) importedRecord {
		previous = tile.RoutingKey(reader.Key(string(previous)))
		record := importedRecord{key: previous, exists: reader.Bool()}
		if record.exists && record.key.IsCatalog() {
			record.catalogAt = protocol.ReadFence(reader)
		} else if record.exists {
			record.entry = indexEntry{location: readLocation(reader), info: tile.ReadInfo(reader)}
		}
		return record
	})
	return o
}

// Decode reads what append wrote, followed by the contents.
func (o *importOperation) Decode(reader *wire.Reader) {
	reader.Byte()
	*o = *readImportOperation(reader)
	for _, record := range o.records {
		if record.entry.location.isStaged() {
			o.contents = append(o.contents, reader.Raw(record.entry.info.Size))
		}
	}
}

func (o *importOperation) loadCells(cells *cellSet) {
	o.cells = make([]*cell, len(o.records))
	for index := range o.records {
		cells.request(cellRequest{key: o.records[index].key, target: &o.cells[index]})
	}
}

func (o *importOperation) apply(c *change) writeResult {
	current := *c.lineage.Load()
	isNext := o.sequence == current.sequence+1 || (o.sequence == 0 && current.sequence == 0)
	if current.phase == phaseActive || current.attempt != o.attempt || !isNext {
		return writeResult{}
	}
	current.sequence = o.sequence
	c.setLineage(current)
	for _, record := range o.segments {
		if c.segments[record.layout.ID] == nil {
			c.segments[record.layout.ID] = newSealedSegment(record, c.now)
		}
		borrowed := c.segments[record.layout.ID]
		borrowed.segmentRecord, borrowed.lender = record, current.peer
		c.storeSegment(record)
		c.markChanged(borrowed)
	}
	stagedOffset := 0
	for index, record := range o.records {
		target := o.cells[index]
		if record.entry.location.isStaged() {
			record.entry.location = c.stageTile(record.key, stagedOffset)
			stagedOffset += record.entry.info.Size
		}
		if target.exists && !record.key.IsCatalog() {
			c.account(&target.entry, -1)
		}
		target.entry, target.generation, target.exists, target.isChanged = record.entry, record.catalogAt, record.exists, true
		if target.exists && !record.key.IsCatalog() {
			c.account(&target.entry, 1)
		}
	}
	return writeResult{}
}
