# The cost of an idle node

**Problem.** 300 idle node processes used 6.1 to 6.9 cores on a quiet machine; the target is 3. Each node
ticked every 100 ms and sent a batch to each of its 8 peers. That was 614 thread wakeups a second.

## Options

| Option | Verdict |
|---|---|
| A longer tick for all nodes | It lengthens every failover. Not built. |
| No heartbeats until a request needs the group | A request then pays the client's 700 ms of silence and the followers' 600 ms in series, and again for the catalog's shard. Not built. |
| An idle node skips 4 of 5 ticks, and says so in each batch | Chosen. |

The peers add the announced ticks to their timeout, so a late heartbeat has the same slack as before.
Idle ticks fall on multiples of 500 ms of calendar time, so that one wakeup receives several batches.
The gain of that alignment was not measured by itself.

| `test/scale/many-nodes.sh BINARY 300 idle`, alternately | Cores |
|---|---|
| Before | 6.13, 6.87, 6.49 |
| After | 1.25, 1.36 (the output of a third run was lost) |

Wakeups fell from 614 to 176 a second for each node (24 nodes, busy machine).

## Failover

An idle node's failure is noticed after up to 1.0 s instead of 0.6 s. But a request that reaches a follower is
evidence against the leader, and cuts the timeout to 700 ms, which is when a client gives up on a silent
leader anyway. `TestIdleClusterFailsOver` isolates two of five idle nodes: every group commits within
1.2 s, and within 0.9 s with such a request.

## What failed

- The first version never finished a leadership transfer between idle nodes. A transfer starts without a
  message and times out after 4 ticks, so it expired inside one idle period. A transfer now counts as activity.

## Under light load

At 100 single calls a second for each node, a profile is flat: 40% system calls, 17% the Go scheduler. With one thread
for each node instead of two, a tile cost 1,200 µs of node CPU instead of 1,475 µs (24 nodes, one run each, side by side), and
the put median rose from 7.2 to 7.9 ms. So a local cluster with four or more nodes for each core uses one thread. Its gain at
300 nodes was not measured, and single calls there still miss 30,000 a second.

Pebble's scheduler had a 100 ms ticker too. It was removed later (`restart.md`), so the idle figures above include it.

## The Go runtime's monitor thread

**Problem.** At 100 calls a second a node slept 1,800 times a second, far more than its 230 messages and 105 syncs explain.
Go's profiler does not sample the thread that causes this; `perf` put 21% of the node's CPU in `runtime.sysmon`. A blocking
system call wakes it, it then polls every 20 µs while any goroutine runs or waits in a call, and it moves the scheduler to another
thread during each journal write, which costs more wakeups.

| Option | Verdict |
|---|---|
| Asynchronous journal writes (`io_submit`, completion by `eventfd`) | It would help every node, but `io_submit` can block in the file system, and would then stop the node. Not built. |
| A timer slack for that thread alone | It starts before any of our code, and setting another thread's slack needs `CAP_SYS_NICE`. |
| A timer slack of 2 ms for the whole process, on a crowded machine | Chosen. Every timer may be 2 ms late, the throttle's included, so the imitated disks are slower. A deployed node has none. |

| `MODE=single many-nodes.sh BINARY 300 faults`, quiet machine, alternately | Tiles/s | Dropped | Put p50 | Longest stall | Node CPU for each tile |
|---|---|---|---|---|---|
| Before | 21,700, 26,000, 26,600 | 183,000, 81,000, 69,000 | 620, 428, 366 ms | 6.3, 4.3, 4.5 s | 721, 682, 657 µs |
| With the slack | 29,400, 29,800, 29,800 | 10,000, 0, 0 | 78, 36, 35 ms | 2.0, 1.0, 0.9 s | 499, 508, 523 µs |

The host was busiest during the first pair. The 7 s stalls were queues on a saturated machine, not a fault of failover.

We expected heartbeats and read confirmations to dominate, and were wrong: with the slack, the ticker is 3% of the profile. The journal's
three syncs for each write are 21%, socket sends 13%, and the machine's disk takes 45,000 writes a second.
