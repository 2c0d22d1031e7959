# Snapshots of a large index

**Problem.** A node at full scale holds 17 GB of index. Its snapshots went through the memtable in calls of 1 MiB, and only a write stall limited them.
With 10 million entries, one of three rebuilds refused 575 puts and stalled others for 6 s.

## Decision

| Question | Options | Choice |
|---|---|---|
| What travels | The sender's table files; sorted records | Records. A shard's keys are spread over all levels, with dead versions, so the sender has to merge them anyway. The format stays that of version 1. |
| How they are stored | Batches; tables that the receiver builds and ingests | Tables, after the first 2 MiB. A small snapshot creates none. |
| Where tables end | At a size; at the sender's slide boundaries | Both. An empty chunk marks a boundary, which version 1 ignores. Otherwise each later slide would cause a rewrite of 20 others. |
| Clearing the span | A range tombstone; an excise; nothing if it is empty | The last. A tombstone keeps the tables in level 0, and scrub and purge rely on tables that an excise would make virtual. |
| How many at once | All; three for each receiver | Three. All together would each take the whole time, for which their leaders keep no log. |
| Rate | | 64 MiB/s times the governor's factor, in chunks of 256 KiB |

An ingested table is durable at once, so the loader first flushes the record that marks the replica as installing.

## Results

`test/measure/snapshots.sh /dev/shm 11200 10000000 35`: five throttled, RAM-backed nodes at the peak share. The versions alternated on a machine with a load average of 28 to 85,
so only the bytes and the CPU are reliable. The tables of 10 million entries take 400 MB. "Tables" includes the fixes of the next section.

| | Batches (83c7bb7) | Tables |
|---|---|---|
| Seconds to full redundancy | 35, 73, 36 | 14, 39, 18 |
| Put p99 in the worst 5 s, ms | 4,948, 214, 80 | 26, 175, 48 |
| Refused | 575, 0, 0 | 0, 0, 0 |
| CPU of the new node, s | 91, 54, 47 | 45, 37, 40 |
| Index bytes written by it, MB | 1,213, 819, 864 | 898, 799, 839 |

**Ingestion by itself saved hardly any bytes.** We expected half. A table of the last level that spans the place of a missing shard keeps that shard's tables out of the level, and they are
rewritten when they follow. A large shard's bounds now end tables too: 607 MB in one run of 28 s, of which 139 MB were rewritten while the index was too small to have a level between the first and the last.

## The limit of 20 sublevels

On 24 separate machines, the five nodes that installed 80 snapshots refused puts for 5 to 34 s. We first suspected the ingestion, but batches had the same stalls.
Each flush adds a sublevel however little it writes, a snapshot flushes once or twice, and writes were refused at 20 sublevels. One compaction of 100 MB held them for 10 s,
because it asked the throttled SSD for each block of 4 KiB.

| Change | By itself |
|---|---|
| Compactions and scans read 64 KiB at a time | No gain shown: a closed-loop upload of 200 B tiles was refused as often (621,855 and 544,652 tiles against 380,041 and 644,166). Kept for its sixteenth of the system calls, which were half of a throttled compaction's CPU. |
| One more compaction for each 4 sublevels instead of 10 | The deepest level 0 of a node in that upload fell from 25 to 13 (one run each) |
| Waiting flushes share one; a load waits at 20 sublevels; writes are refused at 60 | Not separated |
| All together: 12 nodes, 96 shards, 6 million tiles, two nodes lost at half the peak share (one run each) | Sublevels from 22 to 8, refusals from 316 to 0, the worst second from 4,948 to 30 ms, the last snapshot after 6 s instead of 11 |

That upload, with 16 requests of 30,000 tiles in flight while 14 shards split, is still refused at times, now for full memtables and the limit on pending proposals.
The control group no longer waits for the index, but shares the second limit.
