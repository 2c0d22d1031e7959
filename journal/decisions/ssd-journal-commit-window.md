# The commit window

**Problem.** A frame is padded to 4 KiB, 2 KiB on average. At a node's peak share most records arrive
while the disk is idle, so group commit alone shares few syncs, and three copies multiply the padding.

`BenchmarkOpenLoop` and `BenchmarkClosedLoop`, 6,000 B payloads, unthrottled. One run each, on a shared
32-core machine with a load average of 8. Bytes are journal bytes for each payload byte.

| Load | Window | Bytes | p50 ms | p99 ms | Records/s |
|---|---|---|---|---|---|
| Poisson | off | 1.286 | 1.08 | 2.43 | 900 |
| | 1 ms | 1.110 | 2.17 | 5.19 | 900 |
| | 2 ms | 1.084 | 2.97 | 5.09 | 900 |
| 1 closed-loop writer | off | 1.366 | 0.30 | 0.69 | 3,150 |
| | 2 ms | 1.366 | 0.27 | 0.72 | 3,260 |
| 4 closed-loop writers | off | 1.136 | 0.60 | 1.37 | 5,790 |
| | 1 ms | 1.177 | 0.60 | 2.22 | 5,910 |
| | 2 ms | 1.146 | 0.59 | 3.26 | 5,880 |

Poisson latency counts from the intended arrival, and includes the start of a goroutine by a spinning
generator. Go's timers can lengthen a window by up to 1 ms.

**Choice.** 2 ms, adaptive. It saves 0.2x for each copy, 0.6x for three, and adds 1.9 ms at the median.

A fixed window would limit 4 closed-loop writers to 2,000 records/s, and their arrival rate does not
distinguish them from independent writers. Their timing does: they all arrive early in a window. So the
window stays open only while records arrive in its second half, and is probed at most every 250 ms,
when records overlap. The probes are the cost in the p99 of 4 writers. A frame of 8 records or 64 KiB never waits.

## A few writers on different slides

Four S3 clients on one slide were exempt ([write-path.md](write-path.md)), but on several slides they got 940 puts a second instead of 1,600. They
spend part of each request on other nodes, so they reach a journal out of step, and arrive late in its windows too.

They differ from the peak share in number: four writers never put five payloads into a frame, and 900 independent records a second do in
one frame of nine. Only such a frame now earns credit. A probe needs more frames to see one, so the interval between probes doubles from 125 ms to 4 s.

| 12 nodes, 8 slides, alternating runs | Before | After |
|---|---|---|
| 4 S3 clients, puts a second: an idle machine's disk, the first 2 s of a cluster | 1,320, 1,310, 1,490 | 1,650, 1,680, 1,780 |
| The same, RAM-backed, on a busy machine, for 3 s | 1,530, 2,050 | 3,540, 4,180 |
| SSD bytes for each written byte at the peak share, on that disk, before any index flush | 3.47, 3.49, 3.54 | 3.54, 3.55, 3.54 |
| The same with 100 slides, RAM-backed | 3.56, 3.50 | 3.65, 3.61 |

The rows in RAM had only this change, with two thirds of the final credit. The others also include unrelated changes. The four clients themselves now cost
4.1 to 4.2 SSD bytes for each byte, instead of 4.0 to 4.1.

| Tried | Result |
|---|---|
| Every other frame loses credit, in probes of 8 frames | The probe raised the mean latency of four writers in step above the test's limit |
| A frame without a late arrival loses twice as much | Half of the probes failed at the peak share: 745 frames for 1,000 records, where under 450 are expected |
| A frame of 3 or 4 payloads is neutral, in probes of 6 | Kept |
| Closing a window once the padding happens to be small | On paper, the same bytes for 40% less waiting. It shortens the frames that are the evidence. Not built. |

**Limit.** From five closed-loop clients on, a node that serves several of them can open its window. Well below the peak share
it is mostly closed, so each byte costs more there. A negative `Config.CommitWindow` turns it off.

## 512 B alignment

A temporary counter rounded each frame both ways, during `bench put --peak-multiple 1 --duration 8s` on 12 RAM-backed nodes (one run each, busy machine).
Cells are journal bytes for each payload byte, in one copy.

| Window | Padded to 4 KiB (kept) | Padded to 512 B | The 4 KiB blocks that those writes touch |
|---|---|---|---|
| On | 1.18 | 1.06 | 1.29 |
| Off | 1.36 | 1.09 | 1.59 |

512 B would make the window unnecessary, but only by the count of sectors. Flash is mapped in 4 KiB, so the drive writes a shared block
twice, and a power failure during the second write could tear a frame that was acknowledged.
