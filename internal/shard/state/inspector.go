package state

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/kv"
	"stripeseal/internal/replication"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/wire"
)

// Inspector is the replication.StateInspector of shards.
type Inspector struct{}

// FindLatestTime implements replication.StateInspector.
func (Inspector) FindLatestTime(entries []replication.Entry) time.Time {
	for _, entry := range slices.Backward(entries) {
		command, err := decodeCommand(entry.Command)
		for _, operation := range slices.Backward(command.Operations) {
			if write, isWrite := operation.(*WriteOperation); err == nil && isWrite && write.ModifiedAt > 0 {
				return time.UnixMilli(write.ModifiedAt)
			}
		}
	}
	return time.Time{}
}

// ListPayloads implements replication.StateInspector.
func (Inspector) ListPayloads(shard clustermap.ShardID, store kv.Reader) (indexes []uint64, err error) {
	span := kv.Span{Start: codec.GetRecordKey(shard, codec.PayloadRecordKind), End: codec.GetRecordKey(shard, codec.PayloadRecordKind+1)}
	iterator, err := store.NewIterator(span)
	if err != nil {
		return nil, err
	}
	for isValid := iterator.SeekGE(span.Start); isValid; isValid = iterator.Next() {
		indexes = append(indexes, binary.BigEndian.Uint64(iterator.Key()[codec.RecordKeyPrefixLength:]))
	}
	return indexes, iterator.Close()
}

// SummarizeRange implements replication.StateInspector.
func (Inspector) SummarizeRange(shard clustermap.Shard, store kv.Reader, unapplied []replication.Entry) (*replication.RangeSummary, error) {
	iterator, err := store.NewIterator(codec.GetShardSpan(shard.ID))
	if err != nil {
		return nil, err
	}
	current := RangeState{Keys: shard.Range}
	value, isStored := iterator.Find(codec.GetRecordKey(shard.ID, codec.RangeStateRecordKind))
	if isStored {
		err = codec.DecodeVersioned("range state", value, func(reader *wire.Reader) { current = readRangeState(reader) })
	}
	if err := errors.Join(err, iterator.Close()); err != nil {
		return nil, err
	}
	for _, entry := range unapplied {
		command, err := decodeCommand(entry.Command)
		if err != nil {
			return nil, err
		}
		for _, operation := range command.Operations {
			if step, isSplit := operation.(*SplitOperation); isSplit {
				next := step.getNextRangeState(current)
				current, isStored = next, isStored || next != current
			}
		}
	}
	return &replication.RangeSummary{Keys: current.Keys, IsActivated: isStored && current.Phase != PhaseImporting}, nil
}
