package codec

import (
	"encoding/binary"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/kv"
)

// A record's key is shardKeySpace, the shard's ID, its kind, and a suffix.
const (
	shardKeySpace = 's'

	RecordKeyPrefixLength = 6
)

// GetRecordKey returns a record's key without its suffix.
func GetRecordKey(id clustermap.ShardID, kind byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(make([]byte, 0, 96), shardKeySpace), uint32(id)), kind)
}

// GetPayloadKey returns the key of a record about the payload at a log index.
func GetPayloadKey(id clustermap.ShardID, kind byte, index uint64) []byte {
	return binary.BigEndian.AppendUint64(GetRecordKey(id, kind), index)
}

// GetRecordSpan returns the span of all records of a shard but its index and its result log.
func GetRecordSpan(id clustermap.ShardID) kv.Span {
	return kv.Span{Start: GetRecordKey(id, 0), End: GetRecordKey(id, IndexRecordKind)}
}

// GetShardSpan returns the span of all records of a shard.
func GetShardSpan(id clustermap.ShardID) kv.Span {
	return kv.Span{Start: GetRecordKey(id, 0), End: GetRecordKey(id, 0xff)}
}
