# The chunks of a shard that a recovery had undone were never freed

- **Found by:** the developer of the recovery fixes, a model, when `TestRecoveryDuringSplitsAndCompaction` failed after an unrelated change of timing.
- **Showed as:** chunks remained five minutes after every tile was deleted.
- **Cause:** a node asks a chunk's shard whether it is an orphan. If the restored map predates the shard's split, no shard answers.
- **Fix:** once the control group's recovery is reported, the chunks of an earlier generation whose shard the map lacks are orphans.
- **Test:** `TestChunksOfAShardThatARecoveryHasLostAreFreed`.
- **Cost:** none.
