# A purge on nearly full SSDs made all five voters exit (F4)

- **Found by** the storage tester, a model (`storage/purge_exits_on_full_ssd`).
- **Showed** as five exits with "no space left on device".
- **Cause:** `eraseReleased` took the `ErrNoSpace` of an index compaction for a device failure.
- **Fix:** the node logs a warning and returns the error, so the purge lists it as pending.
- **Test:** `TestEraseWithoutSpaceLeavesNodesPendingAndRunning`.
- **Cost:** none.
- **Second fix:** the tester of this fix, a model, saw the purge not end in 3 of 5 runs. Pebble repeated an automatic compaction that did not fit, ahead of the purge's.
  Any compaction that lacks space ends the purge's wait, so the node is pending (`TestCompactEndsWhileAutomaticCompactionsLackSpace`).
