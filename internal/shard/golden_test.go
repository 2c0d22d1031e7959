package shard

import (
	"bytes"
	"fmt"
	"testing"

	"stripeseal/internal/golden"
	"stripeseal/internal/kv"
	"stripeseal/internal/protocol"
	"stripeseal/internal/replication"
	"stripeseal/internal/sched"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

func TestGoldenOperations(t *testing.T) {
	sampleCounts := map[byte]int{}
	for _, sample := range append(listSampleOperations(), &inheritBudgetOperation{sealedLiveBytes: 9000}, &growLoansOperation{loans: []loan{{borrower: 2, bytes: 9}}}) {
		encoded := sample.append(nil)
		sampleCounts[encoded[0]]++
		recorded := golden.Check(t, fmt.Sprintf("operation-%d-%d", encoded[0], sampleCounts[encoded[0]]), encoded)
		reader := wire.NewReader(recorded)
		if decoded := readOperation(reader); reader.Err() != nil || reader.Len() > 0 || !bytes.Equal(decoded.append(nil), recorded) {
			t.Errorf("the recorded %T does not decode to itself: %v", sample, reader.Err())
		}
	}
	for kind := range 256 {
		if readOperation(wire.NewReader([]byte{byte(kind)})) != nil && sampleCounts[byte(kind)] == 0 {
			t.Errorf("listSampleOperations has no operation of kind %d", kind)
		}
	}
}

func TestGoldenCommands(t *testing.T) {
	for _, version := range []byte{unframedCommandVersion, framedCommandVersion} {
		recorded := golden.Check(t, fmt.Sprint("command-", version), encodeCommand(command{
			version: version, position: protocol.Fence{Term: 2, Index: 9}, operations: listSampleOperations()[:2], payloadSizes: []int{0, 300},
		}))
		if decoded, err := decodeCommand(recorded); err != nil || !bytes.Equal(encodeCommand(decoded), recorded) {
			t.Errorf("the recorded command of version %d does not decode to itself: %v", version, err)
		}
	}
}

func TestCommandOfALaterLevelIsRefused(t *testing.T) {
	known := (&mapVersionOperation{version: 7}).append([]byte{0})
	for name, encoded := range map[string][]byte{
		"version": appendCommandHeader(nil, framedCommandVersion+1, protocol.Fence{}),
		"kind":    appendOperation(appendCommandHeader(nil, framedCommandVersion, protocol.Fence{}), []byte{0, 0xff}),
		"field":   appendOperation(appendCommandHeader(nil, framedCommandVersion, protocol.Fence{}), append(known, 1)),
	} {
		if _, err := decodeCommand(encoded); err == nil {
			t.Errorf("a command with an unknown %s was decoded", name)
		}
	}
}

// TestGoldenRecords applies operations of feature level 1, whose stored records must never change.
func TestGoldenRecords(t *testing.T) {
	store := kv.NewMemory().Attach(sched.Real{})
	machine := &stateMachine{service: &Service{Config: Config{Scheduler: sched.Real{}, Store: store}}, id: 1, replica: fillReplica{}}
	if _, err := machine.Load(0); err != nil {
		t.Fatal(err)
	}
	put := func(key string) protocol.Mutation {
		return protocol.Mutation{Kind: protocol.MutationPut, Key: key, Info: tile.Info{Size: 100, Checksum: 5, MD5: [16]byte{6}, Attributes: []byte{0x40}}}
	}
	direct := listSampleOperations()[0].(*writeOperation)
	for index, applied := range []operation{
		&catalogOperation{keys: []tile.RoutingKey{tile.NewCatalogKey("bucket", "slide/")}},
		direct,
		&writeOperation{id: protocol.RequestID{1}, bucket: "bucket", modifiedAt: 2, mutations: []protocol.Mutation{put("slide/1/0_1"), put("slide/1/0_2")}},
		&writeOperation{id: protocol.RequestID{2}, bucket: "bucket", modifiedAt: 3, mutations: []protocol.Mutation{{Kind: protocol.MutationDelete, Key: "slide/1/0_1"}}},
		&mapVersionOperation{version: 7},
		&splitOperation{step: stepHandOff, target: lineage{keys: tile.Range{End: "\xff"}, peer: 2}, loans: []loan{{segment: direct.segments[0].layout.ID, borrower: 2, bytes: 9}}},
	} {
		entry := replication.Entry{Index: uint64(index + 1)}
		if index == 2 {
			entry.Payload = replication.PayloadRef{Term: 2, Index: entry.Index, Size: 200, Checksum: 8}
		}
		entry.Command = encodeCommand(command{
			version: unframedCommandVersion, position: protocol.Fence{Term: 2, Index: entry.Index}, operations: []operation{applied}, payloadSizes: []int{entry.Payload.Size},
		})
		if err := machine.Apply([]replication.Entry{entry}, store.NewBatch()); err != nil {
			t.Fatal(err)
		}
	}
	iterator, err := store.NewIterator(getShardSpan(1))
	if err != nil {
		t.Fatal(err)
	}
	defer iterator.Close()
	recordsByKind := map[byte][]byte{}
	for isValid := iterator.SeekGE(getShardSpan(1).Start); isValid; isValid = iterator.Next() {
		kind := iterator.Key()[len(getRecordKey(1, 0))-1]
		recordsByKind[kind] = wire.AppendBytes(wire.AppendBytes(recordsByKind[kind], iterator.Key()), iterator.Value())
	}
	if len(recordsByKind) != len("glpqtuxyz") {
		t.Errorf("the operations have stored %d kinds of record", len(recordsByKind))
	}
	for kind, records := range recordsByKind {
		golden.Check(t, fmt.Sprintf("records-%c", kind), records)
	}
}
