# Measurements of version 2 against version 1

Each series ran on an otherwise idle 32-core virtual machine (AMD EPYC), with a new cluster of 12 nodes for each run. Version 1 (ae6918f) and
version 2 alternated, and version 2's `stripeseal bench` loaded both. Every run is listed, in its order. No run gave a wrong answer.

## S3 throughput

Commit f2c40b0. Unthrottled and RAM-backed, SeaweedFS 4.18 too, which ran after each run of version 2. A separate closed-loop driver with 512
connections put for 5 s, and then read and compared for 4 s. No request failed.

| | Version 2 | Version 1 | SeaweedFS |
|---|---|---|---|
| PUTs/s | 36,064; 35,000; 35,406 | 23,381; 48,719; 52,615 | 7,443; 8,104; 8,398 |
| PUT p50, ms | 12.6; 13.0; 12.6 | 19.2; 8.6; 8.1 | 65; 59; 57 |
| PUT p99, ms | 38; 38; 42 | 61; 34; 31 | 133; 120; 112 |
| Cores outside the driver during the PUTs | 12.5; 11.7; 12.5 | 12.6; 13.9; 15.0 | 24; 25; 25 |
| GETs/s | 127,435; 126,846; 134,769 | 151,422; 133,188; 140,405 | 28,881; 28,968; 29,222 |
| GET p99, ms | 14; 15; 14 | 11; 15; 13 | 49; 48; 47 |

PUTs are 4.8, 4.3 and 4.2 times SeaweedFS's, which misses 5x. Version 1's first run was the machine's first, and the cause of its low rate is unknown.
The nodes leave most cores idle, so the closed loop is bound by a put's latency. The longer commit window and the wait for five voters are the suspects; this series did not separate them.
The median GET rate is 9% below version 1's; the pairs give 16%, 5% and 4%.

## Direct seal

Commit f2c40b0. `bench put --mode upload --duration 3s`, with all devices on the disk.

| | Version 2 | Version 1 |
|---|---|---|
| Amplification of all devices, by the kernel's count | 1.310; 1.310; 1.306 | 1.307; 1.309; 1.306 |
| Thousand tiles/s | 200; 176; 186 | 201; 198; 192 |

## Multiples of the peak share

Commit f2c40b0. RAM-backed nodes with `--throttle --cache-size 16MiB`. After a warm-up of 3 s, one cluster ran
`bench peak --s3 --scanners 200 --size 2GiB --duration 12s --peak-multiple N` for 2, 3 and 6, each with a new preload and new connections.
A timeout of 100 s for each cluster was too short, and ended three of the six loads at 6x. The host withheld 102 and 61 s of CPU in the first pair, and at most 15 s later.
No request was refused or failed. "Dropped" counts the operations that the generator did not send, because 4,096 requests were in flight.

| N | Version | Operations/s | Write p99 in the worst 5 s, ms | The same without the first 2 s | Put p50 | Viewport p99 | Dropped | Node cores | Node µs for each operation |
|---|---|---|---|---|---|---|---|---|---|
| 2 | 2 | 24,169; 24,184; 24,149 | 18.2; 11.1; 9.3 | 13.6; 11.1; 8.6 | 5.6; 5.2; 4.7 | 40; 37; 39 | 0 | 17.2; 17.4; 17.1 | 711; 719; 710 |
| 2 | 1 | 24,160; 24,161; 24,188 | 20.1; 9.0; 9.1 | 10.2; 9.0; 7.8 | 4.3; 4.0; 3.9 | 41; 33; 33 | 0 | 15.3; 15.3; 15.5 | 635; 633; 641 |
| 3 | 2 | 34,006; 36,141; 36,210 | 2,130; 90; 522 | 2,056; 32; 17.5 | 10.0; 6.8; 5.8 | 2,716; 108; 567 | 26,365; 0; 0 | 19.8; 20.7; 20.8 | 581; 574; 574 |
| 3 | 1 | 34,071; 35,151; 34,853 | 2,425; 1,794; 1,868 | The same | 7.0; 5.7; 5.5 | 2,583; 1,952; 2,083 | 25,788; 12,199; 16,260 | 18.0; 18.5; 18.7 | 527; 526; 536 |
| 6 | 2 | 53,716 | 1,573 | 1,573 | 112 | 2,462 | 178,773 | 23.8 | 444 |
| 6 | 1 | 51,672; 50,952 | 3,211; 4,456 | 3,047; 3,588 | 206; 173 | 2,728; 3,545 | 244,681; 253,201 | 21.0; 20.0 | 406; 392 |

At 3x, both versions stall in the load's first 1 to 4 s, when the generator opens its connections; that cause is a guess. Later seconds have a put p99 of 12 to 118 ms.
6x is 72,600 operations a second. At the 444 µs of the nodes and the 74 µs of the generator, it needs 38 cores of the machine's 32.

The nodes count neither seeks nor syncs, so only bounds follow. Version 2 wrote 7.5 MB/s to each SSD at 2x and 12.3 MB/s at 3x (version 1: 12.6 and 18).
A sync writes at least 4 KiB, so those are at most 37% and 60% of the reference SSD's 5,000 syncs a second.
The 48 disks make 5,975 seeks a second, so the 48,000 gets of 6x need at least 8 tiles from each seek or from a cache.

## The whole peak

Commit c683946. `bench peak --mode upload --rate 605000 --duration 30s` on unthrottled, RAM-backed nodes. Nothing was refused or failed.

| | Version 2 | Version 1 |
|---|---|---|
| Operations/s, with the time of the last requests | 589,168; 602,311; 603,406 | 570,230; 604,071; 602,845 |
| Dropped | 0 | 634,627; 0; 0 |
| Upload p99, ms | 1,708; 390; 338 | 3,990; 300; 270 |
| Viewport p99, ms | 249; 58; 45 | 1,151; 37; 30 |
| Delete p99, ms | 309; 132; 132 | 894; 48; 190 |
| Node cores | 21.3; 21.0; 20.8 | 23.7; 19.7; 19.6 |

## 300 nodes

Commit c683946, one run, RAM-backed and without version 1: `test/scale/many-nodes.sh bin/stripeseal 300 idle faults`.
The nodes served after 5 s, and idled at 1.10 cores in all and 24 MiB each. With the wave and three pairs killed, they served 29,943 tiles a second, with
nothing refused, failed or dropped. The longest stall was 445 ms, the write p99 of the worst 5 s was 109 ms, and the viewport p99 67 ms. The journals wrote 3.83 bytes for each logical byte at this low rate for each node.

## Not measured

S3 throughput on the disk, S3 overload, and the comparison with commit 8700b23.

## Entries in flight

The PUT rate of 512 connections, in thousands a second, with the limits set by a temporary switch. Six runs of 4 s each, in turn; the first of each row is from the machine's first, slower round.

| Entries in flight | A frame stops waiting at | PUTs |
|---|---|---|
| 16 | 64 KiB or 16 records | 15.6; 34.7; 33.0; 34.1; 33.8; 32.7 |
| 16 | 16 KiB or 4 records | 31.2; 34.3; 33.8; 33.8; 33.2; 32.9 |
| 4 | 64 KiB or 16 records | 27.7; 39.8; 37.8; 38.8; 37.7; 39.1 |
| 4 | 32 KiB or 8 records | 40.0; 39.4; 39.2; 36.1; 37.8; 40.0 |
| 4 | 16 KiB or 4 records | 35.8; 37.8; 38.6; 38.3; 36.5; 38.9 |

So the commit window is not the cause. The 16 entries that shorten the [wait of a slow shard](../decisions/bulk-traffic.md) make a busy one pay for many small entries. A shard now merges its writes once
4 entries and 16 submissions are in flight. In alternating runs of 5 s, PUTs rose from 33,494, 34,575 and 35,094 a second to 36,745, 38,232 and 39,390. The put p99 of 8 scanners
at the peak share was 8.0 to 8.1 ms before, and 8.0 after. SeaweedFS did not run in this series. The rest of the gap to version 1 was not traced.

## d7868e3 against version 1 and the baseline

Alternating runs on one 32-core machine: 12 RAM-backed nodes, 512 connections, 5 s of PUTs and 4 s of GETs. SeaweedFS ran after each run of the new version. Thousands a second:

| | d7868e3 | ae6918f | SeaweedFS |
|---|---|---|---|
| PUT | 47.8, 48.6, 49.8 | 23.0, 50.3, 56.0 | 7.4, 8.1, 8.2 |
| GET | 113, 117, 118 | 130, 120, 134 | 27.2, 29.3, 30.8 |
| `bench peak --mode upload --rate 605000` | 562, 596, 602 | 551, 600, 603 | |

In the first run of each version, the whole peak had refusals (62; 239) and drops (651,000; 1,164,000).

| On another machine, whose host withheld up to 267 s of CPU in a run | d7868e3 | 8700b23 |
|---|---|---|
| PUT | 46.7, 41.7, 43.4 | 23.8, 48.2, 47.8 |
| GET | 125, 100, 102 | 89, 71, 75 |
| All devices by single PUTs on 24 nodes, the kernel's count | 3.34, 3.36, 3.35 | |

The same amplification was 3.43 in one run on a machine with a load average of 100.

## 300 nodes with checkpoints and the audit log

`test/scale/many-nodes.sh BINARY 300 idle faults`, RAM-backed, alternately on a quiet machine. All 30,000 operations a second were served in each run.

| | f83fb74 | b578ed7 |
|---|---|---|
| Idle cores | 1.52, 1.54, 1.44 | 1.15, 1.24, 1.24 |
| Node CPU for each tile, µs | 595, 599, 603 | 579, 529, 525 |
| Longest stall, s | 0.59, 0.38, 0.33 | 0.51, 0.30, 0.40 |

On another machine of the same size neither version kept up, and we did not find out why. f83fb74 served 26,100 and 9,900 operations a second, with refusals and stalls of 7 and 18 s,
and idled at 2.2 and 2.6 cores. b578ed7 served 19,700, with no refusal and a stall of 7 s, and idled at 1.8.
