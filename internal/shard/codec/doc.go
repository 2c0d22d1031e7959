// Package codec has what the packages of a shard share of its formats: record keys, lists and RPC methods.
//
// # Stored records
//
// Each value starts with its format version.
//
//	'b'                           this node's compaction.ClusterBudget
//	'b' 't'                       its compaction.Ledger with forced writes; optional
//	's' shard 'g' segment ID      segment.Layout, least and greatest routing key
//	's' shard 'l'                 key range and state in a split
//	's' shard 'p' log index       staged payload: term, size, checksum, routing keys
//	's' shard 'q' log index       live bytes and tiles of a payload that is partly dead
//	's' shard 't'                 totals, the write budget's ledger, the result log's extent, least map version
//	's' shard 'u' segment ID      live bytes of a segment, this shard's attributed bytes, the owner shard and other shards' references
//	's' shard 'x' routing key     index: a tile's location and tile.Info, or a catalog generation
//	's' shard 'y' generation, number   result log: hashed IDs and results of recent writes, ends of recent terms
//	's' shard 0xc0 'a' or 'm'     log indexes of the last changes; bytes spent on checkpoints, and checkpoint.Manifest
package codec
