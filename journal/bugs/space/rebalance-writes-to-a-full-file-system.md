# A rebalance never ended if a destination's file system was full

- **Found by** the tester of the rack fixes, a model, on processes. It was no regression.
- **How it showed:** The remaining bytes stayed constant while the written bytes grew, because partial moves were freed and repeated.
- **Cause:** The planner knew only a node's fill level, not `IsFileSystemFull`.
- **Fix:** Such a node is no destination of a move, and does not count for widening.
- **Test:** `TestRebalanceWritesNothingToAFullFileSystem`, for the moves. The tester's script then ended within 10 s, in one run.
- **Cost:** The stripes for that node need a second rebalance, as for one that is 90% full.
- **Regression,** found and patched by the tester of this fix, a model: the automatic rack repair is requested only once, so a briefly full file system ended it without rack redundancy.
  It retries as before, and so still writes in vain meanwhile (`TestRackRepairWaitsForAFullFileSystem`).

## The rack repair's retries

A move of several chunks is all or nothing, so each retry wasted the chunks of the other destinations. `Move` now first writes, one at a time, to the nodes that were full, and stops at a refusal.
Only the first attempt can waste a chunk. `TestRepeatedMoveWritesNothingWhileADestinationIsFull` shows that. The retries still read their sources.
