package state

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/kv"
)

// A checkpoint has the index entries of staged tiles, but not the records of their payloads. An outdated copy of the
// shard may have those. Its leader then marks only the tiles as lost whose payloads cannot be decoded.

// restoredTile is a staged tile whose payload has a record.
type restoredTile struct {
	payloadIndex uint64
	size         int
}

// visitPayloadRecords visits the records in ascending order. record is valid only during the call.
func visitPayloadRecords(shard clustermap.ShardID, store kv.Reader, visit func(index uint64, record []byte)) error {
	span := kv.Span{Start: codec.GetRecordKey(shard, codec.PayloadRecordKind), End: codec.GetRecordKey(shard, codec.PayloadRecordKind+1)}
	iterator, err := store.NewIterator(span)
	if err != nil {
		return err
	}
	for isValid := iterator.SeekGE(span.Start); isValid; isValid = iterator.Next() {
		visit(binary.BigEndian.Uint64(iterator.Key()[codec.RecordKeyPrefixLength:]), iterator.Value())
	}
	return iterator.Close()
}

// LoadPayloadRecords may precede Restore. The copy in store must be of the checkpoint's shard and generation,
// so that an index means the same entry in both.
func (r *Restorer) LoadPayloadRecords(store kv.Reader) error {
	r.payloadRecords, r.stagedTiles = map[uint64][]byte{}, map[string]restoredTile{}
	return visitPayloadRecords(r.Target.ID, store, func(index uint64, record []byte) { r.payloadRecords[index] = slices.Clone(record) })
}

// restorePayloads follows the last index record.
func (r *Restorer) restorePayloads() error {
	liveBytes, liveCounts := map[uint64]int{}, map[uint64]int{}
	for _, staged := range r.stagedTiles {
		liveBytes[staged.payloadIndex] += staged.size
		liveCounts[staged.payloadIndex]++
	}
	for _, index := range slices.Sorted(maps.Keys(liveCounts)) {
		usage := wire.AppendUvarint(wire.AppendUvarint([]byte{codec.RecordVersion1}, liveBytes[index]), liveCounts[index])
		err := errors.Join(
			r.Put(codec.GetPayloadKey(r.Target.ID, codec.PayloadRecordKind, index), r.payloadRecords[index]),
			r.Put(codec.GetPayloadKey(r.Target.ID, codec.PayloadUsageRecordKind, index), usage))
		if err != nil {
			return err
		}
	}
	return nil
}
