package shard

import (
	"stripeseal/internal/chunkstore"
	"stripeseal/internal/device"
	"stripeseal/internal/protocol"
	"stripeseal/internal/segment"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

// operation is one deterministic change to a shard's state.
type operation interface {
	// append appends the operation's kind and fields.
	append(buffer []byte) []byte
	// loadCells registers the index records that apply reads or writes.
	loadCells(cells *cellSet)
	apply(change *change) writeResult
}

const (
	writeKind = iota + 1
	relocateKind
	replaceChunksKind
	removeSegmentsKind
	catalogKind
	splitKind
	importKind
	inheritBudgetKind
	growLoansKind
	mapVersionKind
	insertKind
	// prefixDeleteKind needs feature level 2.
	prefixDeleteKind = 50
)

func readOperation(reader *wire.Reader) operation {
	switch kind := reader.Byte(); kind {
	case writeKind, insertKind:
		return readWriteOperation(reader, kind == insertKind)
	case relocateKind:
		return readRelocateOperation(reader)
	case replaceChunksKind:
		return &replaceChunksOperation{layout: segment.ReadLayout(reader)}
	case removeSegmentsKind:
		return &removeSegmentsOperation{ids: readSlice(reader, chunkstore.ReadSegmentID)}
	case catalogKind:
		return readCatalogOperation(reader)
	case splitKind:
		return readSplitOperation(reader)
	case importKind:
		return readImportOperation(reader)
	case prefixDeleteKind:
		return &prefixDeleteOperation{key: tile.RoutingKey(reader.Text())}
	case mapVersionKind:
		return &mapVersionOperation{version: reader.Uvarint()}
	case inheritBudgetKind:
		return readInheritBudgetOperation(reader)
	case growLoansKind:
		return &growLoansOperation{loans: readSlice(reader, readLoan)}
	}
	reader.Fail()
	return nil
}

func readSlice[T any](reader *wire.Reader, readElement func(*wire.Reader) T) []T {
	elements := make([]T, reader.Count())
	for index := range elements {
		elements[index] = readElement(reader)
	}
	return elements
}

func appendSlice[T interface{ Append([]byte) []byte }](buffer []byte, elements []T) []byte {
	buffer = wire.AppendUvarint(buffer, len(elements))
	for _, element := range elements {
		buffer = element.Append(buffer)
	}
	return buffer
}

func appendRoutingKeys(buffer []byte, keys []tile.RoutingKey) []byte {
	buffer = wire.AppendUvarint(buffer, len(keys))
	var previous tile.RoutingKey
	for _, key := range keys {
		buffer, previous = wire.AppendKey(buffer, previous, key), key
	}
	return buffer
}

func readRoutingKeys(reader *wire.Reader) []tile.RoutingKey {
	previous := ""
	return readSlice(reader, func(reader *wire.Reader) tile.RoutingKey {
		previous = reader.Key(previous)
		return tile.RoutingKey(previous)
	})
}

// segmentRecord is the immutable description of a segment.
type segmentRecord struct {
	layout   *segment.Layout
	firstKey tile.RoutingKey
	lastKey  tile.RoutingKey
}

// Append appends the encoding of the record.
func (r segmentRecord) Append(buffer []byte) []byte {
	return wire.AppendKey(wire.AppendBytes(r.layout.Append(buffer), r.firstKey), r.firstKey, r.lastKey)
}

func readSegmentRecord(reader *wire.Reader) segmentRecord {
	record := segmentRecord{layout: segment.ReadLayout(reader), firstKey: tile.RoutingKey(reader.Text())}
	record.lastKey = tile.RoutingKey(reader.Key(string(record.firstKey)))
	return record
}

// placement is where a direct seal has stored a put. The zero value stages the put.
type placement struct {
	// segmentNumber counts from 1 in writeOperation.segments.
	segmentNumber int
	offset        int
}

// writeOperation is one client request. Its payload is the contents of its staged puts, in order.
type writeOperation struct {
	id         protocol.RequestID
	bucket     string
	modifiedAt int64
	// modifiedBefore, unless zero, limits deletes to the tiles that are older.
	modifiedBefore int64
	mutations      []protocol.Mutation
	segments       []segmentRecord
	// placements has one element for each mutation if there are segments.
	placements []placement
	// isInsert means that none of the keys exists before the write. See insert.go.
	isInsert bool
	// isDetached means that nothing refers to the request's body once the write is submitted.
	isDetached bool

	cells []*cell
}

func (o *writeOperation) getPlacement(index int) placement {
	if len(o.segments) == 0 {
		return placement{}
	}
	return o.placements[index]
}

func (o *writeOperation) append(buffer []byte) []byte {
	kind := byte(writeKind)
	if o.isInsert {
		kind = insertKind
	}
	buffer = wire.AppendBytes(append(append(buffer, kind), o.id[:]...), o.bucket)
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, o.modifiedAt), o.modifiedBefore)
	buffer = wire.AppendUvarint(appendSlice(buffer, o.segments), len(o.mutations))
	previousKey := ""
	for index := range o.mutations {
		buffer, previousKey = o.mutations[index].AppendHeader(buffer, previousKey), o.mutations[index].Key
		if len(o.segments) > 0 {
			buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, o.placements[index].segmentNumber), o.placements[index].offset)
		}
	}
	return buffer
}

func readWriteOperation(reader *wire.Reader, isInsert bool) *writeOperation {
	o := &writeOperation{isInsert: isInsert}
	copy(o.id[:], reader.Raw(len(o.id)))
	o.bucket, o.modifiedAt, o.modifiedBefore = reader.Text(), int64(reader.Uvarint()), int64(reader.Uvarint())
	o.segments = readSlice(reader, readSegmentRecord)
	o.mutations = make([]protocol.Mutation, reader.Count())
	previousKey := ""
	for index := range o.mutations {
		o.mutations[index].ReadHeader(reader, previousKey)
		previousKey = o.mutations[index].Key
		if len(o.segments) > 0 {
			o.placements = append(o.placements, placement{segmentNumber: reader.Int(len(o.segments)), offset: int(reader.Uvarint())})
		}
	}
	return o
}

// move relocates one tile, if it is still at source.
type move struct {
	key    tile.RoutingKey
	source location
	// offset is in the target segment, or in the operation's payload.
	offset int
}

// relocateOperation moves tiles into the target segment, or into its own payload if target is zero.
type relocateOperation struct {
	cause  device.Cause
	target chunkstore.SegmentID
	// added has the target's record in the first operation for that target.
	added []segmentRecord
	moves []move

	cells []*cell
}

func (o *relocateOperation) append(buffer []byte) []byte {
	buffer = appendSlice(o.target.Append(append(buffer, relocateKind, byte(o.cause))), o.added)
	buffer = wire.AppendUvarint(buffer, len(o.moves))
	var previousKey tile.RoutingKey
	for _, moved := range o.moves {
		buffer, previousKey = wire.AppendKey(buffer, previousKey, moved.key), moved.key
		buffer = wire.AppendUvarint(moved.source.append(buffer), moved.offset)
	}
	return buffer
}

func readRelocateOperation(reader *wire.Reader) *relocateOperation {
	o := &relocateOperation{cause: device.Cause(reader.Byte()), target: chunkstore.ReadSegmentID(reader)}
	o.added = readSlice(reader, readSegmentRecord)
	previousKey := ""
	o.moves = readSlice(reader, func(reader *wire.Reader) move {
		previousKey = reader.Key(previousKey)
		return move{key: tile.RoutingKey(previousKey), source: readLocation(reader), offset: int(reader.Uvarint())}
	})
	return o
}

// replaceChunksOperation sets the layout of a repaired segment.
type replaceChunksOperation struct {
	layout *segment.Layout
}

func (o *replaceChunksOperation) append(buffer []byte) []byte {
	return o.layout.Append(append(buffer, replaceChunksKind))
}

// removeSegmentsOperation forgets segments without live tiles, whose chunks have been freed.
type removeSegmentsOperation struct {
	ids []chunkstore.SegmentID
}

func (o *removeSegmentsOperation) append(buffer []byte) []byte {
	return appendSlice(append(buffer, removeSegmentsKind), o.ids)
}

// catalogOperation adds catalog records, or removes those that were added before generation.
type catalogOperation struct {
	isRemoval  bool
	generation protocol.Fence
	keys       []tile.RoutingKey

	cells []*cell
}

func (o *catalogOperation) append(buffer []byte) []byte {
	return appendRoutingKeys(o.generation.Append(wire.AppendBool(append(buffer, catalogKind), o.isRemoval)), o.keys)
}

func readCatalogOperation(reader *wire.Reader) *catalogOperation {
	return &catalogOperation{isRemoval: reader.Bool(), generation: protocol.ReadFence(reader), keys: readRoutingKeys(reader)}
}
