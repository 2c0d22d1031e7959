package state

import (
	"crypto/md5"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/shard/writehistory"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/transport/protocol"
)

// Operation is one deterministic change to a shard's state.
type Operation interface {
	// Append appends the operation's kind and fields.
	Append(buffer []byte) []byte
	// loadRecords registers the index records that apply reads or writes.
	loadRecords(records *tileindex.Update)
	apply(change *applyContext) WriteResult
}

// SegmentRecord is the immutable description of a segment.
type SegmentRecord struct {
	Layout   *segment.Layout
	FirstKey tile.RoutingKey
	LastKey  tile.RoutingKey
}

// Append appends the encoding of the record.
func (r SegmentRecord) Append(buffer []byte) []byte {
	return wire.AppendKey(wire.AppendBytes(r.Layout.Append(buffer), r.FirstKey), r.FirstKey, r.LastKey)
}

func readSegmentRecord(reader *wire.Reader) SegmentRecord {
	record := SegmentRecord{Layout: segment.ReadLayout(reader), FirstKey: tile.RoutingKey(reader.Text())}
	record.LastKey = tile.RoutingKey(reader.Key(string(record.FirstKey)))
	return record
}

// Placement is where a direct seal has stored a put. The zero value stages the put.
type Placement struct {
	// SegmentNumber counts from 1 in WriteOperation.segments.
	SegmentNumber int
	Offset        int
	Trailer       tileindex.Trailer
}

// WriteOperation is one client request. Its payload is the contents of its staged puts, in order.
type WriteOperation struct {
	ID         protocol.RequestID
	Bucket     string
	ModifiedAt int64
	// ModifiedBefore, unless zero, limits deletes to the tiles that are older.
	ModifiedBefore int64
	Mutations      []protocol.Mutation
	Segments       []SegmentRecord
	// Placements has one element for each mutation if there are segments.
	Placements []Placement
	// IsInsert means that none of the keys exists before the write. See insert.go.
	IsInsert bool
	// With HasOrigin, which needs feature level 3, Origin and SliceEnd are logged.
	HasOrigin bool
	Origin    writehistory.Origin
	// SliceEnd is empty, unless the write is a slice of a prefix delete. It becomes part of the result.
	SliceEnd []byte
	// DeletedBlocks has the last keys of blocks of one slide, all of whose tiles are deleted. It needs feature level 3.
	DeletedBlocks []tile.RoutingKey
	// Versioning is nil unless the bucket has an undelete period. DeletedBlocks are then retained.
	Versioning *Versioning
	// IsDetached means that nothing refers to the request's body once the write is submitted.
	IsDetached bool

	Records []*tileindex.Record
	// replaced is set by apply. It is nil if none of the keys existed.
	replaced []ReplacedTile
}

// ReplacedTile is what a condition can see of the tile that a mutation has replaced.
type ReplacedTile struct {
	// MD5 is unknown if IsIndexed.
	Exists, IsIndexed bool
	MD5               [md5.Size]byte
}

// noteReplaced precedes the effects of the write.
func (o *WriteOperation) noteReplaced() {
	for index, target := range o.Records {
		if target.Exists && o.replaced == nil {
			o.replaced = make([]ReplacedTile, len(o.Records))
		}
		if target.Exists {
			o.replaced[index] = ReplacedTile{Exists: true, IsIndexed: target.Entry.IsIndexed(), MD5: target.Entry.Info.MD5}
		}
	}
}

// GetReplaced returns the tile that the key of the mutation at index had before the applied write.
func (o *WriteOperation) GetReplaced(index int) ReplacedTile {
	if o.replaced == nil {
		return ReplacedTile{}
	}
	return o.replaced[index]
}

// GetPlacement returns that of the mutation at index.
func (o *WriteOperation) GetPlacement(index int) Placement {
	if len(o.Segments) == 0 {
		return Placement{}
	}
	return o.Placements[index]
}

// Append implements Operation.
func (o *WriteOperation) Append(buffer []byte) []byte {
	if len(o.DeletedBlocks) > 0 {
		buffer = codec.AppendRoutingKeys(append(buffer, slideDeleteKind), o.DeletedBlocks)
	}
	if o.Versioning != nil {
		buffer = o.Versioning.append(buffer)
	}
	kind := byte(writeKind)
	switch {
	case o.HasOrigin && o.IsInsert:
		kind = insertWithOriginKind
	case o.HasOrigin:
		kind = writeWithOriginKind
	case o.IsInsert:
		kind = insertKind
	}
	buffer = wire.AppendBytes(append(append(buffer, kind), o.ID[:]...), o.Bucket)
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, o.ModifiedAt), o.ModifiedBefore)
	buffer = wire.AppendUvarint(codec.AppendSlice(buffer, o.Segments), len(o.Mutations))
	previousKey := ""
	for index := range o.Mutations {
		buffer, previousKey = o.Mutations[index].AppendHeader(buffer, previousKey), o.Mutations[index].Key
		if len(o.Segments) > 0 {
			placed := o.Placements[index]
			buffer = tileindex.AppendOffset(wire.AppendUvarint(buffer, placed.SegmentNumber), placed.Offset, placed.Trailer)
		}
	}
	if o.HasOrigin {
		buffer = wire.AppendBytes(o.Origin.Append(buffer), o.SliceEnd)
	}
	return buffer
}

func readWriteOperation(reader *wire.Reader, kind byte) *WriteOperation {
	o := &WriteOperation{IsInsert: kind == insertKind || kind == insertWithOriginKind}
	copy(o.ID[:], reader.Raw(len(o.ID)))
	o.Bucket, o.ModifiedAt, o.ModifiedBefore = reader.Text(), int64(reader.Uvarint()), int64(reader.Uvarint())
	o.Segments = codec.ReadSlice(reader, readSegmentRecord)
	o.Mutations = make([]protocol.Mutation, reader.Count())
	previousKey := ""
	for index := range o.Mutations {
		o.Mutations[index].ReadHeader(reader, previousKey)
		previousKey = o.Mutations[index].Key
		if len(o.Segments) > 0 {
			placed := Placement{SegmentNumber: reader.Int(len(o.Segments))}
			placed.Offset, placed.Trailer = tileindex.ReadOffset(reader)
			o.Placements = append(o.Placements, placed)
		}
	}
	if kind == writeWithOriginKind || kind == insertWithOriginKind {
		o.HasOrigin, o.Origin, o.SliceEnd = true, writehistory.ReadOrigin(reader), append([]byte(nil), reader.Bytes()...)
	}
	return o
}

// Move relocates one tile, if it is still at source.
type Move struct {
	Key    tile.RoutingKey
	Source tileindex.Location
	// Offset is in the target segment, or in the operation's payload.
	Offset int
	// TrailerHash is the HashFields of Trailer for the tile as it was written.
	Trailer     tileindex.Trailer
	TrailerHash uint32
}

// RelocateOperation moves tiles into the target segment, or into its own payload if target is zero.
type RelocateOperation struct {
	Cause  device.Cause
	Target chunkstore.SegmentID
	// Added has the target's record in the first operation for that target.
	Added []SegmentRecord
	Moves []Move

	records []*tileindex.Record
}

// Append implements Operation.
func (o *RelocateOperation) Append(buffer []byte) []byte {
	buffer = codec.AppendSlice(o.Target.Append(append(buffer, relocateKind, byte(o.Cause))), o.Added)
	buffer = wire.AppendUvarint(buffer, len(o.Moves))
	var previousKey tile.RoutingKey
	for _, moved := range o.Moves {
		buffer, previousKey = wire.AppendKey(buffer, previousKey, moved.Key), moved.Key
		buffer = tileindex.AppendOffset(moved.Source.Append(buffer), moved.Offset, moved.Trailer)
		if moved.Trailer.IsUsable() {
			buffer = wire.AppendUint32(buffer, moved.TrailerHash)
		}
	}
	return buffer
}

func readRelocateOperation(reader *wire.Reader) *RelocateOperation {
	o := &RelocateOperation{Cause: device.Cause(reader.Byte()), Target: chunkstore.ReadSegmentID(reader)}
	o.Added = codec.ReadSlice(reader, readSegmentRecord)
	previousKey := ""
	o.Moves = codec.ReadSlice(reader, func(reader *wire.Reader) Move {
		previousKey = reader.Key(previousKey)
		moved := Move{Key: tile.RoutingKey(previousKey), Source: tileindex.ReadLocation(reader)}
		if moved.Offset, moved.Trailer = tileindex.ReadOffset(reader); moved.Trailer.IsUsable() {
			moved.TrailerHash = reader.Uint32()
		}
		return moved
	})
	return o
}

// ReplaceChunksOperation sets the layout of a repaired segment.
type ReplaceChunksOperation struct {
	Layout *segment.Layout
}

// Append implements Operation.
func (o *ReplaceChunksOperation) Append(buffer []byte) []byte {
	return o.Layout.Append(append(buffer, replaceChunksKind))
}

// RemoveSegmentsOperation forgets segments without live tiles, whose chunks have been freed.
type RemoveSegmentsOperation struct {
	IDs []chunkstore.SegmentID
}

// Append implements Operation.
func (o *RemoveSegmentsOperation) Append(buffer []byte) []byte {
	return codec.AppendSlice(append(buffer, removeSegmentsKind), o.IDs)
}

// CatalogOperation adds catalog records, or removes those that were added before generation.
type CatalogOperation struct {
	IsRemoval  bool
	Generation codec.CatalogGeneration
	Keys       []tile.RoutingKey

	records []*tileindex.Record
}

// Append implements Operation.
func (o *CatalogOperation) Append(buffer []byte) []byte {
	return codec.AppendRoutingKeys(o.Generation.Append(wire.AppendBool(append(buffer, CatalogKind), o.IsRemoval)), o.Keys)
}

// ReadCatalogOperation reads the fields that follow the kind.
func ReadCatalogOperation(reader *wire.Reader) *CatalogOperation {
	return &CatalogOperation{IsRemoval: reader.Bool(), Generation: codec.CatalogGeneration(protocol.ReadFence(reader)), Keys: codec.ReadRoutingKeys(reader)}
}

// MapVersionOperation raises the least version of the map with which a leader may accept a put.
type MapVersionOperation struct{ Version uint64 }

// Append implements Operation.
func (o *MapVersionOperation) Append(buffer []byte) []byte {
	return wire.AppendUvarint(append(buffer, mapVersionKind), o.Version)
}

func (o *MapVersionOperation) loadRecords(*tileindex.Update) {}

func (o *MapVersionOperation) apply(c *applyContext) WriteResult {
	c.totals.MinMapVersion = max(c.totals.MinMapVersion, o.Version)
	return WriteResult{}
}

// PrefixDeleteOperation puts a prefix delete into the write history.
type PrefixDeleteOperation struct {
	// Key is the catalog key of the prefix.
	Key tile.RoutingKey
}

// Append implements Operation.
func (o *PrefixDeleteOperation) Append(buffer []byte) []byte {
	return wire.AppendBytes(append(buffer, prefixDeleteKind), o.Key)
}

func (o *PrefixDeleteOperation) loadRecords(*tileindex.Update) {}

func (o *PrefixDeleteOperation) apply(*applyContext) WriteResult { return WriteResult{} }

// DetachStagedData copies the puts that have no placement, which the payload cache will retain.
func (o *WriteOperation) DetachStagedData() {
	for index := range o.Mutations {
		// The audit log reads the attributes after the request's body has been recycled.
		o.Mutations[index].Info.Attributes = slices.Clone(o.Mutations[index].Info.Attributes)
		if o.GetPlacement(index).SegmentNumber == 0 {
			o.Mutations[index].Data = slices.Clone(o.Mutations[index].Data)
		}
	}
}

// redactedKey replaces the first and last key in the record of a dead segment.
var redactedKey = tile.NewRoutingKey("", "")

// PlanRedaction returns the operation that removes the keys from the records of dead segments. A
// relocation without moves replaces the records that it adds, in every release.
func PlanRedaction(records []SegmentRecord) *RelocateOperation {
	redaction := &RelocateOperation{Cause: device.CausePurge}
	for _, record := range records {
		if record.FirstKey != redactedKey {
			redaction.Added = append(redaction.Added, SegmentRecord{Layout: record.Layout, FirstKey: redactedKey, LastKey: redactedKey})
		}
	}
	return redaction
}
