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

## Applies and running writes

After the rounds, applies took 17% of the peak mix's CPU, half of it in Pebble's skip list. Each apply sets about eight records beside those of its tiles.

| Change, by itself | Result |
|---|---|
| A busy node's followers apply every 400 ms instead of every 100 | Two simultaneous pairs of five nodes: 967 to 882 µs, and 711 to 685 µs for each put; 614 to 560 allocations. Kept. A query that needs the apply starts it. |
| The running writes of a shard are indexed by ID and key, and not scanned six times | `BenchmarkRunningWrites`, with 512 of them: 2,682 to 583 ns under the mutex. Kept. |
| A journal keeps two frame buffers outside `sync.Pool` | They were 14% of an allocation profile, but from the start: 108.6 to 107.2 KB for each put. Not kept. |
