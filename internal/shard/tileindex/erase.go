package tileindex

import (
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/kv"
)

// GetErasePattern returns the pattern of the entries and catalog records in shard id that keys selects. keys is
// from tile.NewRoutingPrefixSet.
func GetErasePattern(id clustermap.ShardID, keys tile.PrefixSet) *kv.KeyPattern {
	groupLength := codec.RecordKeyPrefixLength + len(tile.NewRoutingKey("", "").GetHashPrefix())
	return &kv.KeyPattern{
		Span: getIndexSpan(id, AllKeys), GroupLength: groupLength, Prefixes: keys, Excluded: getHistorySpan(id),
	}
}

// getHistorySpan returns the span of the write history, which can be large and holds only hashes of keys.
func getHistorySpan(id clustermap.ShardID) kv.Span {
	return kv.Span{
		Start: codec.GetRecordKey(id, codec.HistoryRecordKind), End: codec.GetRecordKey(id, codec.HistoryRecordKind+1),
	}
}
