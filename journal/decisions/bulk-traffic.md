# Bulk traffic and the write tail

**Problem.** On 24 separate machines, put p99 was about 40 ms at the peak share, and 120 ms or more once two lost nodes were rebuilt.

## Method

24 throttled nodes and six clients, each a 4-core virtual machine on a network that is tunnelled in software. `bench peak --peak-multiple 1` went
through the S3 endpoints of the surviving nodes, with 204 scanners, 4 GiB of data and `cache_size = "16MiB"`. The cluster had 48 shards with most of a stripe
staged in each, so that seals ran at their steady rate from the first second. Two adjacent nodes were stopped for good with SIGSTOP, and the repair delay was 10 s.
Every node's histograms were read every 2 s, and each client timed 100 TCP handshakes a second with closed ports. A client's figure is the median of the six.

## The trace

p50 / p99 in ms, before the changes below (one run, with coded staging):

| Stage | Steady | Failover (4 s) | Degraded | Restores and repair | Repair alone | At 5% of the load |
|---|---|---|---|---|---|---|
| S3 PUT at the gateway | 14.1 / 38 | 15.1 / 297 | 14.8 / 47 | 17.9 / 136 | 15.0 / 67 | 9.5 / 27 |
| The write at its leader | 9.8 / 27 | 10.6 / 50 | 10.4 / 35 | 12.6 / 91 | 10.8 / 47 | 5.0 / 15 |
| Admission | 0.3 / 7.3 | 0.3 / 21 | 0.3 / 9.1 | 0.4 / 20 | 0.4 / 11 | 0.3 / 1.7 |
| Commit | 9.0 / 23 | 9.5 / 29 | 9.3 / 29 | 10.7 / 49 | 9.4 / 38 | 5.1 / 15 |
| Apply | 0.3 / 2.7 | 0.3 / 3.0 | 0.3 / 2.9 | 0.3 / 9.1 | 0.3 / 4.6 | 0.3 / 0.7 |
| One follower's round trip | 6.1 / 17 | 6.3 / 19 | 6.3 / 20 | 6.8 / 30 | 6.1 / 24 | 3.7 / 11 |
| Journal queue; sync (p99) | 6.6; 4.8 | 6.7; 5.0 | 6.7; 4.9 | 8.1; 6.7 | 6.9; 5.3 | 2.8; 3.9 |
| Bytes sent by a node, MB/s | 20 | 26 | 33 | 52 | 38 | 0.9 |

**The floor.** One bare round trip took 2.6 / 9.0 ms in that run, and 2.3 / 5.6 ms at 5% of the load. An S3 put needs three, a commit window and a sync: 12 ms at the median.
The tunnel takes about half of a machine's two busy cores, in proportion to its bytes, and the host withheld 0.2 cores from the mean machine and over 1 from the worst.

In the failover, the time is the gateway's wait for a silent leader. In the repair, nearly all writes above 50 ms were on the six neighbors of the lost nodes.
Snapshots were about 1 MB each here, too small to show.

## Changes

| Cause | Change | By itself |
|---|---|---|
| A shard had four small entries in flight, and a commit takes 9 ms | 16 | Admission p99 from 7.3, 8.1, 8.4 ms to 2.0, 1.9, 2.1 (not alternating) |
| Restores began 3 s before the replacement voters existed, so three whole copies replaced each payload's fragments | The audit waits up to 30 s for the replacements, and runs once for both | The busiest SSD's repair writes from 31 and 43 MB/s to 5 and 5 |
| A rebuild received 16 chunks at once, and a seal sent each chunk at the link's speed | `SO_MAX_PACING_RATE` on a separate connection, at both ends | Worst 5 s of the repair from 205 to 99 ms (one pair, with the paced scans below) |

The dialer sets the acceptor's rate with a one-way message, which an older node ignores. Reading chunks in slices would have needed no kernel feature, but costs a seek for each slice.

## Results

The version with all changes (3+2 staging) and version 1 alternated. Two machines whose host withheld the most CPU were replaced before the series. Put p99 of the worst 5 s, in ms:

| Separate machines | New | Version 1 |
|---|---|---|
| Before the failure | 48, 32, 40 | 38, 40, 100 |
| Degraded | 65, 56, 47 | 48, 47, 69 |
| Repair | 151, 97, 81 | 110, 122, 157 |
| As a multiple of the median second at 5% of the load: before; repair | 2.0, 1.6, 1.7; 6.3, 4.7, 3.4 | 1.7, 1.6, 4.3; 4.9, 5.0, 6.8 |
| Seconds to `ok` | 45, 47, 40 | 40, 39, 41 |

| `test/measure/write-tail.sh`, one machine | New | Version 1 |
|---|---|---|
| With the first second | 606, 324, 477 | 485, 215, 26 |
| Repair | 51, 44, 45 | 87, 35, 30 |
| Wave | 67, 34, 46 | 133, 19, 19 |
| Seconds to `ok` | 34, 41, 31 | 33, 27, 25 |
| CPU that the host withheld, s | 133, 20, 51 | 176, 22, 44 |

A second series took coded staging out, with `staging_code = "copies"`:

| Separate machines | New, copies | Version 1 |
|---|---|---|
| Before the failure | 29, 28, 61 | 33, 25, 33 |
| Degraded | 40, 52, 41 | 37, 35, 47 |
| Repair | 88, 140, 99 | 76, 79, 93 |
| Seconds to `ok` | 44, 43, 43 | 32, 32, 35 |

Both targets are missed, and **no end-to-end gain is shown**. Version 1's own repair tail moved from 122 to 79 ms between the series, and in the second it won every pair, and restored redundancy
a quarter sooner. So coded staging is not the only cause. The new version also has the governor, fair disk queues and placement groups, which were not separated.

A third series tested socket pacing by itself, on 24 servers and 4 clients. The hosts became busier from round to round. Figures are the median of the clients.

| Separate machines | Paced sockets | Not paced | Version 1 |
|---|---|---|---|
| Put p50 | 15.5, 17.8, 20.9 | 15.1, 17.4, 19.3 | 13.1, 15.6, 15.5 |
| Before the failure | 33, 66, 92 | 29, 41, 54 | 30, 64, 49 |
| Repair | 126, 228, 260 | 140, 211, 300 | 139, 215, 108 |
| Longest stall, s | 0.98, 2.04, **5.07** | 0.83, 1.11, 1.39 | 0.94, 1.90, 0.85 |
| Failed requests | 0, 0, **49** | 0 | 0 |

**Socket pacing gains nothing, and may do harm.** The stall of 5 s was not traced. Pacing was removed; commits 05534e2 and 4f49954 have it. We believed that it was also the only bound on a
rebuild's rate, but the governor still spaced whole rebuilds, so they were paced twice. `TestRebuildsAreSpacedOnlyWhileClientsWrite` now checks the spacing.

On one machine the new version is worse in every phase of the two
quieter pairs: 13 to 26 ms in a steady second, against 9 to 13. In the second pair, redundancy took 1.52 times as long. The first second's stall, which both versions have, was not traced.
With a cache this small, a seal reads most payloads back as fragments from three SSDs, one read for each; that is the first suspect, after the commit window.

## Not kept, and not built

- **Pacing the decodes of scans.** At 64 MB/s for each decode, the gain was within the noise. At 32 MB/s scans queued for the decode memory, one stalled for 5 s, and 12 were refused.
- **Slower seals** (chunks at 16 MiB/s, payloads at 4 MiB/s): 40 and 31 ms before the failure, but 164 and 204 ms in the repair.
- **Counting a restored payload as 32 KiB** was meant to spare the neighbors' processors. No gain was isolated. The final runs include it, and it stays as a bound on SSD reads.
- **Answering an insert at its commit.** The apply is 0.3 ms at the median and under 3 ms at p99 outside a repair, so at most a tenth of the tail, and reads would have to wait for it.
- **Rebuilding on the destination** instead of the leader. It would even out a small test, whose slides fall on few shards. At full scale the shards are even already.
- **Snapshots as ingested tables.** These runs cannot measure it. Their calls are paced, at 16 MiB/s each.
- **Two cores.** Twelve 2-core machines were 75 to 95% busy at the peak share through S3, with a p99 of 150 ms or more.
