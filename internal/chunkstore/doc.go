// Package chunkstore keeps immutable chunks in slots on a node's capacity disks.
//
// # Capacity disk, version 1
//
// The first block is the label. The rest is an array of units, each 1/16 of the largest chunk
// rounded up to a block. A slot is a run of whole units, and holds one header, the chunk's data
// and zeros up to a block boundary. Integers are little-endian.
//
//	label:  version (1), "STRPSEAL", disk ID (8), node ID, unit size and unit count (varints),
//	        cluster ID (length-prefixed), zeros, CRC32C of the preceding bytes (last 4 of the block)
//	header: version (1), position (1), zero (2), shard (4), segment term and sequence (8 each),
//	        write term and sequence (8 each), disk ID (8), first unit (4), data length (4),
//	        data CRC32C (4), CRC32C of the preceding bytes (4)
//
// Every unit is clean (it has no header), or belongs to one slot or to one freed extent. A freed
// extent is reused whole, by a chunk of the same unit count, or is durably discarded before its
// units become clean; on a block device only its header is (see residue.go). So a stale header never
// covers another chunk. A header names its disk and its unit, so a copy of one in a tile is not valid.
//
// # Slot table, version 1
//
// Each capacity disk has a checkpoint and a log on the metadata disk. Both hold records (see
// records.go). A log frame starts at a block boundary, and is valid only with the nonce of the
// current checkpoint.
//
//	checkpoint: version (1), nonce (8), records
//	frame:      version (1), CRC32C of nonce, offset and records (4), length (4), records
//
// A chunk's intent record is durable before its slot is written. Its completion record is
// committed with the next frame. After a restart, a chunk without one is verified.
package chunkstore
