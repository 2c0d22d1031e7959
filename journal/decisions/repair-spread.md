# Repair of a dense machine

**Problem.** A machine with 42 TB of tiles has 50 TB of chunks, and each is rebuilt from 16 others. The target is one day. Disks that clients saturate leave 19 MB/s
on each node for that, and the busiest source decides the time.

## Options

A model of 600 nodes without racks, in which every window of every ring is used equally: 300,000 trials of six failures, and the mean over 20 lost nodes. For today's placement it gives 1.0% and 8.7,
where the placement code gives 1.3% and 9.1. The work is that of the busiest node, as a multiple of the mean. No repair of this size was timed.

| Stripe | Rings | Parity's share of W1 | Loss by six failures | Work, any sources | Work, without the closest neighbours | Days at 19 MB/s | MB/s for one day |
|---|---|---|---|---|---|---|---|
| **16+3** | **8** | 1.19 | 1.0% | 8.7 | **6.0** | 5.2 | 99 |
| 16+3 | 12 | 1.19 | 1.5% | 6.9 | 4.6 | 4.0 | 76 |
| 16+3 | 16 | 1.19 | 2.0% | 6.0 | 3.9 | 3.4 | 64 |
| 12+3 | 24 | 1.25 | 1.4% | 5.8 | 3.5 | 2.5 | 47 |
| 16+4 | 128 | 1.25 | 0.3% | 2.5 | 1.6 | 1.5 | 28 |
| 20+4 | 128 | 1.20 | 0.6% | 2.3 | 1.6 | 1.7 | 32 |
| 20+4 | 256 | 1.20 | 1.2% | 1.8 | 1.4 | 1.5 | 29 |

- **No placement reaches a day at 19 MB/s.** A perfectly even repair of 16+3 moves 1.42 TB on every node, which takes 21 hours, and random placement is 1.2 to 1.3 times that.
- With racks and the voters' 0.2%, 12 rings would be at 2.2%, over D2. Trailers, tables and checkpoints add about 0.03 to W1, which excludes 12+3 and 16+4.
- **Built: a rebuild leaves out the two sources that are closest to the lost node on all rings.** It needs no state and changes no placement. With the placement code, 100,000 stripes and 20 lost nodes,
  the busiest node does 6.3 times the mean instead of 9.1. That is 9 TB: 5.5 days at 19 MB/s instead of 7.9, and 6 hours on idle disks, where the leaders' base rate makes it 14.
- **Not built, and the way to the target: 20+4 on 128 rings, with a sixth of the disks' time for repair.** It keeps W1 and halves D2. It needs 26 nodes, a ring count that depends on the geometry,
  a rebalance of all old stripes, and a measurement of R1 with that share.

## Measured rates

The 19 MB/s above were a wrong premise: **the peak share does not saturate the disks.** Viewports and scans read adjacent tiles. One day needs 104 MB/s from the busiest source, and 18.4 MB/s of stripes from each leader.
All runs had throttled, RAM-backed nodes with 16 MiB of cache, the Go client, and load averages of 57 to 270, so their latencies are noisy.

**Sources.** In a small cluster no source is the bottleneck, so a patched scrub without pauses stood in for the leaders: it reads whole chunks in the same class. 8 nodes, 6 GiB, `bench peak --peak-multiple 1`, alternating runs of 30 s.

| Background MB/s of a node; viewport p99 in ms | The peak share | With `--samplers 64` |
|---|---|---|
| No background work | 47 | 1,866, in a stall of the machine |
| Pause after each slice | 317, 335; 3,103 and 293, both in stalls | 17, 17; 59, 284 |
| **Pause after each chunk** | 350, 394; 90, 109 | 21, 22; 58, 53 |

Background reads without any limit thus double the viewports' p99 on that node, to about R1's 100 ms. The busiest source of a real repair is asked for about 230 MB/s (6.3 times the mean), and was not measured.

**Leaders.** Nine nodes at 5+2 with 8 GiB, of which one was killed at the peak share of eight. Its 1.35 GB took 29 and 23 s, which is 41 and 51 MB/s of stripes for each leader, with viewport p99 of 45 and 41 ms.
With 64 samplers, 1.16 GB took 85 s, which is 12 MB/s: a node rebuilds one stripe at a time, and waits for its slowest source. At 16+3 that wait is probably longer.

So 50 TB compute to 11 hours at the peak share, where the leaders' pace is the limit, and to 5 days beside saturating samplers, where the busiest source is.

**Scheduler options.** One throttled disk in virtual time, 120 s of `measureMix`. Each cell is the reads' p99 in ms, and background MB/s. One day needs 26.

| Random reads a second | 20 | 40 | 55 | 70 | 90 | 150 (saturated) |
|---|---|---|---|---|---|---|
| Pause after each slice, 10% | 29; 63 | 36; 21 | 48; 7.7 | 62; 4.8 | 107; 4.6 | 959; 4.5 |
| **Pause after each chunk, 10%** | 29; 64 | 35; 24 | 47; 9.8 | 69; 6.5 | 109; 6.7 | 965; 10.6 |
| Chunks without slices, 10% | 39; 75 | 46; 35 | 54; 17 | 68; 11 | 115; 10 | 955; 11 |
| Pause after each slice, 25% | 32; 63 | 44; 22 | 61; 13 | 97; 11 | 237; 11 | 1,338; 10 |
| Pause after each chunk, 25% | 32; 64 | 45; 25 | 65; 16 | 98; 16 | 256; 21 | 1,411; 25 |
| Chunks without slices, 25% | 42; 75 | 51; 38 | 68; 27 | 107; 25 | 267; 25 | 1,415; 25 |

The chosen row costs almost no latency. Only the last reaches about a day under any load, and it misses R1 from 70 reads a second.

## Open

- Beside samplers, take the repair's time from the bulk class only, and rebuild several stripes at a time while sources are slow. Neither is built.
