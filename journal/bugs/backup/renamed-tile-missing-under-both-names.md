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

## The copy of the new name fails

- **Fix:** a delete waits while an uncopied put has its size and ETag. A partition saves `has_failed_put` together with `read_until`. The deleting partition then lists that one's changes since its stored cursor,
  incrementally, and keeps only the ranges that are still uncopied. Its own failures take the same path.
- **Multipart objects** match by size alone. The first version did that only above 4 MiB, and a tester (a model) lost both names of a small one.
- **Blank tiles:** equal content with an equal base name always waits. Of the other equal tiles, one waits for each uncopied put, so `TestFollow/quota`, in which all tiles are equal, still frees its space.
- **Rejected, not built:** holding all deletes behind any failed put, since one unreadable tile would stop them for good, and a full backup would never continue. A filter of the failed contents in the record saturates after about 100,000 puts.
- **Cost:** a backup at its quota whose only deletes are old names stops until it gets space: it can store the new name only after the delete, and keeping the tile comes first.
  While a partition has a failed put, each partition that deletes lists its changes too. A put with other content is no rename, and holds no delete back.
- **Test:** `TestFollow/rename-fails`, with one and two partitions and restarts. It failed before.

## A second rename

- **Fix:** the wait is repeated once, for the time at which the first has ended. A name that vanished before its listing has its successor in that second pass. A single partition now also waits while a shard of the source has not published.
- **Cost:** one more synced read of the feed in a round with deletes, and with partitions one more interval. Not timed.
- **Test:** `TestFollow/rename-twice`. It failed before.
- **That left three renames open, each before the listing of the last name.** Each further pass covers one more. No number covers all: the feed has neither contents nor the keys between a range's bounds,
  so a name that came and went cannot be told from a writer's temporary file. Waiting for a pass without such a name would stop all deletes beside such a writer.

## Any number of renames

- **The rule:** a delete waits for two consecutive passes in which no partition has *missed a name*. That is a bound of a change that neither the listing nor the destination has, or a listed key that vanishes before its read.
  If no name was missed in a pass, the name that the tile had at its start was copied. The second pass is needed because the delete of a missed name can be in the next page. Partitions save a counter with `read_until`.
- **Hidden names:** a name between two other changed keys was no bound. The publisher now makes each of up to 16 deleted keys of a slide a bound. In a larger batch, only the bounds tell.
- **The old name returns:** after `a`, `b`, `a`, the round deleted `a` although its wait had listed it again. Such a key is now left to the next round.
- **What stays open, with a proof:** a tile that is renamed forever, each time before its listing, gives the same feed and listings as a deleted tile beside a writer of temporary files. The feed has no contents, so a follower that deletes in the second case deletes in the first.
  The wait therefore ends after both 8 passes and 4 intervals (`TestFollow/known-rename`). Contents in the feed would tell the two apart, but change the outbox, the log and the clients' wire format. That was not built.
- **Cost:** one lookup in the destination for each bound that the source lacks. Beside a writer that deletes several new files a second, each round with deletes takes 4 intervals, or about 8 with partitions. Puts continue, but markers and `complete_until` wait.
- **Tests:** `TestFollow/renames` (2, 3 and 11 renames, and back), `/renames-busy`, `/renames-partitions`, and `TestFeedNamesAFewDeletedKeysBetweenOtherChanges`.
