# Read-ahead and the cache

## Problem

A viewport often arrives as 35 single reads, and a seek for each overloads the disks threefold. But reads wear
disks, so at most 4 bytes may be read for each byte served, and random samples never use their neighbors.

## Measurements

The model is that of tile-order.md, with row-major arrival. Each cell is viewport p99 in ms, where there are
viewports, seeks for each tile, and bytes read for each byte served.

| Workload | No read-ahead | Fixed 128 KiB each side | Adaptive |
|---|---|---|---|
| Batched viewports | 24, 0.066, 1.5x | 28, 0.065, 4.0x | 24, 0.066, 1.5x |
| Viewports on 6 connections | overloaded | 35, 0.065, 2.8x | 35, 0.065, 3.0x |
| Row-major scan | overloaded | 0.041, 1.0x | 0.016, 1.0x |
| Random samples | 1.0, 1.7x | 0.97, 42x | 1.0, 1.7x |
| Mixture of the last three | overloaded | 72, 0.125, 5.1x | 92, 0.159, 2.6x |

## Choice

A miss is isolated, nearby (a recent read is close) or sequential, and is of a single tile or of a batch. Each of
the six classes has its own window, which follows the share of its read-ahead blocks that get used. While a
window is off, the class counts how many of its reads a close miss follows, and turns on again from that. A window
ends at its chunk, because the next chunk is another seek anyway.

The cache holds the ranges as they were read, so a hit is a slice of one. A range becomes protected only once it
has served more bytes than it holds, which a scan never does. A hit takes 2.3 µs on one core with 130 MB of 6 KB
tiles in random order, and 8 cores serve 2.2 million a second (`BenchmarkWarmRead`, on a shared machine).

## What failed

The first controller had a p99 of 572 ms for single reads after key-order arrival, with bands of 8 rows.

- It shrank a window to nothing whenever use was under 32%. A viewport's use is near that at any window size, so
  read-ahead stopped where it was needed most. There is now a floor of 96 KiB and a separate, lower threshold for off.
- It counted read-ahead when a read started. While queues grew, that looked like waste, which turned read-ahead off
  and lengthened the queues: the mixture reached 3,800 ms. It now counts at completion.
- It probed with every 32nd miss, which took random samples from 1.7x to 2.0x. Counting followed reads costs nothing.

The last two changes were made together, and took the mixture from 3,823 to 334 ms. Bands of 4 rows took it to 157 ms.

## Bytes read during a repair

At twice the peak share with 16 MiB caches, a repair took the bytes read for each byte served to between 3.8 and 5.2. The repair's 2.0 is fixed by the code, so
the clients' part had to fall. Measured apart, viewports cost 1.3 and scans 1.04, but together 1.6: each was raising the other's cost.

- **Gathering.** 35 concurrent single reads were served by read-ahead, at twice the bytes of a batch. A single miss now waits an eighth of the mean
  read latency, at most 2 ms, for others of its segment. More than 6 are planned as a batch. Disks that answer within 4 ms get no wait.
- **Scans in progress.** A scan by rows passes four times over a band of 4 MB, and the viewports' ranges evicted it in between. A
  range that was used recently and is not served yet in full now moves to the protected queue.

| Bytes read for each byte served | Before | Gathering | Both |
|---|---|---|---|
| Model: viewports on 35 connections | 3.1 | 1.5 | 1.5 |
| Model: a scan beside them, 7 MiB cache | | 1.62 | 1.35 |
| Viewports and 4 scans, 8,000 tiles a second each | 1.6, 1.5 | 1.1, 1.1 | |
| The same with one node down | 2.2, 2.4 | 1.6, 1.7 | |
| The same with 6 scans | | 2.0, 2.3, 2.1, 2.2 | 1.7, 1.6, 1.7, 1.8 |
| `latency.sh` with a repair, clients only | 3.4, 3.2, 2.4 | 1.5, 2.1, 1.4 | 2.4, 1.5, 1.5 |
| The same, all reads | 4.9, 5.2, 4.4 | 3.5, 4.1, 3.4 | 3.7, 3.2, 3.1 |
| The same, viewport p99 in ms | 56, 56, 49 | 40, 51, 39 | 3,950, 70, 147 |

The first two columns of the last three rows alternated on an idle machine. The other real runs are RAM-backed and from a busy one. There the repair was
not complete when a run ended, which lowers the total by 0.3 to 0.6, and the first run was so starved that it refused puts.
Gathering adds 2 ms to a cold single read. In the model, the p99 of viewports on 6 connections went from 35 to 39 ms, and that of the
nearly saturated mixture from 84 to 90 ms (158 to 186 ms after key-order arrival).

| Tried | Result |
|---|---|
| Merging groups of 2 to 6 misses into one range with read-ahead | The mixture's p99 rose to 156 ms. They are planned one by one. |
| Another round in probation for a scanned range | 1.21 in the model, but 2.2 and 1.9 with 6 scans: real viewers fill the protected half, and the rest is too small |
| A use counts as recent for a quarter of the capacity, instead of half | 1.68 in the model, because a row takes longer than that |
| Rebuilding hot slides first | Not built. A node repairs only its own shards, about two slides here. |

## On separate machines

There a viewport's 35 requests reach the leader over many milliseconds, and a wait of at most 2 ms gathered few of them: disks read 2.5 bytes for each byte served, and 7 with two of 24 nodes down.
The wait is now a quarter of the mean read latency, at most 8 ms, or [40 ms while viewports are slow](read-hedging.md). [The measurement](../measurements/fleet-level-3.md) has the variants. In the model, the longer wait costs the viewport p99 up to 15 ms (2 to 4 ms in the common cases), and changes the bytes by at most 8%.

A quarter of the window for chunks that must be decoded saved as many bytes on those machines. **It was not kept:** in the model, viewports on 6 connections with two of 12 nodes down went from 58 to 280 ms, and beside a scan from 47 to 2,787 ms.

## Limits

Viewport p99 in ms and bytes for each byte served, after row-major / key-order arrival:

| Condition | One batch | 6 connections |
|---|---|---|
| Chunks of 2 MiB | 24, 1.5x / 45, 1.6x | 35, 3.0x / 73, 3.6x |
| Chunks of 512 KiB | 31, 1.4x / 42, 1.9x | 42, 3.0x / 104, 3.7x |
| Chunks of 128 KiB | 53, 1.1x / 103, 1.3x | 169, 4.1x / 866, 5.0x |
| One node goes silent, unknown to the map | 52, 2.2x / 111, 2.4x | 85, 4.4x / 148, 5.1x |
| Two of 12 nodes down | 56, 3.2x / 165, 3.5x | 82, 6.5x / 307, 7.9x |

A small segment holds less than a row of a slide, so no order helps it. A degraded read keeps its window and reads
it from 8 chunks, because seeks are scarcer than bytes while a node is down.

## Popular tiles beyond the cache

`bench get --mode batch --size 1GiB` has six slides of 180 MB, and a leader's default tile cache has 192 MiB. In 78% of the placements two slides share a leader. That node
then used 4 cores, against 1 for a node with one slide, and the cluster served 680,000 to 700,000 tiles a second instead of about 900,000. The machine's other caches stay empty.

The model here is that leader: two slides, each read once in order, and then batches of 11 tiles by Zipf's law. The figures are from the third round of 300,000 tiles.

| Each row adds one change | Chunk reads for each tile | Bytes for each byte served |
|---|---|---|
| Before | 0.131 | 0.33 |
| A use of read-ahead counts only within 1,024 misses | 0.121 | 0.24 |
| A miss without read-ahead caches only its own bytes, from 1 KiB up | 0.118 | 0.22 |
| Only a miss within 64 misses counts as a follower | 0.095 | 0.10 |

Chance followers had kept turning read-ahead on. With all three, the viewport workloads above change by at most 5% in seeks and 6% in bytes, and their viewport p99 by -25 to +18 ms.
On real nodes, bytes for each byte served fell from 0.28 to 0.11 (one run each, on 8 busy cores). **Throughput did not change measurably**: 439,000, 512,000 and 528,000 before, and 409,000,
509,000 and 535,000 after, on a quiet machine whose caches also held other tiles. A tenth of that leader's tiles still miss, at about 95 us each on the leader.

Not built: moving a leadership when a cache overflows, and reads at followers. A sustained load of this size splits its shards after 4 to 8 s.
