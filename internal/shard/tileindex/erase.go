package tileindex

import (
	"bytes"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/kv"
)

// GetErasePattern returns the pattern of the entries, catalog records, blocks and versions in shard id that keys selects. keys
// is from tile.NewRoutingPrefixSet.
func GetErasePattern(id clustermap.ShardID, keys tile.PrefixSet) *kv.KeyPattern {
	groupLength := codec.RecordKeyPrefixLength + len(tile.NewRoutingKey("", "").GetHashPrefix())
	blocks := &kv.KeyPattern{Span: getBlockSpan(id), GroupLength: groupLength, Prefixes: keys}
	blocks.Following = &kv.KeyPattern{Span: getVersionSpan(id, AllKeys), GroupLength: groupLength, Prefixes: keys.ToVersionPrefixes()}
	retained := &kv.KeyPattern{Span: getRetainedSpan(id), GroupLength: groupLength, Prefixes: blocks.Following.Prefixes}
	blocks.Following.Following = retained
	// Any block of the locality in which a prefix ends may have selected keys.
	for _, prefix := range keys {
		bucket, key := (tile.NewRoutingKey("", "").GetHashPrefix() + tile.RoutingKey(prefix)).Split()
		hash := tile.NewRoutingKey(bucket, key).GetHashPrefix()
		for _, kind := range [...]byte{codec.BlockRecordKind, codec.BlockBodyRecordKind} {
			blocks.Groups = append(blocks.Groups, getBlockKey(id, kind, hash))
		}
		for _, kind := range [...]byte{codec.RetainedBlockRecordKind, codec.RetainedBodyRecordKind} {
			retained.Groups = append(retained.Groups, getBlockKey(id, kind, hash))
		}
	}
	for _, pattern := range [...]*kv.KeyPattern{blocks, retained} {
		slices.SortFunc(pattern.Groups, bytes.Compare)
		pattern.Groups = slices.CompactFunc(pattern.Groups, bytes.Equal)
	}
	return &kv.KeyPattern{
		Span: getIndexSpan(id, AllKeys), GroupLength: groupLength, Prefixes: keys, Excluded: getHistorySpan(id),
		Following: blocks,
	}
}

// getHistorySpan returns the span of the write history, which can be large and holds only hashes of keys.
func getHistorySpan(id clustermap.ShardID) kv.Span {
	return kv.Span{
		Start: codec.GetRecordKey(id, codec.HistoryRecordKind), End: codec.GetRecordKey(id, codec.HistoryRecordKind+1),
	}
}
