package state

import (
	"errors"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/kv"
	"stripeseal/internal/replication"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/wire"
)

// SummarizeRange is the replication.RangeSummarizer of shards.
func SummarizeRange(shard clustermap.Shard, store kv.Reader, unapplied []replication.Entry) (*replication.RangeSummary, error) {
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
