# Isolation of readers

## Problem

One random sampler took the viewport p99 from 32 ms to 1,519 ms. Both were interactive reads in one disk queue of a second. Only a
run of 4 MiB within a segment counted as a scan, and nothing knew a read's credential. Viewers and jobs often share one.

A disk has 124 seeks a second. Viewports at the peak share need under a tenth of them, so the floor for a viewport beside a
sampler is 2 ms of gathering, the I/O in progress and its own: about 25 ms at the median.

## How to recognize a viewport

Only the last row was built. The others were rejected on paper.

| Evidence | Why not |
|---|---|
| Connection or client address | A sampler can have any number, and a tile server has few |
| Rate for each slide | A popular slide's viewers read more than a scan that the disks have slowed |
| Distance within a segment | A viewport's single miss among 34 hits looks isolated, and a scan's run is lost when its ranges are evicted |
| **Shape in the slide's grid** | Chosen. The leader sees every read of a slide, hits too. |

The leader keeps bitmaps of the rows and columns that each credential has read in the last 128 to 256 ms, and in the last 2 to 4 s.
The lengths of the runs through a tile give its shape. Hits are recorded only for 2 s after a miss, so a warm node pays nothing.

Misclassification limits itself: interactive reads complete at once and bulk ones wait, so a scan of which a fifth of the seeks look
interactive loads that class by a fifth. Small groups and whole rectangles are separate flows, so the starts of scans do not queue ahead of full viewports.

The first tile of a viewport looks like a sample, and a viewport can need a range that a scan has queued. A waiting read is therefore classified again
every 15 ms, and repeats the range in its own flow. This needs no new request for old nodes, which ignore the trailing flow and credential of a read.

## Measurements

`test/measure/isolation.sh`: 12 throttled, RAM-backed nodes, the peak share through S3, data 21 times the caches. The machine was shared, at a load of 60 to 87 on 32 cores.
The changes were measured only together. The first two rows alternated, with 15 s runs; the others are one run of 12 s.

| Beside the viewports | p50, ms | p99 of the run | p99 of each second after the first | Samples/s |
|---|---|---|---|---|
| Version 1, 512 samples in flight | 69, 65, 86 | 810, 655, 776 | 391 to 1,024 | 4,578, 4,611, 4,413 |
| Now | 25, 24, 25 | 289, 296, 199 | 24 to 70 | 4,535, 4,540, 4,492 |
| 2,048, from another process that starts in mid-run | 24 | 84 | 87 to 103 while it runs | 4,378 |
| 2,048 and 24 closed-loop scans | 51 | 1,171 | 81 to 1,376 | 4,120 |
| 2,048 under their own credential, one node down | 29 | 643 | 54 to 121 | 3,105 |
| 2,048 during a repair | 47 | 678 | 73 to 659 | 2,618 |

48 disks have 5,960 seeks a second, so the sampler gets 76% of all of them. With a node down a sample costs about 1.6 seeks.
Bytes read for each byte served fell from 1.6 to 2.2 to under 1.6, since samples have their own read-ahead controllers.

The first second or two delay puts as much as viewports, so the cause is not a capacity disk. The generator opens all its connections then, and
the delay is absent when the sampler starts later in its own process. It has not been explained further.

Two such clusters at once on an otherwise idle machine needed nearly all its processors. The p99 with 512 samples was then 588, 682 and 723 ms before, and 831, 188 and 259 ms after.
With 4,096 samples and 24 scans it was 3 to 5 s, with a node down 1.2 to 2.1 s, and during a repair 0.4 to 1.4 s. The put p99 was similar each time. Nothing shares processors fairly.
Warm S3 GETs on one unthrottled cluster were 137,000, 147,000 and 166,000 a second before, and 141,000, 159,000 and 159,000 after.

In the simulation, which has no processor limit (`TestViewportsGoAheadOfBulkReads`), the p99 was 42 ms beside a sampler, 67 with scans too, 61 with a node down, 57 during a repair,
and 70 beside another credential's viewports that saturate the disks.

## What failed

- Only interactive reads repeated another flow's range at first. A light credential's sample then took 45 ms beside a heavy sampler, because it sometimes joined that sampler's queue.
- A read of several slices kept the bulk reads that its first slice had served, and the node panicked. The simulation's reads were too short to show it.
- With read-ahead initially on for samples that have a recent neighbor, they read 1.98 bytes for each byte served. It now starts off.
- A first simulation had 3 MB on each disk. Queued samples merged, 5 to a seek, so it measured nothing.

## Rate limits

A bucket in each gateway would multiply the rate by their number and miss Go clients. The leaders ask one node instead, which costs a limited credential one round trip for each request.
Leasing tokens would save that, and was not built.

## Limits

- Patches of 3 x 3 tiles or more share a flow with viewers on 6 connections, and those of 20 tiles are viewports. Such a job needs its own credential or `--read-class bulk`.
- A lone tile under a sampler's credential waits with the samples, for up to a second.
- With a node down and 2,048 samples in flight, 0.6 to 3% of them were refused after their timeout.
- The cache of index entries, and a gateway's connections within one credential, are not divided.

## Separating the generator and the machine

`isolation.sh` now runs the bulk readers in their own process. They need their own slides, because the peak mix deletes tiles that the other process would report as lost.
With no change to the classes, on an idle machine, the p99 of whole runs was 37 ms beside 512 samples, 71, 67 and 53 beside 2,048 and 24 scans, 50 with a node down, and 60 during a repair.
The first second is still among the worst beside scans, at 94 to 130 ms. That load takes 20 or more of the 32 cores, with a flat profile.

A log of each miss on a busy machine showed two delays of the store's own. Neither fix was kept. The figures are the p99 of five loads of `TestViewportsGoAheadOfBulkReads`, 40 to 53 ms without them.

| Delay | Tried | Result |
|---|---|---|
| A request that arrives over 128 ms after the rest of its viewport counts as a sample, and waited up to 1.7 s | A lone tile within a rectangle of the last 2 to 4 s is interactive | 53 to 68 ms, probably because dense samples form such rectangles too |
| A quarter of the viewports' reads are promotions, which start after 15 ms | With that, a first check after 3 ms while bulk reads are slow | 48 to 73 ms |

## Late, early and crossed tiles

The failed rule above asked whether a tile lies in a rectangle of the trail, which dense samples form too. Now a tile that had a neighbor within its burst is
remembered for 1 to 2 s more, as one of the *groups*. A lone tile that completes a rectangle of those, or a line of four, is interactive. Samples rarely have such a neighbor.

Three more tiles of a viewport had counted as bulk:

- One that arrives early was classified again only four times in 60 ms. The intervals now double, up to 128 ms, for as long as it waits.
- The neighbors of a miss were not recorded if they were staged, or if a gateway had their copies and asked only for their Info. Every key of a read is recorded now.
- One where a scan's row or column crosses the viewport took the scan's length. It now takes the shape of its neighbor beside that line.

| In the simulation, beside 600 samples in flight | Before | After |
|---|---|---|
| Longest wait of a tile that is 300 ms late; 900 ms late, in ms | 429; 392 | 37; 35 |
| The same for one that is 200 ms early, from its neighbors' arrival | 170 | 66 |
| Viewport p99 under the seven loads of `TestViewportsGoAheadOfBulkReads` | 50 to 67 | 44 to 70 |
| Tiles of its dense sampler, which reads a sixth of all tiles in each second | 59,226 | 43,519 |

That sampler loses because its reads inside a recent viewport become interactive, and no longer merge in the disk's queue. It keeps six times the seek limit, and the other samplers lose under 7%.
Leaving a tile bulk if it was read with its viewport restored 55,631. But viewports overlap, and a late tile then waited 288 ms, so it was not kept.

A node that has had no miss for a minute records no hits, so its first miss can still count as a sample. So does a tile that is over 1 to 2 s late.

`isolation.sh "--samplers 2048 --bulk-scans 24"` for 8 s on a quiet machine then gave a viewport p99 of 57, 48 and 49 ms, and 55, 65 and 57 ms with `shared`, where the bulk readers
are on the viewers' slides. The samples had 65 to 69% of all seeks. On a machine at a load of 26 to 64, it was 74 to 112 ms, and 72 to 176 ms with `shared`.

## The shape of a batch

A batch had the highest shape of its first, middle and last tile. When one of those lay in a recent viewport by chance, a sampler's whole batch entered the viewports' flow, and delayed several of them at once.
It now has the median. Beside the batched sampler of `TestViewportsGoAheadOfBulkReads`, the viewport p99 of 16 schedules was 45 to 137 ms, and two exceeded the limit of 100. It is now 39 to 61 ms.
