# A second recovery removed the audit gap of the first

- **Found by** the operator tester, a model, on real processes.
- **How it showed:** Every SSD was lost twice within 15 s. A query for 50 reads before the first loss had neither records nor a gap.
- **Cause:** The second recovery undid the put of the first one's gap, and its own gap started only two intervals before its checkpoint. A recovery can undo the gap of a crashed node in the same way.
- **Fix:** A query extends the gap of every recovery to its own start, as it does for a lost batch of acts. That includes the gaps that version 2 has stored. The detail keeps `since`.
- **Cost:** Every query of an earlier time shows that gap until it expires.
- **Test:** `TestGapOfARecoveryCoversTheGapsThatItHasUndone`.
