# Both tables of targets, on version 3

Every run is listed in its order. `targets.sh NAME` has each command. No run gave a wrong answer.

- *Idle* is a fresh 32-core virtual machine (AMD EPYC, 128 GiB) that ran nothing else (`bench_run`). The two commits alternated, three runs each. Before the runs, 40 to 70 GB were written to `/dev/shm` and deleted,
  because the first touch of a page is slow there. That removed the slow first run of earlier series. Devices are in RAM unless stated.
- *Busy* is the shared machine, at a load average of 50 to 300. It is used only for byte counts.

## To keep

| # | Limit | 6ff2f6d9 | Version 3 | Commit, machine | Result |
|---|---|---|---|---|---|
| W1 | 1.25 | 1.202 | 1.208. At a trickle 1.161, and 1.223 for each sealed byte. | db645681, busy, one run each | Kept |
| W2 | 2.0 | Cumulative and worst turnover: uniform 1.525, 1.73; waves 1.518, 1.70; overwrites 1.422, 1.62 | 1.509, 1.74; 1.517, 1.66; 1.425, 1.62 | The same | Kept |
| W2 with power failures | 2.0 | Uniform 1.548 (7 faults) | Uniform 1.548 (7), waves 1.551 (4); counters, cumulative only; no repair was due | 5e7ecadf, busy, one run each | Kept |
| W4 | 1.4 | 24 nodes 1.24, 1.24, 1.24; 12 nodes 1.30 | 1.24, 1.24, 1.24; 1.33 | db645681, busy, on the disk | Kept |
| R1 | 100 ms | 53, 54, 51 | 52, 49, 53. Samplers had 1, 5 and 0 refusals, against none. | db645681, idle | Kept |
| T3 | 605,000 for 30 s | All served; 602,677, 603,057, 603,249 with the last requests | All served; 600,820, 602,660, 599,578 | db645681, idle | Kept, with longer tails: see below |
| R2 | 100x boto3 | Not repeated; 131x to 145x when it was released | Key list 60,528, 65,115, 61,604; boto3 515, 550, 590: 118x, 118x, 104x | bb94f991, idle | Kept |
| R3 | 20x | Not repeated; 22.5x | 8 workers 154,871, 160,335, 159,899: 26x to 27x | The same | Kept |
| D2 | 2% | Not repeated | 1.00% for 6,000 stripes, and 0.94% after 24 repairs (`TestSixRandomFailuresRarelyLoseAStripe`) | 5e7ecadf, computed | Kept |

## Regressions that the runs found

**Idle CPU.** 300 idle nodes took 2.97, 2.78 and 2.74 cores, against 1.68, 1.66 and 1.54 for 6ff2f6d9; the limit is 3. On 20 nodes the difference was only a fifth, so it had to grow with the cluster.
I first suspected the new probes and clock samples, and was wrong. The merged profile of 200 nodes showed `GetGroups`, which copied and compared all nodes whenever a shard's job asked for the fill level, and the collector behind it.
It now remembers the map that it has seen (5e7ecadf). Profile samples in 10 s, one run each on the busy machine: 7.40 s before, 4.30 s after, 3.68 s for 6ff2f6d9.
A third of the rest is `fitGeometry`, which each leader calls in each pass and which also visits every node. It was so in 6ff2f6d9, and is the next thing to cache.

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
