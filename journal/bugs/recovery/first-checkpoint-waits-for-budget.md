# A new shard has no checkpoint for up to 2 minutes (open)

- **Found by:** the fixer of [the starved checkpoints](budget-starves-checkpoints.md), a model.
- **Shows as:** after the loss of all five SSDs, `recover` refuses the shard until it gets `--abandon-shard`. That loses the tiles of the last 2 minutes, as an old shard would.
- **Cause:** the first run waits for the write budget like any other, and a recovery cannot tell a missing checkpoint from an unreadable one.
- **First failed attempt:** a first run beyond the budget after 5 s. The test passed and the sealed tiles returned, but two tests of wear wrote 3.30x and 2.10x.
- **Second failed attempt:** an empty run in each initial shard once the cluster has a bucket. It saves no tile, only the flag, and an upload in the same instant got ahead of it.
  Five recovery tests then failed. In one, a staged tile was missing instead of being listed as lost, probably because the empty run had used the pacer's credit.
- **Seen on the way:** one of the five was seed 18 of `TestRandomRecoveries`. Its model requires a tile that was sealed 2 minutes before the loss, even if it has made the checkpoints fail during those minutes. That model [is corrected](model-requires-a-failed-checkpoint.md).
- **Test:** `TestKnownBugNewShardHasNoCheckpoint`, expected to fail.
