# Reads do not wait for aligned rounds

## Problem

After [aligned rounds](aligned-rounds.md) for writes, the confirmations of reads are about a third of the peak mix's messages.

## What was built

The commit "Confirm the reads of open-loop clients in aligned rounds" has it, and the next one removes it. A gateway marks the reads of a host that has sent an even stream for a second. Their leader looks them up at once,
and starts one confirmation for all of them at the next multiple of 8 ms. They join no earlier round, since the detector recognizes a closed loop only if all of its requests wait.

| Peak mix, 5 nodes, at the same time, one run, load average 205 | Without | With |
|---|---|---|
| CPU for each operation, µs | 314 | 303 |
| Messages | 3.64 | 2.96 |
| Viewport p50; p99, ms | 21.5; 50 | 20.8; 47 |

We expected 10%. A confirmation is a small message that a thread handles inline, and the [reserve](processor-reserve.md) had already removed its wakeups.

## Why it is not kept

A cached read takes 4 ms longer on average, which is several times its latency. The tester also showed that the detector takes a closed-loop client with a varying pause for an open-loop one:
four connections then lost half of their put rate. Reads would lose more. That is not worth 4%.

Not built: holding the reads in the gateway, which needs no flag, but adds its wait to that of the disk.
