# The pieces of an overwritten large object stayed for two minutes

- **Found by:** CI. `TestLargeObjects/copies` ended with 24,582,924 live bytes for 6,000,006: both overwritten objects were still there after a minute. `overwritten_read` had [failed before](../write-ordering/overwritten-read-failure.md).
- **Cause:** old pieces wait for a checkpoint of the key's shard, and a shard that owes four checkpoints writes the next after `checkpoint.MaxDelay`, two minutes. Pieces earn checkpoint credit in their own shard, so the key's shard
  spends one for each overwrite and earns nothing. On a slow machine the test's steps are over 2 s apart, and each gets a checkpoint.
- **Wrong guess:** that the collector's one attempt had timed out. The subtest took 61.5 s with its wait of 60 s, so no request of it was slow.
- **Reproduced** on processes, with a pause of 2.5 s before each put: 4 of 12 runs failed, and 0 of 12 after the fix.
- **Fix:** after 5 s, the collector requests the checkpoint for pieces of 1.6 MB or more (level 4). The parts of a multipart upload that has become a tile wait for no checkpoint, since none refers to them.
  The collector also retries a transient failure for two minutes. It had left that to the next sweep.
- **Test:** `TestPiecesAreFreedWhileTheShardOfTheirKeyHasNoCheckpointCredit`, `TestCollectorRetriesAFreeAfterATransientError`. `TestLargeObjects` is unchanged.
- **Cost:** in a shard without credit, at most one checkpoint for each 1.6 MB that it frees. The smallest is 1% of that, and a larger one needs the write budget as before.
- **Not covered:** smaller objects, and clusters below level 4, still wait up to two minutes.
