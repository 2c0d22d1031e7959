# A refused checkpoint prolongs the refusal of puts

- **Found by** the recovery fixer, a model: `TestWaitingSealDoesNotKeepAnOutdatedRefusal` began to fail. It failed in 20 of 30 seeds.
- **How it showed:** Puts got `ErrFull` although a seal could have found that the disk had room again.
- **Cause:** A node that refuses a chunk as full is avoided for 5 s. The refusal of a checkpoint's chunk restarted that time for seals too.
- **Fix:** A refusal does not extend a running avoidance of a lower reserve level.
- **Test:** `TestRefusedCheckpointDoesNotPostponeRetryOfSeal`. The first test passes in 40 of 40 seeds, unchanged.
- **Cost:** A seal tries a full node every 5 s, also while checkpoints do.
