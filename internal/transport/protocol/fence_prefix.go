package protocol

import (
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
)

// FencePrefixRequest stops the earlier puts to some localities of one shard, as a prefix delete does, and deletes
// nothing. It needs feature level 3.
type FencePrefixRequest struct {
	Bucket string
	Prefix string
	// LocalityPrefixes has at most MaxDeletedLocalityCount elements.
	LocalityPrefixes []string
	// RangeEnd is the end of the shard's range in the sender's map, by which it has chosen the shards of each locality.
	RangeEnd tile.RoutingKey
}

// Encode returns the request's slices.
func (r *FencePrefixRequest) Encode() [][]byte {
	buffer := appendKeys(wire.AppendBytes(wire.AppendBytes(nil, r.Bucket), r.Prefix), r.LocalityPrefixes)
	return [][]byte{wire.AppendBytes(buffer, r.RangeEnd)}
}

// Decode reads what Encode wrote.
func (r *FencePrefixRequest) Decode(reader *wire.Reader) {
	r.Bucket, r.Prefix = reader.Text(), reader.Text()
	r.LocalityPrefixes = readKeys(reader, MaxDeletedLocalityCount)
	r.RangeEnd = tile.RoutingKey(reader.Text())
}
