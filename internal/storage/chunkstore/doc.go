// Package chunkstore keeps immutable chunks in slots on a node's capacity disks.
//
// # Capacity disk, versions 1 and 2
//
// The first block is the label. The rest is an array of units, each 1/16 of the largest chunk
// rounded up to a block. A slot of version 1 is a run of whole units, and holds one header, the
// chunk's data and zeros up to a block boundary. A slot of version 2 is a run of blocks. If no run is
// long enough, it is split into parts, each a run with its own header. A disk of version 2 can hold
// slots of both versions, and each ends with its last block of data. Integers are little-endian.
//
//	label:  version (1), "STRPSEAL", disk ID (8), node ID, unit size and unit count (varints),
//	        cluster ID (length-prefixed), zeros, trailer (64), CRC32C of the preceding bytes (last 4 of the block)
//	trailer: erase number (8), rollback marker record (length-prefixed), zeros, CRC32C of the trailer without
//	        inversions (4). Earlier releases ignore it, and write zeros.
//	header: version (1), position in the stripe (1), part number (2; 0 unless split, the top bit
//	        marks the last), shard (4), segment term and sequence (8 each), write term and sequence
//	        (8 each), disk ID (8), own unit or, in version 2, low bits of own block (4), length of
//	        this part's data (4), CRC32C of the whole data (4), CRC32C of the preceding bytes (4)
//
// A block device above 2 GiB has a copy of the label in the block behind its last unit, if there is one.
//
// Every block is clean (it has no header), or belongs to one slot or to one freed extent. A freed
// extent is reused whole, by a chunk of the same size, or is durably discarded before its blocks
// become clean; on a block device only its header is (see residue.go). So a stale header never
// covers another chunk. A header names its disk and its location, so a copy of one in a tile is not valid.
//
// # Slot table, versions 1 and 2
//
// Each capacity disk has a table snapshot and a log on the metadata disk. Both hold records (see
// records.go). A log frame starts at a block boundary, and is valid only with the nonce of the
// current table snapshot, whose version is that of all records.
//
//	table snapshot: version (1), nonce (8), records
//	frame:      version (1), CRC32C of nonce, offset and records (4), length (4), records
//
// A chunk's intent record is durable before its slot is written. Its completion record is
// committed with the next frame. After a restart, a chunk without one is verified.
//
// A table that may have been rebuilt also has a file with the suffix ".rebuilt": the highest
// sequence (4) of a slot whose write order is unknown. ".erased" has the erase number (8) of a block device,
// and ".retained" is empty. Releases that lack these files ignore them.
//
// # Copy area, from feature level 3
//
// On a large disk, the blocks before the last unit are a root and two halves. Each half is a log, and the records of
// the stored slots at one time. The root and each frame of the log take one block, and use its first 512 bytes.
// A disk without a copy has no root. A record of the table reserves the area.
//
//	root:  "STRPCOPY", disk ID (8), nonce (8), version (1), half (1), size (varint) and CRC32C (4)
//	       of the records, zeros, CRC32C of the preceding bytes (4)
//	frame: nonce (8), count (1), first block and block count of each run (varints), zeros, CRC32C (4)
package chunkstore
