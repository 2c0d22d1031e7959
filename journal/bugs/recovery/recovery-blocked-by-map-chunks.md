# `recover` refused shard 1 if it had sealed nothing

- **Found by:** the recovery tester, a model.
- **Showed as:** with every SSD and two machines lost, every run asked for an SSD, waited 30 s and failed.
- **Cause:** the chunks of the map's checkpoint counted as segments of shard 1, and the reconciliation then waited for the refused shard.
- **Fix:** only segments of tiles count. With a refused shard, the report is printed, and the reconciliation is left to the run that recovers it.
- **Test:** `TestRecoveryRestartsAShardThatHasSealedNothing`.
- **Cost:** none.
