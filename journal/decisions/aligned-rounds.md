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
| **The same test at the entry, for each client host** | All requests of a client then wait or none does, so the lock shows. One bit in the write's trailer tells the leader. |

Each quarter of the period gains 7 for a period in which it gets a request, and loses 1 otherwise. In the model of `rounds_test.go`, 1 to 16 connections keep 93% of their rate over 3 s and 98% over a minute.
64 connections with a latency of 12 ms kept 95%: their arrivals spread over all phases at times.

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
Rounds save no bytes at the peak share, because a round's one frame ends in 2 KiB of padding, which the commit window fills with the next payload. At 5% of the share, journals write 3.40 instead of 3.61.

The planted bug is `aligned-round-without-wakeup`.
