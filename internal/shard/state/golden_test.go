package state

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/testing/golden"
	"stripeseal/internal/transport/protocol"
)

func TestGoldenOperations(t *testing.T) {
	sampleCounts := map[byte]int{}
	for _, sample := range append(slices.Concat(listSampleOperations(), listCheckpointOperations(), listSlideIndexOperations(), listRetainedBlockOperations()), &InheritBudgetOperation{SealedLiveBytes: 9000}, &GrowReferencesOperation{References: []SegmentReference{{ReferencingShard: 2, Bytes: 9}}}) {
		encoded := sample.Append(nil)
		sampleCounts[encoded[0]]++
		recorded := golden.Check(t, fmt.Sprintf("operation-%d-%d", encoded[0], sampleCounts[encoded[0]]), encoded)
		reader := wire.NewReader(recorded)
		if decoded := ReadOperation(reader); reader.Err() != nil || reader.Len() > 0 || !bytes.Equal(decoded.Append(nil), recorded) {
			t.Errorf("the recorded %T does not decode to itself: %v", sample, reader.Err())
		}
	}
	for kind := range 256 {
		if ReadOperation(wire.NewReader([]byte{byte(kind)})) != nil && sampleCounts[byte(kind)] == 0 {
			t.Errorf("listSampleOperations has no operation of kind %d", kind)
		}
	}
}

func TestGoldenCommands(t *testing.T) {
	for _, version := range []byte{unframedCommandVersion, framedCommandVersion} {
		recorded := golden.Check(t, fmt.Sprint("command-", version), encodeCommand(Command{
			version: version, Position: protocol.Fence{Term: 2, Index: 9}, Operations: listSampleOperations()[:2], payloadSizes: []int{0, 300},
		}))
		if decoded, err := decodeCommand(recorded); err != nil || !bytes.Equal(encodeCommand(decoded), recorded) {
			t.Errorf("the recorded command of version %d does not decode to itself: %v", version, err)
		}
	}
}

func TestCommandOfALaterLevelIsRefused(t *testing.T) {
	known := (&MapVersionOperation{Version: 7}).Append([]byte{0})
	for name, encoded := range map[string][]byte{
		"version": AppendCommandHeader(nil, level4CommandVersion+1, protocol.Fence{}),
		"kind":    AppendOperation(AppendCommandHeader(nil, framedCommandVersion, protocol.Fence{}), []byte{0, 0xff}),
		"field":   AppendOperation(AppendCommandHeader(nil, framedCommandVersion, protocol.Fence{}), append(known, 1)),
	} {
		if _, err := decodeCommand(encoded); err == nil {
			t.Errorf("a command with an unknown %s was decoded", name)
		}
	}
}

// TestGoldenRecords applies operations of feature level 1, whose stored records must never change.
func TestGoldenRecords(t *testing.T) {
	store := kv.NewMemory().Attach(sched.Real{})
	machine := NewMachine(sched.Real{}, store, clustermap.Shard{ID: 1})
	if _, err := machine.Load(0); err != nil {
		t.Fatal(err)
	}
	put := func(key string) protocol.Mutation {
		return protocol.Mutation{Kind: protocol.MutationPut, Key: key, Info: tile.Info{Size: 100, Checksum: 5, MD5: [16]byte{6}, Attributes: []byte{0x40}}}
	}
	direct := listSampleOperations()[0].(*WriteOperation)
	for index, applied := range []Operation{
		&CatalogOperation{Keys: []tile.RoutingKey{tile.NewCatalogKey("bucket", "slide/")}},
		direct,
		&WriteOperation{ID: protocol.RequestID{1}, Bucket: "bucket", ModifiedAt: 2, Mutations: []protocol.Mutation{put("slide/1/0_1"), put("slide/1/0_2")}},
		&WriteOperation{ID: protocol.RequestID{2}, Bucket: "bucket", ModifiedAt: 3, Mutations: []protocol.Mutation{{Kind: protocol.MutationDelete, Key: "slide/1/0_1"}}},
		&MapVersionOperation{Version: 7},
		&SplitOperation{Step: StepHandOff, Target: RangeState{Keys: tile.Range{End: "\xff"}, Peer: 2}, References: []SegmentReference{{Segment: direct.Segments[0].Layout.ID, ReferencingShard: 2, Bytes: 9}}},
	} {
		entry := replication.Entry{Index: uint64(index + 1)}
		if index == 2 {
			entry.Payload = replication.PayloadRef{Term: 2, Index: entry.Index, Size: 200, Checksum: 8}
		}
		entry.Command = encodeCommand(Command{
			version: unframedCommandVersion, Position: protocol.Fence{Term: 2, Index: entry.Index}, Operations: []Operation{applied}, payloadSizes: []int{entry.Payload.Size},
		})
		if _, err := machine.Apply([]replication.Entry{entry}, store.NewBatch(), nil); err != nil {
			t.Fatal(err)
		}
	}
	iterator, err := store.NewIterator(codec.GetShardSpan(1))
	if err != nil {
		t.Fatal(err)
	}
	defer iterator.Close()
	recordsByKind := map[byte][]byte{}
	for isValid := iterator.SeekGE(codec.GetShardSpan(1).Start); isValid; isValid = iterator.Next() {
		kind := iterator.Key()[len(codec.GetRecordKey(1, 0))-1]
		recordsByKind[kind] = wire.AppendBytes(wire.AppendBytes(recordsByKind[kind], iterator.Key()), iterator.Value())
	}
	if len(recordsByKind) != len("glpqtuxyz~") {
		t.Errorf("the operations have stored %d kinds of record", len(recordsByKind))
	}
	for kind, records := range recordsByKind {
		golden.Check(t, fmt.Sprintf("records-%c", kind), records)
	}
}
