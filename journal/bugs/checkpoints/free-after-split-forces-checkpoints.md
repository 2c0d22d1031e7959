# A small overwrite after a split forced whole checkpoints

- **Found by:** the operator tester, a model.
- **Showed as:** 2.38x without a fault, after a shard of tiny tiles with long keys had split.
- **Cause:** any waiting free exempted the next run from the allowance. After a split that is a base of the parent and of each child.
- **Fix:** after a split, frees are exempt only for a purge, from 85% full, or once they exceed the shard's live bytes. The parent's compaction waits while its run fails.
- **Test:** `TestOverwriteAfterASplitStaysWithinTheAmplificationLimit` (2.59x before, 1.74x after), `TestDeadSegmentsAfterASplitStayWithinTheSpaceBound`.
- **Cost:** while those checkpoints are unfunded, wholly dead segments outlast the reclaim time (`TestOverwritesAfterASplitOfTinyTilesAreReclaimedWithinTheReclaimTime`). `status` warns of the checkpoint's lag.
- **Not covered:** a child's run that a purge forces has the cause `checkpoint`.

Freeing them after T/2, as without a split, was rejected. The parent cannot tell whether a child has overwritten or moved its tiles, and its old checkpoint is the only one that names moved tiles.
