package changelog

import (
	"encoding/binary"
	"errors"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/kv"
)

// recordSequence is the records of one kind in one shard, whose keys are numbers.
type recordSequence struct {
	store kv.Store
	id    clustermap.ShardID
	kind  byte
}

func (s recordSequence) getKey(number uint64) []byte {
	return codec.GetPayloadKey(s.id, s.kind, number)
}

// deleteRange removes the records from start up to but excluding end.
func (s recordSequence) deleteRange(batch kv.Batch, start, end uint64) {
	batch.DeleteSpan(kv.Span{Start: s.getKey(start), End: s.getKey(end)})
}

// visitRange decodes the records from start up to but excluding end. decode returns whether to continue.
func (s recordSequence) visitRange(start, end uint64, decode func(number uint64, reader *wire.Reader) bool) error {
	if start >= end {
		return nil
	}
	span := kv.Span{Start: s.getKey(start), End: s.getKey(end)}
	iterator, err := s.store.NewIterator(span)
	if err != nil {
		return err
	}
	for isValid := iterator.SeekGE(span.Start); isValid && err == nil; isValid = isValid && iterator.Next() {
		number := binary.BigEndian.Uint64(iterator.Key()[codec.RecordKeyPrefixLength:])
		err = codec.DecodeRecord(s.kind, iterator.Value(), func(reader *wire.Reader) { isValid = decode(number, reader) })
	}
	return errors.Join(err, iterator.Close())
}
