# Cached reads: hops, handoffs and threads

## Problem

After [read-path.md](read-path.md), an S3 GET of a tile that was just written cost over 230 us of node CPU, and the target allows about 120.
In a profile, 15% was a Pebble lookup, since the entry cache filled only on reads. Sealed tiles needed a third hop, to the chunk's node. The
leader handed each request from the connection's reader to a worker, and woke that again for the confirmation.

## Method

A closed-loop S3 driver with 512 connections puts tiles of 6 KB, 4,096 to a slide, and then reads them in random order and verifies
them. The cluster has 12 nodes and default flags. Variants alternate, three times each. CPU time is in us, for all nodes and each tile.

## What each change gains

Each row adds one change. The cluster and the driver shared 8 cores of a busy machine, RAM-backed, so only CPU time is compared.

| Commit | Change | GET | PUT |
|---|---|---|---|
| | Before | 233, 239, 233 | 340, 410, 357 |
| 7ac033f | A seal of staged tiles fills the tile cache | 209, 232, 219 | 395, 438, 427 |
| ea65dc4 | Staging fills the entry cache, now 4-way | 185, 175, 162 | 427, 422, 466 |
| a7cf136 | The reader serves a cached read; the confirmation calls back | 148, 169, 153 | 404, 398, 377 |
| d1632d8 | Response buffers are reused | 158, 161, 167 | 416, 404, 421 |
| 1a810be | Puts to a new slide are not sent repeatedly (and other changes of that time) | 166, 150, 151 | 342, 314, 319 |
| e08c1d5 | Lazy socket deadlines; a single get skips the batch code | 166, 141, 155 | 365, 281, 301 |

- **The seal's copy costs puts** about 15% here. The likely cause is the first touch of the memory that the cache grows into, which would end
  once it is full; that was not measured. Sealed extents have their own queue, which may use free room but keeps only an eighth of a full cache, so ingest
  does not evict what viewers read. A direct seal fills nothing.
- **Reused buffers, lazy deadlines and the single get** gain nothing that these runs can resolve. The profile gave the last two 1.6% and 3%.
  The buffers are for batches, whose responses are large; their gain there was not measured alone.
- **The inline read looks up first and confirms afterwards**, so that a miss starts no round. Extending it to batches of up to 64 tiles and
  256 KiB (86495c1) took a warm batch from 13.4, 13.7 and 15.9 us to 11.6, 15.3 and 11.6; the high run of each had cache misses. Only
  `TestDeposedLeaderServesNoCachedTile` finds a missing confirmation there; 200 random seeds did not.
- **Puts to a new slide** were rejected up to ten times, because each concurrent registration raised the slide's floor again. A gateway also kept
  choosing the rejected fence for 500 ms. Rejections fell from over half of the puts to 5%.

## Threads

On an idle 32-core machine, the changes above took GETs from 66,000, 86,000 and 90,000 a second to 100,000, 105,000 and 106,000. The profile was
flat, with 2.1 context switches for each GET. One run for each `GOMAXPROCS` of the nodes:

| Threads | GETs a second | CPU | Context switches | PUTs a second |
|---|---|---|---|---|
| 5, the default | 105,000 | 189 | 2.1 | 43,600 |
| 3 | 122,000 | 151 | 1.3 | 35,900 |
| 2 | 141,000 | 121 | 0.9 | 27,900 |

The runtime wakes an idle thread for each goroutine that becomes ready. No fixed count suits both, so a node chooses one every 100 ms (`node/threads.go`):
as few as its CPU use needs while its journal is nearly idle, and otherwise all. **This helps only while a node takes no writes**, so the peak mix gains nothing.

The first rule kept all threads above 2 MiB/s of any disk I/O. It gained nothing: 81,000, 88,000 and 96,000 against 75,000, 96,000 and
102,000 with five threads. A trace on 8 cores showed why: a few percent of the reads miss the caches, and their read-ahead reads over 10 MB/s on every node.
With the journal as the signal, all 12 nodes in that trace went down to two threads.

That rule on the idle machine, alternately with SeaweedFS. The adaptive cluster ran first in each round, and the runs had 4 to 14 s of CPU steal.

| | GETs a second | CPU | p99, ms | PUTs a second |
|---|---|---|---|---|
| SeaweedFS | 27,300, 26,800, 28,000 | 882, 899, 884 | 51, 53, 51 | 7,200, 7,600, 7,800 |
| Five threads | 101,900, 100,300, 104,000 | 192, 192, 190 | 19, 20, 18 | 43,800, 43,600, 45,400 |
| Adaptive | 116,900, 112,000, 118,600 | 144, 147, 149 | 17, 15, 15 | 30,600, 39,500, 41,400 |

That is 4.2 to 4.3 times SeaweedFS, so the target of 5 is missed, and it is less than two fixed threads gave; the reason is not known. **Puts were slower.**
The likely cause is that a node with no replica of the current slide gave up its threads just before it led the next. A reduction now needs a whole second
without journal writes. That change is not measured.

## Compared with SeaweedFS

Commit add1ec6, alternately on the idle 32-core machine, on its disk. The first round of both systems had over 80 s of CPU steal.
`bench get --mode batch --size 1GiB --duration 2s` has six slides, and with the default cache two of them overflow one leader's.

| Tiles a second | Runs | Multiple | Node CPU |
|---|---|---|---|
| SeaweedFS, native get | 67,900, 91,100, 91,200 | | 261, 228, 223 |
| Batch get, `--cache-size 1GiB` | 736,000, 973,000, 1,057,000 | 10.8, 10.7, 11.6 | 11.4, 11.3, 10.6 |
| Batch get, default cache: a quarter of the bytes miss | 519,000, 621,000, 653,000 | 7.6, 6.8, 7.2 | 27, 23, 22 |

## Each interface

One run on the 8 shared cores, with a load average above 100. Tiles a second, for 1 and for 64 callers (128 for heads). Warm, RAM-backed.

| | 200 B | 6 KB | 256 KiB |
|---|---|---|---|
| Go get | 900; 44,000 | 850; 37,000 | 650; 11,500 |
| Go batch get | 20,000; 245,000 | 20,000; 178,000 | 6,000; 12,400 |
| S3 GET | 600; 18,000 | 800; 18,000 | 700; 8,000 |
| Go head | 1,400; 67,000 | 1,500; 64,000 | 2,600; 124,000 |
| S3 HEAD | 800; 32,000 | 800; 33,000 | 1,100; 33,000 |
| Go list | 274,000; 3,400,000 | 232,000; 3,400,000 | 168,000; 2,100,000 |
| S3 list | 61,000; 507,000 | 53,000; 452,000 | 43,000; 316,000 |
| `stripeseal export` | 133,000 | 91,000 | 6,300 |

The S3 listing is limited by the generator's XML parser, at 12 us for each key against the nodes' 4. One caller waits for four to six wakeups in
series. The worst gap that could be closed was [TLS](rpc-transport.md#tls).

## Conflicts in the entry cache

About 6% of the GETs left the inline path, and we blamed the tile cache. Counters showed that most were entry misses on the one node with the most slides. A driver that
reads its tiles in turn misses every entry of a set that has more than four. A key now has two sets. That took a cluster's entry misses in 4 s
from 28,400, 26,400 and 26,200 to 422 (one run). The rate did not resolve it: 79,000, 94,000 and 79,000 before, and 81,000, 85,000 and 96,000 after, on a contended host.

## Batches across many slides

A batch of 64 random tiles from 44 slides cost 2.4 times as much for each tile as one from six. Each shard's request had a goroutine, whose stack
had to grow, and usually a system call. `bench get --mode batch --size 1GiB --slide-tiles 4096`, RAM-backed, on a host that withheld up to
half of the CPU time. Alternating runs differed by a factor of two there, so the two versions ran at the same time, on 8 cores each, and then swapped cores.

| Change | Callers | Before, tiles/s | After |
|---|---|---|---|
| One goroutine starts all requests, and those to one node leave in one write | 64 | 47,100, 70,900, 68,700 | 71,500, 102,700, 92,200 |
| The requests of one socket read join one confirmation round | 1 | 4,430, 4,140, 5,480 | 5,310, 5,110, 6,160 |
| | 64 | 77,800, 109,000, 67,900 | 57,900, 96,000, 91,700 |

On 32 cores, alternately, all changes from 63bd43a to 8460fde took it from 289,000, 343,000 and 345,000 tiles a second to 583,000, 738,000 and 727,000.
Batches from six slides gained nothing that could be resolved.

Under load a round is always running, so the second change gains nothing there. A request for several shards was not needed, and would have changed the protocol.

## Not built

The work continues in [async-get.md](async-get.md).

- **An event loop** for the gateway and the RPC readers. It would avoid the wakeups at any thread count, with writes too, but needs a second HTTP path and
  connections apart from replication's.
- **Pacing confirmation rounds.** A node cannot tell many callers from a few fast ones, whose rate a delay would cut.
- **Cheaper cache misses.** In `bench peak --mode upload` at 100,000 tiles a second, index lookups of reads took 8% of the nodes' time, the chunk
  read 4%, and zeroing 1.5%. No candidate promised more than 4%. Disks read 0.89 bytes for each byte served.
- Filling a new shard's caches at a split.
