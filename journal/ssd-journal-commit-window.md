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

**Limit.** A few closed-loop clients that are spread over many nodes can look independent to each node,
and then pay for the window, unless they write to one shard ([write-path.md](write-path.md)).
A negative `Config.CommitWindow` turns it off.
