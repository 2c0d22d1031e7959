# A purge on a full SSD could crash the node

- **Found by:** CI, when `TestDeletesShrinkAnIndexOnASmallSSD` failed once. 63 repetitions did not show it again.
- **Showed as:** Pebble's assertion "did not find manual compaction", followed by "unlock of unlocked mutex".
- **Cause:** Pebble caches the compaction that it has picked until its scheduler grants it. A canceled manual compaction leaves the queue but not that cache, and the next grant panics.
  `compactSpan` canceled it when another compaction lacked space (1111b6c), and when the index failed. The releases have only the second trigger.
- **Fix:** the caller stops waiting, and the compaction stays queued. Its context ends only in `Close`, after the last grant.
- **Test:** `TestCompactEndsWhileItsCompactionWaitsForTheScheduler`, which panics without the fix.
- **Cost:** each purge attempt that fails for lack of space leaves a goroutine and a queued compaction, until there is room or the node stops.
