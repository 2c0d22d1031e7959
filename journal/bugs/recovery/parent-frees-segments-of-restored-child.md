# A parent freed sealed tiles of a child that was restored from its checkpoint

- **Found by:** two testers who rechecked the write path, both models, in the simulation.
- **Showed as:** `TestRecoveryDuringSplitsAndCompaction` listed fewer tiles than were unreadable, in 9 of 496 runs. Those tiles had been sealed and checkpointed, and `recover` had reported no loss.
- **Cause:** a segment whose tiles moved just before a split is kept only by the parent's checkpoint, until each child has its own. A child that lost all five SSDs continued from the parent's checkpoint, so it used that segment again. Its first checkpoint came before the reconciliation that asserts its references. The parent, which had kept its quorum, then freed the segment.
- **Fix:** a recovered shard confirms no checkpoint to its parent until its recovery is reported, which follows the reconciliation.
- **Test:** `TestParentKeepsSegmentsUntilARestoredChildIsReconciled`.
- **Cost:** the parent's first checkpoint after a split waits until `recover` has completed for all groups.
- **Not covered:** it was not shown on real processes.
