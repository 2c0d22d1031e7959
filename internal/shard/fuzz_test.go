package shard

import (
	"bytes"
	"testing"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/protocol"
	"stripeseal/internal/segment"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

// listSampleOperations returns one operation of each kind.
func listSampleOperations() []operation {
	id := chunkstore.SegmentID{Shard: 1, WriteID: chunkstore.WriteID{Term: 2, Sequence: 3}}
	key, fence := tile.NewRoutingKey("bucket", "slide/1/0_0"), protocol.Fence{Term: 2, Index: 9}
	record := segmentRecord{firstKey: key, lastKey: key, layout: &segment.Layout{
		ID: id, Geometry: segment.Geometry{DataCount: 3, ParityCount: 2}, ChunkDataSize: 4032, TileBytes: 9000, DirectorySize: 40, Chunks: make([]segment.Chunk, 5),
	}}
	return []operation{
		&writeOperation{
			bucket: "bucket", modifiedAt: 1, segments: []segmentRecord{record}, placements: []placement{{segmentNumber: 1}},
			mutations: []protocol.Mutation{{Kind: protocol.MutationPut, Key: "slide/1/0_0", Info: tile.Info{Size: 9000}}},
		},
		&writeOperation{bucket: "bucket", isInsert: true, mutations: []protocol.Mutation{{Kind: protocol.MutationPut, Key: "slide/1/0_0"}}},
		&relocateOperation{target: id, added: []segmentRecord{record}, moves: []move{{key: key, source: location{payloadIndex: 4}}}},
		&mapVersionOperation{version: 7},
		&replaceChunksOperation{layout: record.layout},
		&removeSegmentsOperation{ids: []chunkstore.SegmentID{id}},
		&catalogOperation{generation: fence, keys: []tile.RoutingKey{tile.NewCatalogKey("bucket", "slide/")}},
		&splitOperation{step: stepHandOff, target: lineage{keys: tile.Range{End: key}, attempt: fence}, loans: []loan{{segment: id, borrower: 2, bytes: 9}}},
		&importOperation{
			attempt: fence, sequence: 1, segments: []segmentRecord{record},
			records: []importedRecord{{key: key, exists: true, entry: indexEntry{location: location{segment: id}, info: tile.Info{Size: 9000}}}},
		},
		&prefixDeleteOperation{key: tile.NewCatalogKey("bucket", "slide/")},
	}
}

func encodeCommand(decoded command) []byte {
	encoded := appendCommandHeader(nil, decoded.version, decoded.position)
	for index, included := range decoded.operations {
		encoded = appendOperation(encoded, included.append(wire.AppendUvarint(nil, decoded.payloadSizes[index])))
	}
	return encoded
}

// FuzzDecodeCommand requires that a log entry is refused, or has an encoding that decodes to itself.
func FuzzDecodeCommand(f *testing.F) {
	for _, sample := range listSampleOperations() {
		for _, version := range []byte{unframedCommandVersion, framedCommandVersion} {
			encoded := encodeCommand(command{version: version, operations: []operation{sample}, payloadSizes: []int{0}})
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

// FuzzDecodeRequests requires that no request between nodes, and no stored record, causes a panic.
func FuzzDecodeRequests(f *testing.F) {
	for _, sample := range listSampleOperations() {
		f.Add(sample.append(nil))
	}
	f.Fuzz(func(_ *testing.T, input []byte) {
		for _, request := range []interface{ Decode(reader *wire.Reader) }{
			&catalogChange{}, &splitOperation{}, &importOperation{}, &orphanQuery{}, &layoutQuery{},
		} {
			request.Decode(wire.NewReader(input))
		}
		_, _ = decodeIndexEntry(input)
		new(totals).read(wire.NewReader(input))
		(&storedResults{results: map[uint64]writeResult{}}).readRecord(wire.NewReader(input))
	})
}
