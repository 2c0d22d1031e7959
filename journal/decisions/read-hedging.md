# Hedged reads under overload

## Problem

On 600 machines at the whole peak, disks read 7 bytes for each byte served. New metrics on 270 machines (trunk with only those metrics, whole peak, means for one node) gave the causes:

| Chunk reads | MB/s | Remark |
|---|---|---|
| Direct | 10.5 | For 3.3 served. Each took 0.19 s. |
| Decodes around demoted nodes | 5.1 | No credit was needed |
| Around silent and unresponsive ones | 4.8 | Likewise |
| Hedges with credit | 2.0 | |

A decode took 2.6 s on average, and only 2.5 of 9.4 hedges a second ended in one. A fetch queued for decode memory, and did not notice there that its target had answered.
Disks were not the limit: at half the peak they made 11 of 500 seeks a second, with a queue of 1.4 ms.

## Method

`fleet_model_test.go` runs the real store in simulated time, with the reads of one `bench peak` client: 11 slides with a leader each and a cache of 10.5 MiB, 48 viewports a second as 35 single reads through
ten gateways, and four scans. Disks are FIFO, and processors are free, so extra reads cost less there than on real machines. Each figure is the mean of four seeds of 20 s.
A *stalled* node answers once in 400 or 600 ms. Each cell is the viewport p99 in ms, and the bytes read for each byte served.

| Conditions | Before | Credit, no queue, spare chunks | And the other three |
|---|---|---|---|
| 100 nodes, jitter of 1 ms | 33; 0.95 | 34; 0.95 | 32; 0.96 |
| Jitter of 10 ms | 96; 1.75 | 100; 1.75 | 88; 1.22 |
| 5% stalled | 241; 1.86 | 186; 1.88 | 190; 1.73 |
| 10% stalled, 6 others demoted | 407; 3.79 | 484; 2.65 | 399; 2.25 |
| All stalled, jitter of 50 ms, 8 demoted | 1,367; 12.69 | 563; 3.75 | 629; 1.48 |
| 24 nodes, all stalled, 2 demoted | 3,417; 8.28 | 656; 2.38 | 659; 1.28 |
| 24 nodes, every seek 100 ms | 955; 1.61 | 1,030; 1.67 | 814; 1.26 |
| One of 22 slow and demoted | 34; 1.69 | 36; 1.69 | 36; 1.70 |
| The same before its demotion | 222; 1.71 | 134; 1.68 | 129; 1.71 |
| One slow disk in 10 nodes, before its verdict | 220; 1.07 | 115; 1.07 | 117; 1.07 |
| Two of 22 stopped | 177; 2.56 | 111; 2.52 | 139; 2.57 |

The other three, each added alone to the middle column, in the row with a jitter of 50 ms (3.75 bytes):

| Change | Bytes | Why |
|---|---|---|
| No promotion (the kept rule allows those that can help) | 1.97 | A viewport that arrives slowly begins as samples. Each was read again after 15 ms, in case a sampler had filled the disk's queue. |
| Demoted nodes are asked if they are not rare | 2.71 | Most are only busy, and 16 others are as late |
| Misses gather for up to 60 ms (40 was kept) | 2.71 | Fewer viewports fall apart into small groups with read-ahead |

## Decision

- A decode around a live node needs credit from the node's `AvoidanceBudget`, and memory that is free now. Otherwise the fetch waits for its target.
- Three cases need no credit, because something else bounds them. One is a rare demotion: one node, or one in 100. One is a read that has taken 32 times the mean latency.
  The third is a node that ignores probes, while at most two do, and for twice as long as the slowest recent answer took.
- Bulk decodes may use only the top eighth of the budget. One window of a scan costs up to 16 MB, which is all that viewports have.
- Late reads are canceled by a one-way message that names their extent. Reads younger than 60 ms are not, because a packet costs more than they do.

**Why rare demotions are free.** By calculation, one slow node of 22 adds 71% to the chunk reads, and a viewer stays in one chunk for several viewports. The budget's burst is about eight decodes.
With credit alone, such a viewer would wait for the slow node, and L7 forbids that.

## What failed

- A hedge after two thirds of the delay: 161 ms instead of 186 with 5% stalled, but 422 instead of 369 with 10%, where it used up the credit sooner.
- Unlimited credit and ten times the memory gave 320 ms with 10% stalled, against 369. A 16+3 decode has 18 sources, and three of them are then stalled in 27% of the cases. No policy helps there.
- The longer gathering first followed the mean latency alone. After a cold start, the leaders of unpopular slides kept that mean for many seconds, and the p99 of a calm cluster went from 33 to 46 ms. It now also needs a slow latest read.
- The means first covered all credentials. One whose viewports saturated the disks then lengthened the others' gathering and denied their promotions: their p99 in `TestViewportsGoAheadOfBulkReads` was 95 ms, and is 62 with a mean for each credential.
- No read-ahead for bytes that were read and evicted within 10 s, as late tiles of a scan are in a backlog. With a mean delay of 1 s before the leader, bytes fell from 5.9 to 4.0, but chunk reads rose by 17%, and the dense sampler of that test lost half of its rate.
- Holding the responses of single misses for up to 5 ms, until the shard's other misses were ready. On ten local nodes under the peak mix, socket writes for each response fell from 0.63 and 0.60 to 0.55 and 0.53. The transport's reply groups now do that.

- Without any rule for silent nodes, a scan without credit, or a new leader with a high mean, waited 700 ms for a stopped node. That adds to a failover, and L4 allows 1.5 s for both.
  With the third case above, the longest read with two of 22 stopped went from 845 to 309 ms (eight seeds). With all nodes stalled, its probes raise the messages for each tile from 0.051 to 0.072; they were 0.305 at first.
- No hedge for the long ranges of scans, or none while the latest reads of two other nodes were late too. Each changed the bytes by at most 4%, which is the noise of four seeds.
- For a leader with two scans, whose bands exceed a cache of 10.5 MiB, the model reads 2.0 bytes for each byte served, as a real one did. Each attempt changed that by under 10%, made it worse, or cost more requests:
  evicting fully served extents first, keeping unserved or decoded ones longer, smaller windows, and no read-ahead for gathered viewports. The default cache is 256 times as large.

## The queue of decodes around failed nodes

After a loss on 50 machines, reads at a hot leader waited 3 to 5 s for decode memory although a chunk read took 46 ms, and it kept decoding for seconds after it had lost its shards.
The model has the whole peak on three or four leaders, two stopped nodes, and 8 or 10% stalled. Each cell is the viewport p99 and the longest read in ms, and the bytes, for three seeds. The middle rows each add one change.

| | 50 nodes | 24 nodes |
|---|---|---|
| Before | 559; 2,947; 4.58 | 1,772; 3,427; 5.60 |
| A decode is not repeated in another flow for being late, and is dropped if its range has arrived | 603; 2,635; 4.21 | 1,117; 3,492; 4.85 |
| A decode releases memory as its inputs arrive, down to a quarter | 504; 3,088; 4.29 | 643; 1,984; 5.14 |
| Not kept: an earlier form of that, with 16 KiB of read-ahead for such chunks while decodes queue | 495; 2,060; 4.24 | 710; 2,606; 4.86 |

The last row needs up to 72% more messages. With viewers on 6 connections beside a scan, and two of 12 nodes down, it took the p99 from 101 to 2,893 ms, because the further seeks keep the queue long. With 64 KiB it saved at most 3% of the bytes.
The longest read varies by a second between schedules. Spare chunks for scans left a second silent node unmarked, and were not kept.
With another schedule, two cases of `TestSlownessOfAllNodesCausesBoundedWork` sent 0.13 messages for each tile, against its limit of 0.12; the committed schedule has 0.10.
The decodes of a leader that has lost its term are dropped as well, which the model does not have. The inputs in memory can now reach four times the limit, but the bytes in transit stay about the same.

## Real processes

22 throttled, RAM-backed nodes on a machine at a load of 77 to 169, with 2,500 viewport tiles a second for 15 s. Every node ran for 100 ms and was then stopped for 200 ms. No request failed.

| Build | Bytes for each byte served | Chunk reads of hedges | Viewport p99, ms |
|---|---|---|---|
| Before | 2.54, 2.62, 2.69 | 3,430, 3,830, 3,624 | 1,171, 1,211, 1,359 |
| The last column above; alternated with that | 1.24, 1.15, 1.16 | 962, 944, 722 | 889, 893, 1,029 |
| With a mean for each credential | 1.26, 1.24 | 948, 1,052 | 936, 902 |
| A late timer gets one more wait, because the leader itself was paused; alternated with that | 1.23, 1.13 | 582, 780 | 954, 872 |

## Separate machines

Two runs on 270 machines at the whole peak, before the loss of two nodes. The second also has the changes to the transport, replication and demotions, so it does not isolate these. Figures are the means for one node.

| Build | MB/s read from capacity disks | Of that, for decodes | Mean wait for content, ms | Mean decode, ms |
|---|---|---|---|---|
| With only the metrics | 21.2 | 12.2 | 674 | 2,582 |
| 3a8c897e | 5.9 | 0.7 | 24 | 46 |

## Not built

- **Reads of a hot slide at followers.** Without leases each read still needs a message to the leader, and the leader's cost is its packets. A second cache would also read the same ranges again.
- **Decoding on another node.** After a loss on 50 machines, the busiest leader received about 100 MB/s, half of it inputs of decodes. A helper would spread those, but save no byte.

## Waiting costs processor time

On the saturated machines, 6% of a node's time went to waiting reads that woke to be classified again. A read whose extents have the highest shape of its own credential now sleeps until they are done.
Another wakes after half the mean latency of that credential's viewports, if that exceeds 15 ms.
