# Bursts of single reads

**Problem.** On 270 machines at half the peak, a gateway's 334 reads a second took 321 writes, and their responses 279. A hot leader served 2,000 reads a second, with a packet in and out for each, and collapsed at the whole peak.
A viewport brings each of ten gateways 3.5 reads for one leader, within a few milliseconds.

[Transport](../../docs/internals/transport.md#bursts-of-reads) has the rules.

## Options

| Option | Verdict |
|---|---|
| Hold reads while one is in flight, as Nagle's algorithm does | Rejected on paper: it doubles the latency of a cold viewport. |
| Hold them until the next aligned round | Rejected on paper. It splits a viewport at the boundary, and the machines' clocks differ by more than a period, so the leader would get it over 8 ms instead of 3. |
| Merge them into one batch request | Rejected on paper. Each read has its own credential, cached copy and retry, and the leader would take 3.5 scattered keys for a random sample. |
| A window of half the gateway's fastest read | First version (4a962c64). It was probably too short, at 1 to 2 ms, and did not react to a busy leader. |
| **That, lengthened by the shard's own latency, with grouped responses** | Chosen (778003b8). A leader that falls behind gets fewer and larger packets. |
| The same for puts | Not built. A scanner sends one gateway 15 puts a second at the peak, so by calculation a wait of 16 ms would save 11% of their packets. |

## Measured

50 three-core machines at the whole peak, before a loss, one run each. The later commits also have other changes, but these counts are of reads alone.

| For each read | Control | 4a962c64 | 5b28a48e |
|---|---|---|---|
| Writes of requests | 0.89 | 0.66 | 0.53 |
| Writes of responses | 0.71 | 0.65 | 0.46 |

At 5% of the peak, requests still took 0.85 writes each. We guessed that a read at the gateway's own shard, at under 1.5 ms, kept switching the window off, and lowered that threshold to 1 ms.

A trace of each read's decision then showed two other causes. The test of [aligned rounds](aligned-rounds.md) for phases refused the first read of most viewports, whose connection is not idle; reads now need only the evidence of spare connections.
And a scan of the same shard kept viewports from being held, so a burst now pays if one in three has company. A latency above 16 ms also counts whole instead of half.
Together, on six starved local nodes at half the peak, these took requests from 77 to 49 packets a second and responses from 67 to 52, in one simultaneous pair. At a tenth of the peak they gained nothing.
On 50 machines at the peak, a read then took 0.42 writes in each direction, against 0.53 and 0.49 in the run before. At 5% it stayed at 0.88; that phase has few slides, so we guess that scans share most viewports' shards.

**Closed loops** ran only on a machine with a load average of about 100, as simultaneous clusters of five nodes with one generator binary. Other changes of the same hour are included.

| S3 GETs a second | 707cdbfe | After | After, without any wait |
|---|---|---|---|
| 4 connections, TLS, three runs | 2,529, 2,279, 1,823 | 2,368, 2,179, 1,886 | |
| 512 connections, mean of five runs | 11,200 | 10,700 | 10,900 |

Another comparison at 512 connections, with each binary's own generator, had 10 to 22% fewer GETs after. We did not reproduce it. On an idle machine, f781ad2f and 35b706de both served 121,000 a second.

**Cost.** At 5% of the peak, the median viewport took 16 ms against the control's 14, on other hosts. On one machine, reads under 1 ms keep the window off.

## What failed

The burst first lived in the part of the router's state that a deposed leader's answer resets: [held reads were lost](../bugs/gateway/held-reads-lost-at-a-deposed-leader.md).
