// Package checkpoint stores a shard's state in stripes, and finds it again without any SSD.
//
// A checkpoint is a chain of runs. The first, its base, has every record of the shard; each later one
// has the records that changed, and tombstones. Records are opaque, so new kinds need no code here.
//
// A run is one Zstandard stream, cut into parts. Each part is the only tile of a stripe, whose segment
// ID marks it and has its geometry, so that chunk headers are enough to decode it. The last part of a
// run, its head, has the Manifest of the whole chain.
//
//	segment sequence: bit 62 set, bit 61 for a head, data count (7 bits from 48), parity count (8 from 40), number
//	part:             version (1), Manifest or nothing, a piece of the stream (both length-prefixed), CRC32C
//	stream:           the encrypted cluster map or nothing (length-prefixed), records in key order
//	record:           key length shared with the previous key, the rest of the key (length-prefixed),
//	                  value length plus 1 or 0 for a tombstone, value
//	key of a tile:    at feature level 4, a zero byte may replace its kind and its hash
//	encrypted map:    version (1), nonce (12), AES-256-GCM of the Zstandard frame of the map's JSON
package checkpoint
