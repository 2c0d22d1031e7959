# A recovery left an overwritten large object with neither content (row 7)

- **Found by:** the developer of checkpoints and the tester of the recovery fixes, both models.
- **Showed as:** every SSD was lost seconds after an overwrite. The key returned with its old manifest, whose pieces were freed.
- **Cause:** the collector deleted the old pieces at once. The reverse also held: the key's shard could checkpoint the new manifest before another shard had the new pieces.
- **Fix:** an overwrite first has its pieces checkpointed. The collector and the sweep free the old ones only once the key's checkpoint has the overwrite. A delete or a purge does not wait. See `client/object_checkpoint.go`.
- **Test:** `TestOverwrittenLargeObjectOutlivesEverySSD`, `TestPiecesOfAnOverwriteAreCheckpointedBeforeItsCommit`, `TestPiecesWithinTheTileLimitAreCheckpointedBeforeAnOverwrite`; for the reclaim bound, `TestOverwrittenLargeObjectStaysOnlyWhileCheckpointsFail`.
- **Cost:** one more read for each object of several pieces. One that overwrites also causes a run of a checkpoint, and waits up to 3 s for it. Its old pieces count as live until the key's checkpoint, for as long as checkpoints fail.

The queries travel in a scan without selections. A method of their own was the first plan, but the router takes a missing handler for an unreachable node, which would stall writes during an upgrade.

The second tester of this fix, a model, showed two remainders in the simulation, and fixed them:

- An object of one piece, from a credential that may not read, skipped the first wait. Each such overwrite now costs a run and a padded stripe (`TestOnlyPieceOfAnOverwriteIsCheckpointedBeforeItsCommit`).
- The child of a split knew of no overwrite, so the old pieces were freed. Frees now wait for its first checkpoint, also those of aborted uploads to existing keys (`TestLargeObjectThatWasOverwrittenBeforeASplitOutlivesEverySSD`).

Not covered: a checkpoint of the new pieces that takes over 3 s (`TestOverwrittenLargeObjectOutlivesEverySSDWhileCheckpointsOfItsPiecesFail`, expected to fail), and leaders or writers of version 2.

Tried: refusing the overwrite after that timeout. Its test then passes, but every overwrite fails while a shard's checkpoints fail or a long base is written, and each retry seals its pieces again. It was not kept.
