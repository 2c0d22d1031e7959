# Compaction does not resume once its reserve is spent (open)

- **Found by:** the tester of the wear fixes, a model.
- **Showed as:** two of five nodes ran version 2 while 40% of a full, split directory was deleted. 4 T after their upgrade, all 300 MiB were still dead, and writes were refused.
- **Cause:** the old leaders spent the reserve as in bug-shared-segments-spend-reserve.md. Freeing a segment needs one more stripe, for which there is no room.
- **Fix:** none was attempted. Restaging the survivors would expose sealed tiles to the loss of the SSDs, and the last free blocks are for the checkpoint that the free waits for.
- **Test:** `TestCompactionResumesAfterItsReserveIsSpent`, an expected failure.
