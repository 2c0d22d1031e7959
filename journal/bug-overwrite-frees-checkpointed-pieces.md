# A recovery left an overwritten large object with neither content (row 7)

- **Found by:** the developer of checkpoints and the tester of the recovery fixes, both models.
- **Showed as:** every SSD was lost seconds after an overwrite. The key returned with its old manifest, whose pieces were freed.
- **Cause:** the collector deleted the old pieces at once. The reverse also held: the key's shard could checkpoint the new manifest before another shard had the new pieces.
- **Fix:** an overwrite first has its pieces checkpointed. The collector and the sweep free the old ones only once the key's checkpoint has the overwrite. A delete or a purge does not wait. See `client/object_checkpoint.go`.
- **Test:** `TestOverwrittenLargeObjectOutlivesEverySSD`, `TestPiecesOfAnOverwriteAreCheckpointedBeforeItsCommit`; for the reclaim bound, `TestOverwrittenLargeObjectIsFreedWhileCheckpointsFail`.
- **Cost:** one more read for each object above the tile limit. One that overwrites also causes a run of a checkpoint, and waits up to 3 s for it. Its old pieces count as live for up to 30 s longer.

The queries travel in a scan without selections. A method of their own was the first plan, but the router takes a missing handler for an unreachable node, which would stall writes during an upgrade.

Not covered: checkpoints that fail or lag for longer than these waits (3 s; 5 minutes or half the reclaim time), a split between the overwrite and its checkpoint, and leaders or writers of version 2.
