package state

import (
	"bytes"
	"testing"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/shard/writehistory"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/transport/protocol"
)

// listSampleOperations returns one operation of each kind.
func listSampleOperations() []Operation {
	id := chunkstore.SegmentID{Shard: 1, WriteID: chunkstore.WriteID{Term: 2, Sequence: 3}}
	key, fence := tile.NewRoutingKey("bucket", "slide/1/0_0"), protocol.Fence{Term: 2, Index: 9}
	record := SegmentRecord{FirstKey: key, LastKey: key, Layout: &segment.Layout{
		ID: id, Geometry: segment.Geometry{DataCount: 3, ParityCount: 2}, ChunkDataSize: 4032, TileBytes: 9000, DirectorySize: 40, Chunks: make([]segment.Chunk, 5),
	}}
	return []Operation{
		&WriteOperation{
			Bucket: "bucket", ModifiedAt: 1, Segments: []SegmentRecord{record}, Placements: []Placement{{SegmentNumber: 1}},
			Mutations: []protocol.Mutation{{Kind: protocol.MutationPut, Key: "slide/1/0_0", Info: tile.Info{Size: 9000}}},
		},
		&WriteOperation{Bucket: "bucket", IsInsert: true, Mutations: []protocol.Mutation{{Kind: protocol.MutationPut, Key: "slide/1/0_0"}}},
		&RelocateOperation{Target: id, Added: []SegmentRecord{record}, Moves: []Move{{Key: key, Source: tileindex.Location{PayloadIndex: 4}}}},
		&MapVersionOperation{Version: 7},
		&ReplaceChunksOperation{Layout: record.Layout},
		&MoveChunksOperation{Layout: record.Layout},
		&WriteOperation{
			Bucket: "bucket", HasOrigin: true, SliceEnd: []byte("end"),
			Mutations: []protocol.Mutation{{Kind: protocol.MutationDelete, Key: "slide/1/0_0"}},
		},
		&WriteOperation{Bucket: "bucket", IsInsert: true, HasOrigin: true, Origin: writehistory.Origin{
			Age: time.Second, InvocationID: protocol.InvocationID{1, 15: 2}, CallHash: 3, ConnectionID: 4,
			SignatureAge: -time.Second, AgeCorrection: time.Minute, MayHaveWaited: true,
		}},
		&InheritHistoryOperation{Attempt: codec.SplitAttempt(fence), Records: make([]writehistory.Record, 1)},
		&RemoveSegmentsOperation{IDs: []chunkstore.SegmentID{id}},
		&CatalogOperation{Generation: codec.CatalogGeneration(fence), Keys: []tile.RoutingKey{tile.NewCatalogKey("bucket", "slide/")}},
		&SplitOperation{Step: StepHandOff, Target: RangeState{Keys: tile.Range{End: key}, Attempt: codec.SplitAttempt(fence)}, References: []SegmentReference{{Segment: id, ReferencingShard: 2, Bytes: 9}}},
		&ImportOperation{
			Attempt: codec.SplitAttempt(fence), Sequence: 1, Segments: []SegmentRecord{record},
			Export: tileindex.Export{Records: []tileindex.ExportedRecord{{Key: key, Exists: true, Entry: tileindex.Entry{Location: tileindex.Location{Segment: id}, Info: tile.Info{Size: 9000}}}}},
		},
		// This export has no slide and no record.
		&ImportOperation{Export: tileindex.ReadExport(wire.NewReader([]byte{1, 0, 2, 9, 0, 0, 0}), true)},
		&FeedOperation{PublishedIndex: 7},
		&SlideOperation{Work: tileindex.SlideMaintenance{
			Time: 1, MigratedCount: 2, Forgotten: []tile.RoutingKey{key.GetLocality()},
			Steps: []tileindex.PartitionStep{{Action: tileindex.ShrinkPartition, Locality: key.GetLocality(), Start: key, Count: 3}},
		}},
		&WriteOperation{
			Bucket: "bucket", HasOrigin: true, Versioning: &Versioning{ID: tileindex.NewVersionID(0, 2, 9), Holders: []string{tileindex.NewVersionID(0, 2, 8, 0)}},
			Mutations: []protocol.Mutation{{Kind: protocol.MutationPut, Key: "slide/1/0_0", IsBackdated: true, Info: tile.Info{Size: 9000, ModifiedAt: 1}}},
		},
		&TransferBudgetOperation{Bytes: 9000, IsDonor: true},
		&RemoveVersionsOperation{Keys: []tile.RoutingKey{tile.NewVersionKey(key, tileindex.NewVersionID(0, 2, 8, 0))}, Time: 5},
		&PrefixDeleteOperation{Key: tile.NewCatalogKey("bucket", "slide/")},
		&LoseOperation{Tiles: RelocateOperation{Moves: []Move{{Key: key, Source: tileindex.Location{PayloadIndex: 4}}}}},
	}
}

func encodeCommand(decoded Command) []byte {
	encoded := AppendCommandHeader(nil, decoded.version, decoded.Position)
	for index, included := range decoded.Operations {
		encoded = AppendOperation(encoded, included.Append(wire.AppendUvarint(nil, decoded.payloadSizes[index])))
	}
	return encoded
}

// FuzzDecodeCommand requires that a log entry is refused, or has an encoding that decodes to itself.
func FuzzDecodeCommand(f *testing.F) {
	for _, sample := range listSampleOperations() {
		for _, version := range []byte{unframedCommandVersion, framedCommandVersion} {
			encoded := encodeCommand(Command{version: version, Operations: []Operation{sample}, payloadSizes: []int{0}})
			if _, err := decodeCommand(encoded); err != nil {
				f.Fatalf("decode %T: %v", sample, err)
			}
			f.Add(encoded)
		}
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		decoded, err := decodeCommand(input)
		if err != nil {
			return
		}
		encoded := encodeCommand(decoded)
		if again, err := decodeCommand(encoded); err != nil || !bytes.Equal(encodeCommand(again), encoded) {
			t.Fatalf("the encoding %x of a decoded entry changes in a round trip; error: %v", encoded, err)
		}
	})
}

// FuzzDecodeRecords requires that no operation that nodes send, and no stored record, causes a panic.
func FuzzDecodeRecords(f *testing.F) {
	for _, sample := range listSampleOperations() {
		f.Add(sample.Append(nil))
	}
	f.Fuzz(func(_ *testing.T, input []byte) {
		for _, request := range []interface{ Decode(reader *wire.Reader) }{
			&SplitOperation{}, &ImportOperation{},
		} {
			request.Decode(wire.NewReader(input))
		}
		_, _ = tileindex.StoredRecord{Key: []byte("x"), Value: input}.Decode()
		new(Totals).read(wire.NewReader(input))
		_ = (&StoredResults{Results: map[uint64]WriteResult{}}).addRecord(input)
	})
}
