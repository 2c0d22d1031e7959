# A restart caused a needless checkpoint

- **Found by:** `TestCheckpointsAreRepairedAndIdleClustersWriteNothing`, after the change feed had redrawn its schedule.
- **How it showed:** an idle cluster wrote 40,960 bytes, 2 s after a restarted replica had become the leader.
- **Cause:** an urgent change got the last index of its apply. A replay has the change and its checkpoint in one apply, so the change seemed newer.
- **Fix:** a change gets the index of its own entry.
- **Test:** `TestReplayInOneBatchLeavesNoChangeAfterTheCheckpoint`.
