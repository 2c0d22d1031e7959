# Both tables of targets, on version 3

Every run is listed in its order. `targets.sh NAME` has each command. No run gave a wrong answer.

- *Idle* is a fresh 32-core virtual machine (AMD EPYC, 128 GiB) that ran nothing else (`bench_run`). The two commits alternated, three runs each. Before the runs, 40 to 70 GB were written to `/dev/shm` and deleted,
  because the first touch of a page is slow there. That removed the slow first run of earlier series. Devices are in RAM unless stated.
- *Busy* is the shared machine, at a load average of 50 to 300. It is used for byte counts, and for U2.
- The runs named 5e7ecadf used that change on the main branch of a few minutes earlier. Three fixes followed ba5a1f84 (4acb952a, 49a559b8 and af809154), and nothing here was repeated on them.

## To reach

ba5a1f84 is the code whose behaviour was frozen. The baseline 8700b23 ran before each run of 6ff2f6d9, and SeaweedFS 4.18 after each run of version 3, in one benchmark. Each version's own `bench` loaded it.

| # | Target | 8700b23 | 6ff2f6d9 | Version 3 | Commit, machine | Result |
|---|---|---|---|---|---|---|
| W5 | 3.3 | 4.95 (busy, one run) | 4.13, 4.06, 4.14 | 3.58, 3.53, 3.53 | ba5a1f84, idle, on the disk | **Missed**. Journals 1.98, stripes 1.21, index 0.22, metadata 0.06; 3+2 fragments and stripes alone are 2.88 ([options](../decisions/wider-staging-code.md)). |
| W6 | 4.7 | | 9.19 | 4.71 (db645681), 4.75, 4.75 | 5e7ecadf, busy, counters, 240 s after 300 s | **Missed** by 1%: journals take 3.17. One run of 18 minutes at 29035e4a had 4.66. |
| C1 | 0.5 | 1,067, 1,041, 1,086 µs, without a ramp | 1,099, 1,129, 1,136 | 664, 644, 593 | ba5a1f84, idle | **Missed**: 0.57. [Rounds](../decisions/aligned-rounds.md) would save 8% more, and are off at this rate for the tail. Put p99 is worse: 11.1, 11.1, 10.6 ms against 9.1, 9.5, 10.6. |
| L6 | 6x | | Write p99 at 4x: 21.9, 1,212, 25.6 ms | 3x: 16.1, 17.7, 16.4; 4x: 23.8, 58.6, 20.7; 6x: 1,122, 1,212, 909 | ba5a1f84, idle | **Missed**: 3x. At 6x, nodes and generator take 347 + 77 µs for each of 72,600 operations a second, which is 31 of 32 cores. The one stall of a second is not traced. |
| T1 PUT | 8x | 50,474, 50,600, 50,485 | 39,249, 42,768, 40,949 | 44,789, 42,853, 46,811 | The same; SeaweedFS 8,364, 7,814, 8,420 | **Missed**: 5.4x, and still 11% below the baseline. One slide's leader is the limit. |
| T1 GET | 6x | 89,100, 84,096, 89,447 | 123,522, 125,075, 111,993 | 137,898, 136,483, 126,512 | The same; SeaweedFS 29,934, 26,666, 29,999 | **Missed**: 4.6x. Not profiled in this series. |
| U1 | 10,000; 1.4x | | No such command | 18,615, 18,688, 17,211; 19,405, 20,367, 19,633; 18,729, 19,698, 19,730; 1.26x | 0c01eb13, idle | Met. The documents had 25,100 to 26,700, from before `upload` checked descriptors; the difference is not traced. |
| U2 | 1 s; 30 s | | Neither exists | Event: median 67 ms, longest 222 ms of 5,000 | 5e7ecadf, busy, one run | Met. The second site was not repeated; it had 3.9 to 6.2 s. |

At db645681, T1 was 39,902, 42,452, 40,270 PUTs and 123,746, 133,913, 131,146 GETs, against 40,916, 42,551, 42,114 and 108,987, 121,902, 122,024. So the gain in PUTs is small beside the spread between machines.

Others measured the remaining rows: S2 and L5 in [the runs on separate machines](fleet-level-3.md), L7 in [Slow nodes](../../docs/performance.md#slow-nodes), L8 in [Overload](../../docs/performance.md#overload), and S3 to S5 in [Scale](../../docs/scale.md#a-dense-node).

## To keep

| # | Limit | 6ff2f6d9 | Version 3 | Commit, machine | Result |
|---|---|---|---|---|---|
| W1 | 1.25 | 1.202 | 1.208. At a trickle 1.161, and 1.223 for each sealed byte. | db645681, busy, one run each | Kept |
| W2 | 2.0 | Cumulative and worst turnover: uniform 1.525, 1.73; waves 1.518, 1.70; overwrites 1.422, 1.62 | 1.509, 1.74; 1.517, 1.66; 1.425, 1.62 | The same | Kept |
| W2 with power failures | 2.0 | Uniform 1.548 (7 faults) | Uniform 1.548 (7), waves 1.551 (4); counters, cumulative only; no repair was due | 5e7ecadf, busy, one run each | Kept |
| W4 | 1.4 | 24 nodes 1.24, 1.24, 1.24; 12 nodes 1.30 | 1.24, 1.24, 1.24; 1.33 | db645681, busy, on the disk | Kept |
| L1 | 20 ms | Worst put p99 22.0, 29.2, 24.1; delete 21.9, 27.8, 32.3 | 34.0, 18.2, 21.8; 38.1, 20.1, 23.4. None refused. | ba5a1f84, idle | **Missed** by both versions on this machine, in the repair or the wave. The host withheld 163 s of CPU during the series with the 34 ms, and 15 to 47 s in the others. Another machine gave 16 and 16; 19 and 16 at 596c3212. |
| L3 | 4x | 1.36, 1.21, 1.08 | 1.58, 0.97, 1.24 | The runs of C1 | Kept |
| L4 | 1.5 s | 242, 307, 345 ms | 448, 253, 283 ms | The runs of L1 | Kept. All errors (114, 122, 126; 120, 170, 129) had no response; the report does not name their gateway. |
| T2 | 2,250; 5,130 | PUT 2,574, 2,663, 2,454; GET 5,577, 6,256, 5,148 | 3,121, 2,899, 3,003; 6,776, 6,636, 6,434 | ba5a1f84, idle | Kept. The baseline made 2,714, 2,715, 2,644; 4,620, 4,714, 4,485. |
| R1 | 100 ms | 53, 54, 51 | 52, 49, 53. Samplers had 1, 5 and 0 refusals, against none. | db645681, idle | Kept |
| T3 | 605,000 for 30 s | All served; 602,677, 603,057, 603,249 with the last requests | All served; 600,820, 602,660, 599,578 | db645681, idle | Kept, with longer tails: see below |
| R2 | 100x boto3 | Not repeated; 131x to 145x when it was released | Key list 60,528, 65,115, 61,604; boto3 515, 550, 590: 118x, 118x, 104x | bb94f991, idle | Kept |
| R3 | 20x | Not repeated; 22.5x | 8 workers 154,871, 160,335, 159,899: 26x to 27x | The same | Kept |
| S1 | 300 nodes; 3 cores | Idle 1.68, 1.66, 1.54; longest stall 441, 476, 401 ms; 619, 635, 633 µs | Idle 2.30, 2.06, 2.15; 598, 406, 383 ms; 686, 671, 677 µs. All served. | ba5a1f84, idle; 6ff2f6d9 on another such machine | Kept, at a third more idle CPU and 7% more for each operation |
| D1, D3 | | | Not repeated here: `TestRandomRecoveries` and `test/upgrade` check them, and the [independent check](independent-check-features.md) upgraded under load | | |
| D2 | 2% | Not repeated | 1.00% for 6,000 stripes, and 0.94% after 24 repairs (`TestSixRandomFailuresRarelyLoseAStripe`) | 5e7ecadf, computed | Kept |

The baseline's byte counts, one run each on the busy machine: W1 1.195; W2 uniform 1.650, and 1.97 in the worst turnover; W4 1.23.

## Regressions that the runs found

**Idle CPU.** 300 idle nodes took 2.97, 2.78 and 2.74 cores, against 1.68, 1.66 and 1.54 for 6ff2f6d9; the limit is 3. On 20 nodes the difference was only a fifth, so it had to grow with the cluster.
I first suspected the new probes and clock samples, and was wrong. The merged profile of 200 nodes showed `GetGroups`, which copied and compared all nodes whenever a shard's job asked for the fill level, and the collector behind it.
It now remembers the map that it has seen (5e7ecadf). Profile samples in 10 s, one run each on the busy machine: 7.40 s before, 4.30 s after, 3.68 s for 6ff2f6d9.
With that, 300 idle nodes take 2.15 cores. A third of the rest is `fitGeometry`, which each leader calls in each pass and which also visits every node. It was so in 6ff2f6d9, and is the next thing to cache.

**The whole peak** costs 37.8, 36.9 and 38.8 µs for each operation, against 36.1 in each run of 6ff2f6d9, on a machine that is nearly saturated. The upload p99 was 1,044, 477 and 1,119 ms against 635, 460 and 536,
and the viewport p99 257, 74 and 166 ms against 122, 68 and 80. Not traced.

**Python at 200 KB** read 2,525, 3,422 and 3,035 tiles a second, where the documents had 4,640. That series had another Python and another machine, and 6ff2f6d9 did not run beside this one. Not traced.

**`test/measure/upload.sh` failed**, because `upload` has since come to require a descriptor. It now passes `--sparse`.

## Other runs

Commit 0c01eb13, idle. SeaweedFS 4.18 ran after each run of version 3.

| | Version 3 | 6ff2f6d9 | SeaweedFS |
|---|---|---|---|
| Staged batches; native put | 149,385, 167,353, 178,317 | 142,311, 195,418, 179,762 | 19,584, 24,663, 22,994 |
| Direct seal | 262,719, 336,933, 317,574 | 247,798, 367,427, 355,685 | |
| Batch get; native get | 409,904, 500,312, 529,402 | 241,768, 295,670, 433,016 | 77,014, 99,245, 89,415 |
| Large put, MB/s: one request; 50 MiB; 8 MiB | 667, 700, 678; 993, 1,086, 967; 951, 1,218, 1,147 | | 415, 456, 440; 608, 820, 693; 722, 849, 786 |
| Large get | 2,171, 1,964, 2,282; 2,042, 2,430, 2,206; 2,110, 2,577, 2,624 | | 2,046, 2,614, 2,433; 2,797, 3,645, 3,265; 3,107, 3,830, 3,617 |
| `import` from it | 85,820, 103,039, 101,787 | | 13,670, 14,185, 12,584 |
| `rclone copy` from it | 2,940, 3,797, 3,780 | | 3,701, 3,585, 3,255 |

| Wear, 5e7ecadf, busy, by the kernel | Runs |
|---|---|
| Batches at the peak share | 3.38, 3.25 |
| Flat keys | 3.42, 3.46 |
| 5% of the share | 4.73 (db645681), 4.77, 4.77; 6ff2f6d9 9.22 |
