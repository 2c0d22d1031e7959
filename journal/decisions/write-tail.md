# The first second of a load, and the start of a repair

**Problem.** `test/measure/write-tail.sh` had a put p99 of 46 ms in the load's first 5 s and 27 ms in the repair. At three times the peak share, the first seconds stalled for up to 2 s.

## Method

A temporary patch logged every span above 4 ms in the nodes and the generator: the stages of a write, dials, fences, catalog pins, clock reads, flushes, snapshots, rebuilds, and the
overshoot of a sleeping task. They were counted for each second. Versions alternated on an otherwise idle 32-core virtual machine, which the load keeps 65 to 75% busy.

## The first second

The slow spans were the generator's dials: 400 to 5,100 in that second. Linux doubles a process's table of descriptors on demand, and in a process with threads it then waits for
an RCU grace period, during which no thread gets a descriptor above the old size. A small program measured 40 to 135 ms for each doubling. The delayed requests open more connections, which doubles it again.
Nodes and the generator now grow the table once, at their start. Part of the gain is thus a correction of the generator; the two parts were not separated.

| Put p99, ms | Before | After |
|---|---|---|
| First second | 745, 95, 352 | 21, 18, 25 |
| Second second | 1,311, 13, 10 | 12, 10, 10 |

Wrong guesses: cluster time, fences and RPC dials had at most a few slow spans. The catalog's commits for 200 new slides delay 8 to 54 puts by more than 8 ms, once.

## The replacement of voters

At the end of the repair delay, all 22 nodes began a rebuild, while six took 20 snapshots and restored payloads. In a profile at 0.3 times the peak share, that second
used 7 cores more than the one before: 1.5 for index flushes and compactions, 0.4 to send snapshots, and most of the rest for chunks. A write needs all five voters, so one busy node delays the puts of many.

These changes were measured together: a node's first rebuild waits 1 to 2 s; repair runs at a quarter beside snapshots and restores; a rebuild starts its 16 reads up to 16 ms apart;
a snapshot counts 16 MiB more; and gateways give the governor their latency.

| Without a wave | Before | After |
|---|---|---|
| Put p99 in the repair's worst second, ms | 138, 51, 207 | 38, 27, 496 |
| Puts above 20 ms in the second of the snapshots | 1,494, 444, 526 | 60, 29, not recorded |
| Seconds to full redundancy | 29, 22, 21 | 24, 23, 26 |
| CPU that the host withheld, s | 58, 9, 34 | 47, 21, 282 |

In the last run the host withheld a quarter of the machine, and every second was slow.

On 24 separate 3-core machines, repair at its floor saturated the neighbors of the lost nodes, and puts took seconds. So the factor now falls to 1/16 once a tenth of the writes are 50 ms late, for a minute at most.
Reads of capacity disks count as activity too, because unpaced repair made degraded reads time out. Both have unit tests, and neither was measured by itself.

## Removed

Commit 9dd9c37 is the last with the pacing of index compactions, and with the pacing of deletes after a seal. Runs of 44 s:

| Worst 5 s, ms | With | Without |
|---|---|---|
| Put, before the loss | 4,948, 15.1, 14.4 | 20.2, 20.9, 12.6 |
| Put, repair | 104, 21.0, 22.5 | 24.8, 18.8, 20.4 |
| Put, wave | 102, 19.5, 19.6 | 23.8, 17.2, 19.5 |
| Single delete, repair | 91, 25.2, 32.0 | 24.8, 19.5, 23.2 |
| Single delete, wave | 177, 22.1, 23.4 | 28.5, 26.1, 22.8 |
| Seconds to full redundancy | 33, 33, 24 | 35, 25, 25 |
| CPU that the host withheld, s | 235, 4, 3 | 2, 4, 7 |

The first run shows what remains: while the host withheld that much, the backlog grew for 8 s. These runs have a small index, so they say little about compactions of a large one.

Batch deletes also lost their factor of 2, and their test has its limit of 800 ms again. That limit found a fault: each sample of the put rate dropped the debt of the request that was waiting.

## Not changed

- **A seal's reads of fragments** from three SSDs were 0.24% of the nodes' CPU at 0.3 times the peak share, including those of restores.
- **Single deletes in a wave** stay above 20 ms. They were not traced by themselves. A wave has about 80 applies a second that take more than 4 ms.
