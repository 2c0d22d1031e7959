# A delayed seal committed chunks on removed nodes (B3)

- **Found by** the maintenance tester, a model.
- **Symptom.** Four nodes were drained and removed while one disk stalled. The delayed seals then committed, and 77 to 116 of 400 tiles were unreadable.
- **Cause.** A shard's report counted only committed segments, and a write never looked at the map again.
- **Fix.** Each open write keeps the map of its start. It counts as a chunk on every node that has begun to drain since, and as reduced redundancy if a node has been lost or
  removed since. Segments that only a checkpoint or a split needs count as well. A write fails if one of its nodes is lost or removed by its end.
- **Tests.** `TestNodeWithAnOpenStripeIsNotDrained`, `TestOpenStripeDoesNotCommitOnRemovedNodes`.
- **Cost.** "Drained" waits for those writes, and for the next checkpoint after a compaction.
