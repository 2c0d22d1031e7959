# Second site: rounds that compare ranges, and a record in the control group

**Problem.** A backup run compared every key (56 hours at 40 billion), and after a disaster it said `ok` with a third of a slide.

Only the chosen options were built, unless a number is given.

| Question | Rejected | Chosen |
|---|---|---|
| What to list | S3 listings: the range from `A.dzi` to `Z.dzi` crosses every slide between them, a delimiter costs a round trip for each Zarr directory, and a scattered flat key costs one each. | `POST ?ranges`, which scans one locality for each range |
| Marker last | Waiting for a later synced read of the feed: wrong during a catch-up, where the marker's present version is ahead of the page, and across partitions. | List the marker, compare the whole slide, write the marker. It costs one more listing of the slide. |
| Where the cursor lives | The map: each save would go to 600 nodes. A tile: `status` would need a client, and users could delete it. | A table of the control group, like the counters |
| A failed tile | Stopping: one held tile would stop the whole backup. A stored list is unbounded. | The stored cursor stays, and the one in memory continues. |
| A refused cursor | Telling "too old" from "recovered": a recovery can hide behind either. | One rule: every refusal suspends deletes and keeps newer tiles, until an administrator resets. |
| A tile that changes faster than a round trip | The import's rule, which accepts only the listed version, would never copy it. | Accept the later version. |
| A rename | Deleting one round later doubles the lag. | Copies precede deletes in a round. The rest is left to the undelete period. |
| Lifecycle rules, quota and lock | Copying them at once lets the main site erase the backup without `--delete`, stop its copies, or lock it. | They wait for the failover, with the credentials. |
| Holds | Setting one at once denies the overwrite that preceded it, for ever. | It waits for every partition's `complete_until`. Releases come before the round's deletes. |
| Purges | A timer of the undelete period: a purge of a short prefix would then erase a delete of the last minute. | It waits until nothing under its prefix is retained. |

A wrong guess: that a forced recovery of the control group keeps the table. It keeps only the map, which a planted bug showed by being missed. The bucket's record now says that it is a backup, and a follower whose record was lost starts suspended.

An independent check found three losses of data, all from evidence that had aged. A round that waited through a forced recovery of the source deleted what that had lost; one that waited through a failover deleted the new tiles. I had checked the cursor and the owner only before a round, and now do before each write.
And the failover enabled a copied expire-all rule unseen; it now needs a flag.

A fourth, reproduced in `simtest/recovery_feed_test.go`: the log's leader refreshed its map only to refuse a cursor, and accepted one by its cached map. With the push of a recovery lost,
a head said "not found" for a lost tile and the feed then accepted the old cursor, which is all that a delete at the backup needs. The window lasts until the leader's next heartbeat or lease poll succeeds.
Every cursor is now judged on a refreshed map. A refresh alone was not enough: a cut-off quorum of the old control group answers it, and a gateway's client is exempt from the lease, so the feed requires the lease itself.
The price is one shared call to the control leader for each read, and no feed without the control group. A flag for the follower's confirmations alone was rejected, because any reader may mirror deletes.

The test that truncates 2% of the responses once timed out. One broken batch read became thousands of single reads, a truncated 404 among them ended the round, and each repetition was larger.
A follower now resumes a batch read, takes a key that a whole one lacks as deleted, and retries a truncated error.

## Measurements

docs/performance.md has the table. The machine had a load of 60 to 220.

| Change | Before | After |
|---|---|---|
| Pages of the feed from 128 KiB to 1 MiB; one directory for each tile, 3,000 tiles a second | Highest lag 47 s, catch-up 2,200 a second | 8.5 s, 5,600 |
| No second listing of the source for keys that the first has; `flat` | Highest lag 20 s (load 140) | 10 s (load 80), so a part of that is the machine |

I first suspected the catalog's commits for the slow layout. Timing each step showed rounds of 15,000 tiles a second, and the rest in 190 sequential pages of the feed.
At 360 tiles a second, 72 MB of the scanners' 97 MB were staged.

## Open

- One directory for each tile is staged, at 3.7x, and catches up at only 1.8 times the peak share. Batches by shard would need far more memory or a longer interval.
- A flat directory is one partition. A round is a barrier, so a huge object or an unavailable shard delays the partition.
- The follower itself does not run in the simulation, which has no HTTP. Its state and the listing of ranges do.
- Not measured: a real link, a first comparison at scale. [Deletes and partitions](../measurements/fleet-level-3.md#the-second-site-with-deletes-and-partitions) have one run each.
- The audit copy is not redacted by later purges. Holds arrive a few rounds after `complete_until`.
- Only the last Deep Zoom run has the checks before each write, which add a round trip to overwrites and deletes.
- An unreadable tile of the source takes 10 s to fail, 128 at a time: 1,657 of them held one round for 144 s.
- The service unit has passed only `systemd-analyze verify`.
