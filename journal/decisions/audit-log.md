# The audit log

## Problem

A store of patient data must say who accessed which slide. A node at the peak share serves about 1,000 operations a second and
writes about 4 MB/s to its SSD, so 3% leaves 120 bytes of SSD writes for each operation, or 55 before the staging code. A line of JSON
for each request has 300. The log must also survive the loss of machines, and stay bounded when keys or callers are chosen to defeat it.

## Where events are seen

A gateway records S3, because only it knows the address, the token and the requests that it denies itself. A leader records Go clients and
expiry, and skips the requests of nodes. Recording everything at the leaders would have aggregated better, since a slide has one
leader and 600 gateways, but every request would have carried the caller, and a denial or a tar stream would still need the gateway.

## Aggregation

The key of a node's table is the encoded event, with the slide last. Sorted keys compress against each other, so no compressor
is needed. `BenchmarkAdd`, on a busy machine, three runs:

| Events | Time for each | Stored bytes for each |
|---|---|---|
| 100 slides in an interval of 10,000 | 197 to 207 ns | 0.26 |
| Each in a directory of its own | 2.1 µs | 23 |

Budgets bound the second case. An event that does not fit is counted under its first directory, then its bucket, then its credential,
so none is dropped. Refusals have their own budgets, and a credential may spend three times what it leaves, so neither a flood of denials nor one
job can make a viewer's records coarse.

Per-key records for small objects were dropped: with flat keys they fill every budget. A first trial then showed the delete of `s.svs` only
as its directory, because a delete does not know the size. Files with whole-slide extensions now count as slides.

## Storage

| Option | Verdict |
|---|---|
| Files on each node's SSD, copied to two peers | A second replication protocol, and a year does not fit a small SSD |
| Attributes of empty tiles | No logical bytes to exclude, but five copies in the index, on the SSDs |
| Tiles of an internal bucket | Chosen. Repair, scrub and recovery apply. The logical counters must exclude it. |

A day is one locality, so the log shares stripes with other tiles in one shard at a time. The keys have coordinate directories, because a
flat directory would count toward a split. The interval grows with the cluster, which limits the log to 20 tiles a second.

Waiting for the record before each answer would double the puts, so a crash loses one interval, and a `gap` record says so. Administrative acts
wait for up to 500 ms. A stop of the whole cluster leaves no quorum for the last batches, so each node keeps them in a file.

## Purge

The first design kept names until the retention ended, and said so. But `TestPurgeErasesDeletedTilesFromAllDevices` searches every device for a
slide's name, and the last release promises that. The default would have become a leak.

| Option | Verdict |
|---|---|
| Only digests, resolved against the catalog | A deleted or denied slide has no name, and those are what an auditor asks about |
| A table of names that a purge erases | A put for each new name on each node: one for each operation with one directory for each tile |
| Names under a cluster key | The key is on every SSD, so nothing is erased |
| The purge rewrites the batches, with digests in place of dead names | Chosen |

Truncating without digests would let an administrator remove the evidence of a read by deleting and purging the slide. The price is that a
purge reads the whole log. That has not been timed for a log of terabytes. A filter of first directories in each batch's attributes would avoid most reads.

## What went wrong

- Expiry by modification time would have let each purge restart a batch's retention. It now goes by the day in the key.
- A lifecycle document of 1 MB gave a record above the limit of a tile, which would have blocked the node's queue for good. Large arguments become a digest.
- Nobody could delete a batch in a stripe that had lost three chunks, so the health stayed `unavailable`. Replacing only the unreadable batches passed its
  test by luck: readable ones in the same stripe keep it alive. `--discard-unreadable` then wrote both kinds again. Users' tiles had the same fault,
  so repair now moves the readable tiles out of such a stripe, and that code is gone.

## Cost

`test/measure/audit.sh`, 7707ca9 against b183f09, which also adds the collection of bucket usage. Three alternating runs on one 32-core machine, in their order.
The host was contended during the first run of the old version, whose put p99 reached 3.6 s.

| Workload | Node CPU, µs for each tile: before | After | SSD bytes for each written byte: before | After | Log, MB for 502 MB |
|---|---|---|---|---|---|
| Deep Zoom | 719, 693, 709 | 693, 702, 719 | 2.076, 1.955, 1.931 | 1.943, 1.936, 1.931 | 0.10 |
| The same with denials | 703, 705, 710 | 698, 710, 719 | 2.034, 1.938, 1.926 | 1.947, 1.934, 1.925 | 0.63 to 0.68 |
| Flat keys | 522, 478, 492 | 476, 481, 500 | 2.410, 2.527, 2.604 | 2.529, 2.515, 2.615 | 0.007 |
| One directory for each tile | 811, 829, 861 | 822, 852, 877 | 2.233, 2.224, 2.218 | 2.269, 2.237, 2.243 | 6.7 to 6.9 |

Only the SSD bytes of the last row are outside the old range. The CPU times drift upward by more than the cost, so they bound it only
roughly: the worst median is 2.8% higher. They are high because 32 lightly loaded processes share the machine. `BenchmarkAdd` gives the tighter
figure of 0.2 to 2.1 µs for each operation. The flood was one connection; the bounds under 200,000 events in one interval are a unit test.
