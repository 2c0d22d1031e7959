# Replication: three payload copies among five voters

**Problem.** A write must survive two machines, so it needs five voters. Five copies of each payload
would write 5x to the SSDs before any padding, and the target for everything is 4.2x.

**Choice.** The leader holds Raft's appends for each follower and merges them. Two active followers get
them at once. The standbys get the committed prefix at the next 100 ms tick, in the heartbeat's batch and
without payloads, and write it with a 100 ms `MaxDelay`. A change of the commit index alone is neither
sent as an append nor written: the per-tick claim carries it, and it reaches the journal with the next
record or when a payload release needs it. All groups of a node prefer the same two peers.

In the simulation (`TestWriteCost`: 5 nodes, 300 single 6 KiB puts a second each, memory disks) this gives
3.000 copies and 3.54x journal bytes, without the index. An idle cluster writes nothing.

## Hedge delay

`BenchmarkPut`: 5 nodes in one process on 8 threads, loopback TCP, real files, an in-memory store, 500
closed-loop writers, 60,000 puts, alternating runs. The machine was shared, with a load average of 30 to 50
on 32 cores, so the times are noisy.

| Delay | Copies | Microseconds per put |
|---|---|---|
| Timeout of the faster active follower, max(3 x mean, mean + 6 x deviation) | 3.11, 3.11, 3.08 | 34, 40, 64 |
| Timeout of the slower one, capped at 3 times the faster one's (chosen) | 3.07, 3.05, 3.04 | 37, 41, 70 |

The second halves the extra copies and was 3 to 10% slower in these runs. With one slow follower in the
simulation (6 ms, 50 ms or 2 s added to each I/O) the worst put took 6.0 ms, at 3.01 copies.

## What failed

- A stalled follower was put in probing mode, which bypasses the queue. With a hung SSD it never left that
  mode and got every payload: 3.51 copies. Now only the one probe bypasses the queue: 3.005.
- Sending outside the peer's mutex, with one task sending for all, was meant to enlarge batches. It changed
  nothing (43, 36, 39 us per put before; 44, 39, 39 after) and was dropped.

## Headroom

A single-put entry costs about 350 allocations on the five nodes together, the test's store included. In a
profile, garbage collection was 21% of the CPU and system calls 19%. A state machine that packs concurrent
puts into one entry divides this cost.
