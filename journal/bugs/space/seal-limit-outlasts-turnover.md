# Seals stayed limited for over a turnover after a failure (T12)

- **Found by:** the review of weakened tests, by a model. The test's limit had been raised from 1.1 turnovers to 2.
- **Cause:** the limit used the compaction budget, which is the worst of all windows from one turnover up to the whole recorded history.
- **Fix:** it ends once the last turnover alone is within 1.8x. No future turnover includes earlier writes.
- **Test:** `TestAbandonedChunksLimitSealsInFlight`, at 1.1 turnovers again.
