# Checkpoints spent the credit of earlier turnovers

- **Found by:** the stress tester, a model.
- **Showed as:** 4.4 to 4.7x in a turnover of 1 KB tiles with 1,000-byte keys, after ordinary slides.
- **Cause:** the allowance counted all bytes ever written.
- **Fix:** `checkpoint.Budget` also limits it to the ledger's balance of the last turnover. Compaction spends that balance too, so checkpoints can save 4% of a turnover for themselves.
- **Test:** `TestCheckpointsSpendNoCreditOfEarlierTurnovers`: 3.29x without the fix, and at most 1.83x with it.
- **Cost:** the checkpoints of a shard whose index is large beside its tiles lag sooner.
