// Package jobs is the background work of a shard's leader: seal, compaction, free, repair, rebalance, purge and split.
//
// Each job has private state, plans without I/O under the lock of the runner, and gives the runner
// tasks. The runner has the table of limits and exclusions, and the locks of segments.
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
// so any later leader can tell that nothing ever will (FindOrphans). A crash during step 2 leaves
// some tiles at the old location and their new copies dead.
package jobs
