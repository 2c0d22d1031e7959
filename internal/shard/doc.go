// Package shard is the state machine of a data shard and the work of its leader: writes, reads,
// listings, seals, compaction, repair and purge.
//
// Every change is an operation in the shard's Raft log. The index has an entry for a tile from the
// moment its put is applied, which names a range of a staged payload or of a segment.
//
// Seal, compaction and restaging are all relocations:
//
//  1. The leader reads the tiles and stores them again: as all chunks of a new stripe, or as the
//     payload of the operation in step 2.
//  2. It commits relocate operations. Each moves a tile only if the index still has its old
//     location, so a racing delete or overwrite wins.
//  3. A payload without live tiles is released, and a segment without live tiles is freed.
//
// A crash before step 2 leaves chunks that nothing refers to. Their IDs contain the leader's term,
// so any later leader can tell that nothing ever will (findOrphans). A crash during step 2 leaves
// some tiles at the old location and their new copies dead.
//
// # Stored records
//
// Each value starts with its format version.
//
//	'b'                           this node's compaction.ClusterBudget
//	's' shard 'g' segment ID      segment.Layout, least and greatest routing key
//	's' shard 'l'                 key range and state in a split
//	's' shard 'p' log index       staged payload: term, size, checksum, routing keys
//	's' shard 'q' log index       live bytes and tiles of a payload that is partly dead
//	's' shard 't'                 totals, the write budget's ledger, the result log's extent, least map version
//	's' shard 'u' segment ID      live bytes of a segment, this shard's share, lender and loans
//	's' shard 'x' routing key     index: a tile's location and tile.Info, or a catalog generation
//	's' shard 'y' generation, number   result log: hashed IDs and results of recent writes, ends of recent terms
package shard
