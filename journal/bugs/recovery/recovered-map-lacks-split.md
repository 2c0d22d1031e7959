# `recover` never finished if the map had lost a split

- **Found by:** `TestRandomRecoveries`, written by the fixer of the recovery, a model. The recovery tester, a model, had seen it once.
- **Showed as:** all nodes set their state aside just after a split. Every `recover` then failed in the reconciliation, and the child's range had no shard.
- **Cause:** the map came from a checkpoint before the split's publication or reservation, and the parent from a copy after its end.
- **Fix:** a copy whose range the map does not explain is not used, so the shard continues from before the split. A parent that has finished a split publishes its pending children again.
  A shard that has imported nothing refuses an activation.
- **Tests:** `TestRecoveryUndoesASplitThatTheMapLacks`, `TestRecoveryPublishesTheChildOfAFinishedSplit`, `TestShardThatHasImportedNothingRefusesItsActivation`.
- **Cost:** the changes since the shard's checkpoint are undone, although the set-aside copies have them. The maps in set-aside state are not read.
