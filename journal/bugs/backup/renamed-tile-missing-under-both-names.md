# A renamed tile is missing from the backup under both names

- **Found by** a model that read the code.
- **How it showed:** A round deleted the old name, which was in one of its ranges, before the event of the new name had arrived.
- **Cause:** A delete rests on a later read of the source than the copies of its round.
- **Fix:** Before each group of deletes, the round copies the changes since its page. That does not cover a new name in another partition, or one whose copy fails.
- **Test:** `TestFollow/rename`.
- **Cost:** A round with deletes reads the feed twice, and writes its tiles in two batches.

## Across partitions

- **Fix:** a delete waits until every partition's `read_until` has passed the time at which its key was found absent. Only puts advance that time, so two partitions that wait for each other both proceed.
- **Rejected:** waiting for `complete_until`, which deletes hold back, so it deadlocks. Copying the new name in the deleting partition gives a key two writers, which once restored deleted tiles.
  Waiting only for equal contents starves the deletes of blank tiles, and misses a rename that changes the content.
- **The timeout** doubles while a slow partition advances, so that long rounds do not starve deletes. No round waits twice for one that stands still. An idle, stopped partition delays no delete, as `TestFollow/foreign` requires.
- **A scan is repeated** instead of leaving keys pending, because their deletes would count toward a suspension after a reset.
- **Cost:** a round with deletes takes up to one more round of the slowest partition. A stopped partition with puts to copy stops the deletes of all.
- **On real processes,** one run each, with three partitions, an interval of 1 s and one follower paused while 18,000 tiles were renamed: 1,500 had neither name before, and none after. The sites were equal 7 s after it resumed.
  Under continuous puts and deletes, the median lag rose from 1.3 to 2.0 s.
- **Tests:** `TestFollow/partition-rename` and `TestFollow/partition-swap`.

A second tester, a model, renamed the tile again while its second name's partition was stopped. That partition then had nothing to copy, and the third had passed only the first rename.
After a timeout, every partition is now checked (`TestFollow/partition-twice`). If the stopped partition resumes between the two, it finds its name absent and the delete proceeds. That remains (read, not run).

That tester also found a regression: in a directory that still got puts, each group of 16,384 deletes waited for an interval. The groups now have only keys that were absent when all were counted, and share one wait.
Only the tester's script covers that.

## Still open: the copy of the new name fails

If the backup is full, or at its quota, it can store the new name only after the delete. So it either lacks both names for a while, or never continues, which `TestFollow/quota` forbids.
Other failures could delay the deletes, but one tile that fails for good would then stop them all. That was not built. `TestFollow/known-rename` is expected to fail.
