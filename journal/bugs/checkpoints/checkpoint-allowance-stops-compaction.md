# After the load had stopped, the checkpoint allowance postponed compaction past the reclaim time

- **Found by:** the tester of the wear fixes, a model.
- **Showed as:** after waves of 40% and 90% of 200,000 tiles of 400 bytes, segments that were 90% dead stayed for over 2 T, with health `ok` and no warning. Version 2 reclaimed them.
- **Cause:** the fix of bugs/checkpoints/checkpoints-spend-old-credit.md limits checkpoints to the balance of the last turnover. The first wave had spent it, and without writes the allowance grew by 1 KiB a second.
- **Fix:** like the cluster's budget, that limit gives way once the load has stopped. The all-time limit remains.
- **Test:** `TestCheckpointAllowanceDoesNotStopCompactionAfterTheLoadStops`.
- **Cost:** an idle cluster can write a checkpoint that its last turnover does not pay for.
