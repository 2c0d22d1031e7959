# Proposals in rounds, and the CPU of the peak mix

Unless stated, runs are on an otherwise idle 32-core virtual machine with 12 RAM-backed nodes, and variants alternated. No run gave a wrong answer.

## One busy shard

**Problem.** With 512 closed-loop clients, S3 PUTs had fallen from version 1's 49,000 a second to 38,000, with most cores idle.
The stage histograms showed where a put of 10.9 ms waited: 3.2 ms for its proposal, 2.3 ms for the commit, and **4.7 ms for the apply**.

That load writes one slide at a time, so one shard's serial work limits it. A proposal ran under the sequencer's mutex, and coded staging had added
the coding, five checksums and a buffer of 1.67 times the payload to it. By the profile, the mutex was held for 45% of the time. The apply needed it twice for each entry, and
also made the next proposal itself.

A proposal now holds the mutex only to take and to file its submissions, and the apply makes none. Its wait fell to 1.9 ms.

## Many quiet shards

At the peak mix each put was a log entry of its own, with four messages and four wakeups of followers. Merging within a shard cannot help: at six times the peak share a shard gets a put every 4 ms.
But a node's shards have the same four followers, so one `Proposer` for the node serves them in rounds. It replaces each shard's three limits on entries in flight.

| | Before | Rounds, and the throttle below |
|---|---|---|
| 512 clients: PUTs a second | 40,854, 37,704, 39,966 | 48,658, 47,384, 47,540 |
| p99, ms | 37, 43, 39 | 31, 25, 27 |
| Node CPU for each, µs | 351, 361, 350 | 306, 311, 318 |
| 16 clients on one slide: PUTs a second | 4,336, 4,201, 4,181 | 7,689, 7,331, 7,491 |
| Peak mix at 4x: node CPU for each operation, µs | 464, 453, 463 | 423, 433, 434 |
| Put p99 in the median second after the first two, ms | 43, 49, 43 | 36, 27, 27 |

The first four rows have no throttle, so they are the gain of the rounds alone. The last two were not measured apart from the throttle's change.

| Tried, one run each | Result |
|---|---|
| 1, 3 or 4 rounds in flight instead of 2 | 47,117, 47,145 and 47,014 PUTs a second |
| 1 round, and an interval of 3 ms | 441 µs at 4x, and 2 ms more at the median |

## The throttle held the processors

A throttled device slept in `nanosleep`. A thread in a system call keeps its Go processor until the runtime's monitor takes it back, so four busy disks held four of a node's six, and the monitor
polled every 20 µs. With two threads, six nodes on a busy machine served under half of 5x (one run). The sleep is now a `timerfd` in the network poller.
An SSD write of under 0.2 ms no longer sleeps, and its sync waits for it instead; the modelled time of a commit is the same.

## Wakeups

The profile at 4x is flat but for the Go scheduler, with 21 to 25%: it wakes an idle thread for each socket that becomes readable. Socket calls take 17%, Raft and its messages 13%,
applies 10%, allocation 8% and the index's flushes and compactions 3%.

| Change, at 4x | CPU for each operation, µs | Verdict |
|---|---|---|
| None | 423, 433, 434; in a later series 448, 432 | |
| 4 threads instead of 6 | 404, 400, 412 | A fixed count would slow a busy shard |
| 3 threads | 394, 397 | More late voters: 2.38 and 2.24 journal bytes |
| 4 threads while a node's load is steady (later series) | 416, 414 | Kept, as a case of the rule for reads in `node/threads.go` |
| An RPC frame waits for others only if recent ones came in bursts (later series) | 444, 425; with the row above 417, 414 | Not kept: under 2% |
| The generator with 8 threads instead of 32 | Its own 77, 78 against 90, 92; put p50 1 ms lower | In `peak-share.sh`. It is no gain of the product. |

Not built, by the profile's shares: puts without a waiting task (three wakeups, about 4%), leadership confirmations that wait for a round (4%, at the price of
slower reads), and an event loop that polls all sockets (it would replace most of the scheduler's share, and both servers).

## The first seconds

A step from nothing to 4x stalls for two seconds, with a p99 of 0.5 to 1.5 s, and then recovers. At 3x the first second has 28 to 30 ms. The likely cause is feedback:
the generator opens a connection for each waiting request, up to 12,288, and each costs both sides CPU. It was not profiled.
`--ramp` therefore raises the rate over some seconds, all of which are measured. It changes the load, not the product.

We expected it to remove the stall. It does at 4x, but at 5x and 6x each run still stalls once, between its fourth and seventh second.

## Result

All kept changes, with other work of the same time. Version 1 alternated with the PUT runs.

| | Runs |
|---|---|
| PUTs a second, 512 clients; node CPU in µs | 45,976, 46,672, 45,023; 326, 322, 329 |
| Version 1 | 53,800, 56,721, 54,590; 303, 288, 303 |
| 10 threads instead of 6, one run | 46,067; 357 |
| Staged batches, one run each | 192,100 tiles a second; version 1 195,400 |
| The whole peak for 7 s, one run | 597,500 operations a second, nothing refused or dropped |
| Write p99 of the worst 5 s at 3x, without a ramp | 20.1 ms; 18.8 and 18.6 in the series above, with the RPC change that was not kept |
| At 4x | 25.7, 28.3, 20.9 ms |
| At 5x | 991, 885, 1,036 ms; 27 to 50 ms in the seconds after the stall |
| At 6x | 905, 1,188 ms; 62 to 334 ms after it. An earlier run with four fixed threads and no ramp had 34 to 53 ms after it. |

So PUTs are still 16% below version 1, and more threads do not help. Page faults of the young heaps take 11% of that load's CPU, much of it in the proposer and the followers' readers, which are serial.
Each new slide also costs one fence request for each waiting put, 7% of all requests. Neither was changed.

## Roofline of the reference node

At 6x a node gets 1,800 puts, 4,000 gets and 250 deletes a second. The syncs and seeks are estimates; the nodes count neither.

| Resource | Limit | Needed at 6x | Share |
|---|---|---|---|
| SSD syncs | 5,000 a second | About 650, by the journal's model | 13% |
| SSD bytes | 400 MB/s | 25 MB/s | 6% |
| Disk bytes | 720 MB/s | 14 MB/s of seals, and about 24 MB/s of reads | 5% |
| Seeks | 500 a second | 57 viewports, at one to three each, if nothing is cached; about 7 chunks, and the scans' read-ahead | 15 to 40% |
| CPU | 2.67 of the 32 cores | 6,050 operations at 310 µs, and 67 µs in the generator (one run) | 85% |

So the CPU is the limit, and the seeks would be next, at 15x or more.
