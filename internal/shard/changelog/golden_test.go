package changelog

import (
	"errors"
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/testing/golden"
	"stripeseal/internal/transport/protocol"
)

func TestGoldenFeedRecords(t *testing.T) {
	store := kv.NewMemory().Attach(sched.Real{})
	outbox, log, batch := NewOutbox(store, 1), NewLog(store, 1), store.NewBatch()
	if err := errors.Join(outbox.Load(0), log.Load()); err != nil {
		t.Fatal(err)
	}
	outbox.BeginApply(batch)
	for index, name := range []string{"s_files/0/0_0.jpeg", "s_files/_SUCCESS"} {
		key, stamp := tile.NewRoutingKey("bucket", name), tileindex.Stamp{Position: tileindex.Position{Index: 7}, Time: 1000}
		outbox.Add(tileindex.Change{Stamp: stamp, Slide: key.GetLocality(), Key: key, Flags: 1 << index})
	}
	outbox.WriteRecord()
	update := &Update{IsOpening: true, Publication: &Publication{Shard: 2, Term: 3, Number: 4, Record: Record{
		AppendedAt: 1001, Changes: protocol.Changes{
			{Bucket: "bucket", Slide: "s_files/", Event: protocol.EventCompleted, Time: 1000},
			{Bucket: "bucket", Slide: "flat/", Time: 999, Ranges: []protocol.KeyRange{{First: "flat/a", Last: "flat/b"}, {First: "flat/x"}}},
		},
	}}}
	log.Apply(batch, update)
	golden.Check(t, "update", wire.AppendCBOR(nil, update))
	if err := batch.Commit(); err != nil {
		t.Fatal(err)
	}
	span := codec.GetShardSpan(1)
	iterator, err := store.NewIterator(span)
	if err != nil {
		t.Fatal(err)
	}
	defer iterator.Close()
	var records []byte
	for isValid := iterator.SeekGE(span.Start); isValid; isValid = iterator.Next() {
		records = wire.AppendBytes(wire.AppendBytes(records, iterator.Key()), iterator.Value())
	}
	golden.Check(t, "records", records)
}
