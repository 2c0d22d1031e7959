package state

import (
	"errors"
	"slices"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/transport/protocol"
)

// Inspector is the replication.StateInspector of shards.
type Inspector struct{ LegalHolds *clustermap.LegalHolds }

// FindHeldChange implements replication.StateInspector. It takes every condition for true.
func (i Inspector) FindHeldChange(shard clustermap.ShardID, store kv.Reader, unapplied []replication.Entry, commit uint64) (index uint64, err error) {
	readErr := tileindex.ReadStore(store, shard, tileindex.AllKeys, func(stored *tileindex.Reader) {
		index, err = i.findHeldChange(stored, unapplied, commit)
	})
	return index, errors.Join(err, readErr)
}

func (i Inspector) findHeldChange(stored *tileindex.Reader, unapplied []replication.Entry, commit uint64) (uint64, error) {
	isPut := map[tile.RoutingKey]bool{}
	changesHeldTile := func(operation Operation) (isChanged bool) {
		write, isWrite := operation.(*WriteOperation)
		if !isWrite {
			return false
		}
		// The write may be from before the retention, and its tiles' age is not known here.
		hasRetention := i.LegalHolds.GetPolicy(write.Bucket).Retention != 0 && !tile.IsInternalBucket(write.Bucket)
		if len(write.DeletedBlocks) > 0 {
			isChanged = hasRetention || i.LegalHolds.FindOverlap(write.DeletedBlocks[0].GetLocality().Split()) != nil
		}
		for _, mutation := range write.Mutations {
			if hasRetention || i.LegalHolds.Find(write.Bucket, mutation.Key) != nil {
				key := tile.NewRoutingKey(write.Bucket, mutation.Key)
				isStored := stored.HasKey(key)
				// The retention of an entry may be shorter than the present one, and does not stand for a hold.
				isProtected := mutation.Protection != protocol.ProtectionNone && mutation.Protection != protocol.ProtectionRetention
				isChanged = isChanged || !isProtected && (isStored || isPut[key])
				isPut[key] = isPut[key] || mutation.Kind == protocol.MutationPut
			}
		}
		return isChanged
	}
	for _, entry := range unapplied {
		command, err := decodeCommand(entry.Command)
		if err != nil {
			return 0, err
		}
		for _, operation := range command.Operations {
			if changesHeldTile(operation) && entry.Index > commit {
				return entry.Index, nil
			}
		}
	}
	return 0, nil
}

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
	err = visitPayloadRecords(shard, store, func(index uint64, _ []byte) { indexes = append(indexes, index) })
	return indexes, err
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
		err = codec.DecodeRecord(codec.RangeStateRecordKind, value, func(reader *wire.Reader) { current = readRangeState(reader) })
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
