# Aligned rounds

**Problem.** At a node's peak share, 300 puts a second, nothing batches. Each put is a round of its own, with eight messages, and the commit window waits in five journals after those are paid for.

## The design

A leader holds a write until the next multiple of 8 ms of calendar time. Its appends have a flag, for which a voter waits 1.5 ms, so five leaders share one frame.
[Staging](../../docs/internals/staging.md#aligned-rounds) has the conditions.

## Which clients may wait

Four closed-loop connections would fall from 2,500 puts a second to 500.

| Option | Result |
|---|---|
| The gateway marks a request that closely follows its connection's last response | Reasoned: an open-loop pool that reuses its newest connection looks the same from a few thousand requests a second, and a remote closed-loop client does not. |
| The leader tests whether arrivals lock to one phase of the period | Reasoned: four connections with flat keys pass through many leaders. Those that do not wait randomize the phase for those that do, so some would stay aligned for ever. |
| The same test at the gateway, for each client host | Merged first (37f7dbc2). All requests of a client then wait or none does, so the lock shows. **It failed for clients whose pauses vary:** four connections with pauses of 0 to 4 ms fell from 808, 565 and 719 puts a second to 363, 315 and 445. Our model had no such pauses. |
| Compare the client's rate with and without waits | Reasoned: it measures the harm itself, but a tenth needs thousands of requests in each state. |
| **That test, and evidence of spare connections** | An open-loop pool grows for its bursts, so it uses a connection that has been idle for 50 ms several times a second, at any rate. A closed loop never does, and is not even probed. |

In the phase test, each quarter of the period gains 7 for a period in which it gets a request, and loses 1 otherwise. It remains for a host that has a closed loop beside another client.
In the model of `rounds_test.go`, 94% to 99% of open-loop requests wait at 2 to 2,000 a second. Closed loops with pauses of up to 10 ms lose nothing.
Every error but one is harmless: a pool that is small and reuses its oldest connection gets no rounds, and neither does the Go client, which has no connection for each call.

## Measured

`operation_cost.py`, only puts, six throttled RAM-backed nodes with TLS. Each pair ran at the same time, once, at a load average of 70 to 90, so trust the counts.

| At the peak share, for each put | Without | Rounds | Without (second pair) | Rounds and [carried clock samples](carried-clock-samples.md) |
|---|---|---|---|---|
| Node CPU, µs | 1,626 | 1,645 | 1,329 | 888 |
| Messages | 13.6 | 10.6 | 13.6 | 5.6 |
| Syncs | 1.25 | 0.68 | 1.21 | 0.68 |
| System calls; context switches | 117; 47 | 87; 44 | 96; 47 | 57; 24 |
| Journal bytes for each byte | 2.06 | 2.08 | 2.06 | 2.10 |
| p50; p99, ms | 6.4; 14.9 | 10.1; 16.4 | 7.3; 14.6 | 10.7; 18.8 |

We expected 15% less CPU from the rounds alone, and got none: the clock samples still woke every node 750 times a second.
Most of the second pair's gain is thus that of the samples. Rounds save no bytes at the peak share, because a round's one frame ends in 2 KiB of padding, which the commit window fills with the next payload. At 5% of the share, journals write 3.40 instead of 3.61.

The planted bug is `aligned-round-without-wakeup`.

## At which rates

The first version aligned at any rate from 25 payloads a second. On a machine of its own, against 6ff2f6d9 in three alternating runs, the peak mix then took 0.54 of the CPU time.
But a put's p99 rose from 9 to 17 ms at the peak share, and from 13 to between 19.5 and 23.4 ms at three times that. Its limit of 20 ms had no margin during a repair before.
So we compared three variants of one binary, on 12 throttled RAM-backed nodes. The host withheld CPU time in the first run without rounds.

| | No rounds (three runs) | Every 4 ms (two) | Every 8 ms (one) |
|---|---|---|---|
| Peak share: CPU for each operation, µs | 793, 599, 639 | 612, 557 | 574 |
| Put p50; p99, ms | 5.9; 13.4, 10.2, 10.4 | 6.6; 11.1, 11.3 | 9.1; 14.9 |
| Journal bytes for each byte | 2.15, 2.10, 2.11 | 2.36, 2.27 | 2.10 |
| Four times the share: CPU, µs | 493, 423, 433 | 398, 412 | 372 |
| Write p99 of the worst 5 s, ms | 2,081, 283, 17 | 22, 26 | 18 |

So at the peak share, rounds buy about 8% of the CPU time for 5 ms of tail, and we do not use them from 200 to 1,200 operations a second for each node. That costs target C1 and keeps L1.
Below that band they save bytes. Above it they save CPU, and no such run stalled; that evidence is thin. Machines that are short of CPU at the peak share might prefer rounds, and have no switch.

The band first used the journal's rate of records. Rounds merge the puts of one shard into one record, so that rate fell and kept them on. It now counts the leader's operations.

### Two corrections of the band

| Finding | Change |
|---|---|
| On 24 three-core machines, a packet costs about 70 µs and a commit 12 to 25 ms. Rounds inside the band saved 7% of the CPU and 11% of the packets, at a put p99 of 54 against 55 to 65 ms. | A node also aligns while its rounds take over 8 ms on average. The rule itself did not run on those machines. |
| In `write-tail.sh`, single deletes took 7.0 ms at the leader, against 3.4 ms in the even peak mix. The slowest had waited 7 ms for their proposal. Their leaders had no scanner, and so were below the band, while their journals were busy with other leaders' payloads. | Below the band, a node aligns only if its journal also takes under 1,000 payloads a second. |

One binary ran `write-tail.sh` without and with both changes, alternately, on a machine of its own. Each figure is the p99 of the worst 5 s, in ms.

| | Without | With |
|---|---|---|
| Single deletes | 20.5, 20.9 | 19.2, 16.3 |
| Puts | 19.5, 15.4 | 15.7, 16.1 |

Four closed-loop connections made 3,018 and 3,056 puts a second, in one run each. Aligning at every rate gave 18.0 for deletes and 18.7 for puts, in one run.

### The regression of 3 ms

It is the [processor reserve](processor-reserve.md), not the rounds. These are single runs of one binary on a machine of its own: 12 throttled RAM-backed nodes at the peak share, with TLS.

| Variant | CPU for each operation, µs | Put p50; p99, ms | Journal bytes for each byte |
|---|---|---|---|
| Unchanged, with 1.1 active threads on average | 686 | 6.0; 11.9 | 2.19 |
| All six threads | 1,075 | 5.2; 9.6 | 2.04 |
| Followers apply at every tick | 696 | 6.1; 12.2 | 2.05 |
| A write that has waited 0.5 ms shortens the commit window to 1.5 ms | 684 | 5.7; 11.7 | 2.33 |

With one active thread, each of a put's steps on five nodes can wait for up to 1 ms. So 2.3 ms of tail buy 36% of the CPU time, and we keep that trade. Setting `GOMAXPROCS` in a node's environment reverses it.

## Result, and what is open

Three alternating runs on a machine of its own. The CPU figures include the gateway's changes of the same time.

| | 6ff2f6d9 | 43e0b100 | Target |
|---|---|---|---|
| C1: CPU for each operation, µs | 1,108, 966, 969 | 597, 606, 588 | Half: **missed**, at 0.62. With rounds at the peak share it was 563, 514 and 565 against 1,034, 1,042 and 1,011. |
| Put p99 there, ms | 11.2, 8.5, 8.5 | 12.0, 11.1, 11.5 | A regression of 3 ms, explained above |
| W5: all devices, by the kernel | 4.10, in earlier runs | 3.59, 3.54, 3.58 | 3.3: **missed** |
| L1: worst put p99; delete p99, ms | 53, 18, 18; 62, 18, 23 | 18, 18, 17; 21, 21, 18 | 20: missed for deletes, until the corrections above |
| T1: PUTs a second, 512 connections (at 1f96d9a4) | 22,157, 46,847, 48,736 | 39,849, 47,014, 44,175 | **No gain** |
| T2: 4 connections (at 1f96d9a4) | 2,227, 2,663, 2,846 | 2,609, 2,973, 3,008 | Kept |

- **L6 is missed.** At 1f96d9a4, five times the share had a write p99 of 36, 32 and 1,122 ms, against 1,516, 55 and 950. No multiple was measured with the final band.
- **W5.** Journals take 2.00, stripes 1.21, the index 0.22 and metadata 0.06. [A wider code](wider-staging-code.md) was computed and not built.
- **T1 is missed;** see the last section.
- **Item (e) is only begun.** An operation of the mix still makes 230 allocations, against 240, and each put has a waiting task.
- The rule for long rounds has only a unit test and the runs on one machine. Measure it on separate machines.
- Rare events still make their own clock calls: at 5% of the share, that is most of a put's 58 messages.
- No test on real processes stalls a leader's SSD, and nothing ran on separate machines, where clock offsets above 1.5 ms would split a round's sync.

## Applies and running writes

After the rounds, applies took 17% of the peak mix's CPU, half of it in Pebble's skip list. Each apply sets about eight records beside those of its tiles.

| Change, by itself | Result |
|---|---|
| A busy node's followers apply every 400 ms instead of every 100 | Two simultaneous pairs of five nodes: 967 to 882 µs, and 711 to 685 µs for each put; 614 to 560 allocations. Kept. A query that needs the apply starts it. |
| The running writes of a shard are indexed by ID and key, and not scanned six times | `BenchmarkRunningWrites`, with 512 of them: 2,682 to 583 ns under the mutex. Kept. |
| A journal keeps two frame buffers outside `sync.Pool` | They were 14% of an allocation profile, but from the start: 108.6 to 107.2 KB for each put. Not kept. |

## One slide's rate (T1)

512 closed-loop connections write one slide at a time. On a machine of its own, a put of 11 ms waits 2.9 ms for its proposal, 2.7 for its commit and 2.6 for its apply.
The nodes take about 350 µs for each put, a quarter of it on the leader, in a flat profile. The target of 70,000 a second would need 25 of the 32 virtual cores at that cost, and over six on one leader.

| Variant, by itself | PUTs a second, against the unchanged run before it | Verdict |
|---|---|---|
| Fragments are coded before the replica's mutex is taken, in the last payload's code | 41,672, 42,810, 42,529, 45,593 against 40,201, 41,312, 41,588, 44,170 | Kept: 3% |
| The entry cache ignores applies of over 32 records, instead of 1,024 | 41,066, 41,329, 44,800 against the last three | No gain |
| The nodes' memtables differ by up to 40%, so that their flushes are staggered | 39,183, 40,275, 43,400 against the same | Worse. No second of `write-tail.sh` shows a flush either. |
| A round every 0.5 ms during a stall, instead of every 2 | 41,044 against 40,201 | No clear gain, and six times the copy entries |
| 12 threads instead of 6; the same without the reserve | 39,007; 37,976 against 40,201 | Worse |
| One slide for the whole run, which removes all fence requests and registrations | 43,218 against 40,201 | The bound of any work on a new slide's start: 7% |
| 2,048 connections | 44,718 against 40,201 | So latency is not the limit |

The leader's apply is about 60% busy, and its proposer 37%. A first reading of 76% included the probes' own cost. Only less CPU for each put would reach the target, which is design 9: no task, decoding or allocation for each put.
