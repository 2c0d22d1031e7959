# Disk scheduler

## Problem

A hard disk serves about 120 random reads a second, and a 2 MiB transfer holds it for 20 ms. The
same code must also serve a file in the page cache, where a handoff costs as much as the read.

## Choice

Callers do their own I/O, and the scheduler only grants turns. The measured service time selects
one of two modes, with hysteresis.

- **Serial:** one slice of at most 512 KiB at a time, reads in elevator order and merged across gaps
  of up to 32 KiB. Scans, seals and background work are owed 15%, 25% and 10% of the disk's time.
  Background work pauses in proportion to the foreground load.
- **Parallel:** whole transfers, up to 64 interactive reads and 8 writes at once.

A worker for each disk was not built: it adds two handoffs to each read.

## Measurements

One throttled disk in virtual time, with Poisson 6 KB reads and two background readers of 2 MiB
chunks, for 10 s (`TestBackgroundWorkIsPacedAndKeepsItsShare`):

| Reads/s | Pacing | Read p99 | Background |
|---|---|---|---|
| 2 | on | 19 ms | 128 MB/s |
| 70 | on | 63 ms | 4.8 MB/s |
| 70 | off (`IsPacingDisabled`) | 93 ms | 34 MB/s |
| 2,000 (saturated; the excess is refused) | on | 1.3 s | 4.6 MB/s |

Pacing takes a third off the p99 of a busy disk, and slows background work sevenfold there. The
minimum share moves about 400 GB a day for each disk.

A pause now follows a whole chunk and not each slice, which raised the last row to 10.1 MB/s. repair-spread.md has the options.

One unthrottled file on a shared, busy machine, without the network, three runs each:

| Benchmark | Results |
|---|---|
| 2 MiB writes with sync, 8 at once | 1,172, 1,356 and 1,522 MB/s |
| Cached 6 KB read, 1 thread | 7.7, 8.4 and 8.5 us |
| The same, 8 threads on one disk | one read each 6.1, 6.5 and 7.2 us |

One disk therefore serves about 150,000 cached reads a second, and more threads add little. The
cause has not been profiled.
