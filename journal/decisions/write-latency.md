# The tail of write latency

**Problem.** On 12 throttled nodes at twice the peak share, the write p99 of the worst 5 s was 13 to 34 ms, 39 ms with an
expiry wave and 58 ms with a repair. It rose while stripes were sealed, and pacing the chunks had not explained it.

## Method

A temporary patch stamped each put at nine points (intended start, send, leader's queue, proposal, commit, start and end of
the apply, wakeup, response), and logged every span above 2.5 ms on every node: journal writes, device calls, the phases of an
apply, plans, payload reads, collections. A script joined them by key, took the slowest 1%, and listed the spans on the leader that overlapped each
burst. All runs were on an otherwise idle 32-core virtual machine, for 16 to 18 s. On a busy machine the trace showed only CPU contention.

A median put of 4.1 ms spends 3.0 ms between proposal and commit. About 2 ms of that is the
[commit window](ssd-journal-commit-window.md), which the SSD's wear needs. It has no part in the tail.

## Causes

The changes were made together, and their end-to-end gains were not measured one by one. Each row has its own span, from three traced runs before and five after.

| What a slow put waited for | Before | Change | After |
|---|---|---|---|
| The shard's mutex, which a seal held for reading while it checksummed 16 MB. The apply queued for it, and every request behind the apply. | 22 to 37 waits a run, up to 22 ms | The seal locks for each payload lookup | At most 1, of 4 ms |
| A processor. A seal read uncached payloads with 8 tasks. A thread in a short system call keeps its Go processor, and with all 5 taken nobody polled the sockets. | In about half of the worst bursts; up to 21 ms before the leader's queue | One local read at a time for each job | In 2 of 35 bursts; the reads of a stripe take 210 ms instead of 40 |
| A processor again: at each tick, all followers of a node applied their deferred entries at once | 3 to 5 at once in bursts during a wave | One task serves them in turn | 1 or 2 |
| Index reads inside the ordered apply. Pebble charges memtables to the block cache, so a third one, which an iterator retains, left a small cache no room. Each lookup then read a filter of about 300 KB, and the slow iterator retained more memtables. | One load of 758 ms on a leader, and one of 15 s on a follower | The cache is credited with memtables beyond two, and level 0 tables have 2 MiB instead of 16 | At most 37 ms on a leader |
| The same for the 256 old keys of a wave's delete | Mean 8 to 9 ms, up to 76 ms | That, and the leader reads them before it proposes | Mean 4 to 5 ms, up to 32 ms |
| The journal's writer, which created the next extent. Hedging does not help, because a leader applies only what it has synced itself. | 3 to 40 ms for each extent | The cleaner keeps a spare one | Not traced |

The first and second rows are why the tail followed the seals. The second and fourth need caches that are small beside the data. The trace located the fourth in the
index reads; its mechanism comes from Pebble's source, and `TestRetainedMemTablesDoNotDisplaceTheCache` reproduces it.

What remains in the trace: syncs of the one real disk that 12 nodes share (up to 13 ms), the apply of a relocation
(4 to 12 ms when it meets a page fault or a new memtable), and the load generator's own collections.

## Wrong guesses

- **Too few processors.** `GOMAXPROCS=10` instead of 5 gave 9.6 and 16.3 ms against 11.5 and 12.2 ms, for 7% more CPU. Not adopted.
- **Chunks ahead of replication messages.** They have a connection of their own.
- **The planner and the erasure code.** A plan takes 20 ms, but on one processor and outside the mutex.
- **The catalog.** The first puts of 8 new slides wait up to 8 ms, once.
- **The throttle.** Its sleeps overshoot, which makes the SSD slower than the reference: a lone commit takes 0.35 ms more with it, for a
  modelled 0.22 ms. It was left so.

## One put at a time

A busy machine, 12 nodes, p50 in ms, one run of 4 s each:

| Devices | Go client | S3 | Of that, proposal to commit |
|---|---|---|---|
| RAM | 1.05 | 1.62 | 0.5 to 0.6 |
| RAM, throttled | 1.42 | 1.88 | 0.9 |
| Disk | 1.42 | 1.79 | 1.0 |

No timer is on the path. The time is one sync and the hops, four with the Go client and six through S3, each of which wakes an idle core
in 0.1 to 0.2 ms. Nothing was changed. Four S3 clients that write one slide get 1,600 puts a second. On four slides they get 940,
because the commit window takes them for independent writers.

## Pacing repair

A fixed 32 MiB/s of stripes for each node is too slow where the cluster has room, and says nothing where it has none. The latency
of puts is no usable signal, because most nodes that rebuild lead no busy shard. So a leader times quorum confirmations, every 4 ms, while
it rebuilds. They pass the same processors, links and connections as a put. The time by which they exceed the fastest one plus 5 ms, times
200, is the pause before the node's next rebuild. The old rate is the floor, and 16 times that the ceiling.

The signal does not include SSD syncs, which a repair of chunks does not use, or reads of capacity disks, which the
[disk scheduler](disk-scheduler.md) protects. It has not been tried on separate machines, where the link is the limit.

## Results

`test/measure/latency.sh`, 18 s, on the idle machine's disk. The commits before and after all changes above alternated.

| | Before | After |
|---|---|---|
| Wave: write p99 in the worst 5 s, ms | 87.0, 29.8, 29.4 | 12.3, 11.5, 13.6 |
| Wave: its own deletes a second, closed loop | 23,200, 30,000, 28,600 | 18,700, 26,800, 18,800 |
| Repair: write p99 in the worst 5 s, ms | 14.3, 53.2, 15.2 | 11.6, 11.2, 11.2 |
| Repair: segments a second | 15, 14, 12 | 33, 24, 23 |
| Repair: viewport p99, ms | 46, 51, 55 | 43, 51, 45 |
| Repair: bytes read for each byte served; of that, for clients | 3.9, 4.3, 4.2; 2.2, 2.6, 2.8 | 4.1, 4.8, 4.5; 2.1, 2.7, 2.3 |

The wave's rate is the likely cost of the prefetch, which reads each entry twice. It also depends on the wave's random size.
The repair before was not complete when its run ended, so it had read less. The host took 25 s of CPU from the first pair of "before" runs, and 3 to 9 s from the others.

[measurements-version-1.md](../measurements/measurements-version-1.md#measured-latency) has the other conditions, which were measured only afterwards, on commit `0cb5ba2`.
Put p50 and p99 without an event were 6.4 and 19.9, 3.3 and 7.8, 3.7 and 7.9 ms. With pacing off, the tail appears in the last
3 s of a run, when compaction has written 0.7 to 1.3 GB instead of 0.2; it was not traced. At six times the peak share the worst 5 s had 1,352, 354 and 352 ms, and at eight
569, 483 and 420 ms, with the host withholding 12 to 51 s in each run. The cause was not traced; those runs write about 10 GB or more to the one real disk.
Five times, waves by prefix and S3 clients were not measured.

**Bytes read during a repair are counted rightly,** because they wear the disks, but the ratio describes the run's length. A node's
repair reads about 3.4 GB here at any pace, against 1.7 GB served in 18 s. A slower repair would meet the target, and read more in all, because every
read of a missing chunk reads 8 until then.

SSD bytes at the peak share (`put --peak-multiple 1 --duration 75s`, one run) are 3.63x of the written bytes afterwards, against a recorded 3.54 to 3.62x.

## Repair on a slow network

On 12 separate machines at the peak share, the start of a repair stalled requests for 2.03 s (one run at 94d2acd). The floor of
32 MiB/s, doubled without a spare chunk, was near what those links carry, and all of a node's jobs reserved their turns before the first
delay was measured. A node now rebuilds one segment at a time, and goes down to a quarter of the floor after a stalled round trip. The longest
stall was then 0.95 s, at the failover (one run), and 1.15 s on 100 machines. A lower floor for everyone was rejected without a trial,
because a saturated machine always has late round trips and would repair four times slower.

## A wave on 24 nodes

All the work above used 12 nodes. With 24 on the same machine (877b10d), a wave gave 79, 74 and 116 ms, although the nodes used only 15 cores. We suspected
the shared disk. It adds 1 to 2 ms to every commit, but the tail had seven other causes. The same nine-point trace found them, grouped by leader and by quarter of a second.

Only the first and the last change were timed by themselves. For the others the evidence is their own span in the trace.

| What a slow put waited for | Change | Evidence |
|---|---|---|
| A Go processor. 24 nodes got two each, as does a 2-core machine, and an index compaction and a seal took both. | At least six threads | 22.8 and 71.2 ms with nothing else changed. With a slow wave on a busy machine, 795 ms with two and 12 with six (one run each). |
| The proposer's window of four entries: first the end of a stall, then its own commit | Further entries at half the usual commit time | That wait fell from 3 to 32 ms to 1 to 7 ms in the slowest 2% |
| The apply of a wave's 1,024 deletes in its own shard, 7 to 30 ms. The prefetch only warmed a cache of 3 MiB. | The apply takes the records that the request has read | Apply under 2 ms in the slowest 2% of nearly every second |
| The disk, exactly 2 s after the first compaction. All chunks of the freed segments were punched at once, at 0.6 ms each. | A random delay of 1 to 3 s | A commit of 46 to 58 ms in that second in three of six runs before, and in none of six after |
| Index compactions, which equally loaded nodes start together | They work a quarter of the time unless level 0 is deep or a purge waits | No gain was isolated |
| The load generator's collections, 10 to 20 ms every 3 s | 2 GiB of headroom | This corrects the measurement, and is no gain of the product |
| The wave itself, at 25,000 to 35,000 deletes a second on five replicas | [Paced](../../docs/compaction.md#pacing) while clients put | A wave that the generator held to 7,000 a second had the lowest p99 of five variants on most of the machines that ran it |

The pacer first looked only at the node's own puts, which gave 24.4, 21.5 and 14.5 ms. Letting any seal turn it on gave 20.5, 21.8, 51.2 and 16.4 ms on a busier host, so that gain is not shown.
It stays because a leader without puts still loads its followers. A pause before the proposal was rejected, because it ages the fence. So was a longer limit than 125 ms, which would shrink the sender's window and cause refusals.

### What failed

- **A 100 µs kernel time slice** (`sched_setattr`). It looked like a gain on a busy machine (15.7 against 39.7 ms), and gave 38 and 60 against 23 and 71 ms on a quiet one. It mostly moved the wait to the load generator.
- **One scheduling group for all nodes, or a higher priority for the generator.** Neither was clear of the noise.
- **Six threads on 2-core machines** did nothing for the tail there in one run, which is the network's.

At 8460fde on the disk, the worst 5 s had 18.7, 31.6 and 21.0 ms, with 2, 26 and 3 s withheld by the host. The last shows that a quiet host is not enough.
Three runs before those had a whole-run p99 of 11.9, 14.1 and 17.9 ms and worst seconds of 118, 18 and 32 ms; their worst 5 s were not recorded.

### What is left

The host. Ten 8-core machines ran the same six-node cluster at the same time: one gave 8 to 14 ms with six threads, and the worst 90 to 311 ms.

Without cgo, as in the release archive, Pebble allocates a new memtable on the Go heap. On those machines that stalled all applies of a node for 60 to 220 ms at some of its first flushes; later memtables are recycled.
A follower's large batch can also hold up a leader's commit on the same node for 8 to 18 ms, because Pebble publishes batches in order. Neither was changed.
