# Refused writes

## Problem

With 128 MiB journals and slides of 21 tiles, a node refused puts until its restart, with health `ok` and no log line.
Three limits used three measures:

| Limit | Measure |
|---|---|
| Puts stop at 75% | Extents in use |
| Early seals start at 50% | Live payload bytes |
| An extent is moved below 75% live | For a move extent, of what it held when it was written |

Twelve extents that are each three quarters full of payloads, of which three quarters are live, hold 42%. Nothing then
moves, seals or takes a checkpoint, and only a put could change that. Two more states had no exit: a checkpoint was never
due without a new record, even if its own records pinned two extents, and a move extent that a restart had closed
almost empty was never moved again.

## Options

| Option | Verdict |
|---|---|
| Early seals from 35% live | Smaller stripes in healthy states, and still no bound: the worst ratio depends on payload sizes |
| Move every extent with any dead byte | Moves already write 2.2x in this workload |
| Early seals from 69% in use | That includes the log, which passes this mark before many checkpoints |
| Early seals once the extents that payloads pin, one extent of log and the largest payload exceed the limit for puts | Chosen |

With the last, a refusal implies early seals or a log of more than one extent, and that makes a checkpoint due.

What remains is a journal too small for one smallest stripe of each of its shards. It is reported, and needs a larger `journal_size`.

## Measurements

12 RAM-backed nodes with 128 MiB journals on a busy machine, one run each unless noted. The reported load did not reproduce the fault: four runs of
version 1 (two of 200 s, two of 540 s) refused nothing. Tiles of over half an extent do, because an extent then holds one.

| Load | Version 1 | With the change |
|---|---|---|
| 4 puts of 4 MiB a second, 60 s | 18 of 240 refused; four journals stay at 75%, health `ok` | None refused; journals at most 50% |
| 1,200 puts of 6 KB a second, slides of 21 tiles, 200 s | Capacity 1.26x; moves 2.18x and 2.33x (two runs) | Capacity 1.26x; moves 1.67x |

The first simulation test, with 6 KB tiles, passed without the fix for the same reason.

## Reporting

A list of known states would miss the next unknown one, and a count of refusals shows nothing once the clients have
given up. So a node uses both: refusals for any reason that recur for 2 s, and these states, which it samples twice a second.

| State | Ends by |
|---|---|
| The leader's journal is full, or too many followers' | Seals, moves and checkpoints |
| The shard's staging limit; seals fail or are slow | The seal's retry, every 400 ms |
| Capacity disks full | Deletes, compaction or new capacity |
| The index stalls, or its SSD is full | Index compaction, or free space |
| No quorum | It is health `unavailable` already |

A gateway's own limit on slow puts is not in the health. It is in `s3_requests_total`.

`ok` no longer means only full redundancy. Removing a lost node needs only that, and a full cluster must still allow an upgrade, so `is_fully_redundant` keeps the old meaning.

## Totals

A parent counts the tiles of its children until it has dropped their entries, so `status` showed 3,250,736 of 3,000,000.
Exact figures would need a replicated count for each range, or a scan of millions of entries by each new leader.
Instead `status` waits up to 3 s, and then prints "unknown". The same holds while a shard has no leader: all device bytes
over the logical bytes of some shards had given 1.70x for 1.42x.
