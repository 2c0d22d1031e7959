# The measurements of version 1

These are the runs behind the figures that docs/ marks as "version 1", as they were recorded. They precede coded staging and its 4 ms commit window,
so a put was synced on three journals. A list is all runs, in order.

The figures are from an otherwise idle 32-core virtual machine (KVM, AMD EPYC, 125 GiB, one virtio disk for
all devices). It runs 12 nodes and the [load generator](../../docs/bench.md), with 6 KB log-normal tiles. Nodes are
unthrottled and on the disk unless stated, and each row has a new cluster. A list is all three runs, in order.
Compared systems ran alternately. No run gave a wrong answer.

Runs are short, and the host has other tenants. The disk takes about 2.5 GB/s for 13 GB, and less after that.

## Compared with SeaweedFS

SeaweedFS 4.18 has 5 masters, 7 volume servers, 3 copies, one filer and 3 S3 gateways. Its S3 path syncs
nothing before it acknowledges, and Stripeseal syncs three journals. S3 PUT, S3 GET and SeaweedFS's native API
(16 file IDs for each assign request) use a separate closed-loop S3 driver with 512 connections, which puts for 5 s and then
reads its tiles in turn for 4 s. The batch rows therefore compare two drivers. Stripeseal is commit 8460fde. The host withheld CPU time from both systems in the first two rounds, and almost none in the third.

![Throughput as a multiple of SeaweedFS's, in each run](throughput.svg)

| Tiles/s | `stripeseal bench` | Stripeseal | SeaweedFS |
|---|---|---|---|
| S3 PUT | | 34,900, 38,800, 43,300 | 6,800, 7,100, 8,100 |
| S3 GET | | 92,400, 113,400, 126,000 | 21,700, 24,900, 28,300 |
| Staged batch put; native put | `put --mode batch --duration 3s` | 81,900, 76,600, 74,400 | 17,700, 17,000, 21,400 |
| Direct seal; native put | `put --mode upload --duration 4s` | 172,000, 189,000, 181,000 | The same |
| Batch get; native get | `get --mode batch --size 1GiB --duration 2s` | 610,000, 680,000, 1,006,000 | 74,100, 76,200, 94,500 |
| The same with `--cache-size 1GiB` | | 925,000, 1,046,000, 1,028,000 | The same |
| The same from 44 slides, default cache | Also `--slide-tiles 4096` | 583,000, 738,000, 727,000 | The same |

Only a slide's leader caches its tiles. The batch get has six slides of 180 MB, and a node's default tile cache holds one. In about
three of four placements, two slides share a leader; only the third run read no disk.

| Closed-loop p99, ms | Stripeseal | SeaweedFS |
|---|---|---|
| S3 PUT | 40, 40, 33 | 142, 147, 133 |
| S3 GET | 19, 16, 14 | 63, 56, 49 |

## Compared with the baseline and the roofline

The baseline, commit 8700b23, precedes all speed work. Each row runs for 3 s. The rooflines are estimates, derived in the journal for
[reads](../decisions/read-path.md#roofline) and [writes](../decisions/write-path.md#roofline); those for writes assume a disk of 2 GB/s.

| Tiles/s | Baseline | Commit 7353989 | Roofline |
|---|---|---|---|
| `get --s3 --concurrency 512 --size 512MiB` | 60,100, 96,400, 80,100 | 108,100, 150,100, 136,100 | 470,000 (CPU) |
| `put --s3 --concurrency 512` | 34,700, 37,600, 35,800 | 36,800, 39,200, 41,300 | 72,000 (disk) |
| `put --mode batch` | 88,400, 66,000, 60,100 | 90,900, 82,700, 78,300 | 72,000 (disk) |
| `put --mode upload` | 168,000, 178,000, 187,000 | 202,000, 183,000, 180,000 | 253,000 (disk) |

Batches and direct seals are near the disk's limit in both versions; a short run of batches can exceed the estimate, because it ends with tiles still staged. Warm batch gets reach a quarter of their roofline of 4 million.

TLS adds 9% to the node CPU of an S3 GET, 18% to an S3 PUT, 26% to a batch get and 31% to a direct seal (`cluster up --tls`;
medians of three runs on 8 cores of a busy machine, RAM-backed).

## Each interface

Tiles a second, from `test/measure/interfaces.py /dev/shm 25000 --duration 0.5s` (commit f64a442). The devices are **RAM-backed**, and each cell is one run, so
a stall shows: the two marked * were not traced. A batch is 64 tiles, or 2 MiB. A slide has 4,000 or more small tiles, but 100 large ones, which bounds a page and a prefix delete.

| Tile | Clients | Put | Get | List | Delete | Prefix delete |
|---|---|---|---|---|---|---|
| 200 B | S3, 1 | 653 | 1,830 | 61,000 | 1,000 | 30,400 |
| | S3, 256 | 43,400 | 88,000 | 978,000 | 25,500 | 347,000 |
| | Go, 1 | 953 | 2,500 | 471,000 | 1,400 | 212,000 |
| | Go, 32 batches | 511,000 | 671,000 | 6,200,000 | 170,000 | 1,440,000 |
| 6 KB | S3, 1 | 664 | 1,850 | 70,900 | 1,050 | 34,800 |
| | S3, 4 | 2,150 | 5,840 | 267,000 | 3,540 | 102,000 |
| | S3, 256 | 37,300 | 78,300 | 1,040,000 | 23,000 | 307,000 |
| | Go, 1 | 334 * | 2,680 | 490,000 | 1,380 | 191,000 |
| | Go, 32 batches | 77,400 | 520,000 | 6,590,000 | 228,000 | 1,200,000 |
| 256 KiB | S3, 1 | 253 | 790 | 38,900 | 1,040 | 15,300 |
| | S3, 256 | 4,990 | 15,400 | 578,000 | 10,600 | 95,500 |
| | Go, 1 | 432 | 1,350 | 116,000 | 608 | 24,400 |
| | Go, 32 batches | 1,760 * | 30,100 | 1,250,000 | 46,600 | 188,000 |
| 1 MiB | S3, 1 | 112 | 281 | 38,900 | 1,070 | 15,400 |
| | S3, 256 | 1,370 | 2,830 | 649,000 | 6,570 | 62,200 |

One client is bound by round trips, and over half of an S3 listing's CPU is the generator's, which parses the XML. Deletes go to one slide, and so to one shard, at a time.

| Files a second, one process | `import` | `export` | `delete` | tar by curl | rclone: up | down | delete | list each directory |
|---|---|---|---|---|---|---|---|---|
| Slides, 200 B | 167,000 | 144,000 | 614,000 | 170,000 | 1,290 | 2,520 | 2,220 | 78,500 |
| Slides, 6 KB | 95,200 | 116,000 | 543,000 | 65,800 | 1,300 | 2,520 | 2,330 | 83,100 |
| Slides, 256 KiB | 2,950 | 5,270 | 52,600 | 2,410 | 390 | 530 | 673 | 11,000 |
| Slides, 1 MiB | 998 | 1,230 | 14,400 | 538 | 204 | 440 | 800 | 4,070 |
| One flat directory, 6 KB | 91,300 | 120,000 | 203,000 | 67,400 | 1,290 | 2,510 | 2,310 | 24,900 |
| Directories of 2 files, 6 KB | 59,700 | 79,200 | 40,700 | 76,100 | 646 | 2,120 | 2,030 | 6,730 |

A tree has at most 60,000 files or 400 MiB, and the times include the start of the process. rclone 1.60 has its default of 4 transfers.

## The whole peak

`bench peak --mode upload --rate 605000 --duration 30s` offers 180,000 puts, 400,000 gets and 25,000 deletes a
second. No request had an error.

| Commit 8460fde | RAM-backed (`/dev/shm`) | On the disk |
|---|---|---|
| Operations/s | 602,000, 596,000, 601,000 | 578,000, 524,000, 508,000 |
| Dropped by the generator, of 18.2 million | 0 | 336,000, 353,000, 1,115,000 |
| Refused | 0 | 0, 34,000, 57,000 |
| Upload p99, s | 0.54, 1.21, 0.49 | 3.4, 6.3, 7.0 |
| Viewport p99, ms | 62, 252, 45 | 451, 1,374, 154 |

A rate includes the time of the last requests. An operation costs 30 to 36 µs of node CPU.
The load writes 43 GB, and the disk took 34 to 41 GB in these runs.

Offered 1.4 million operations a second in RAM, the cluster served 736,000 with no error, in at most 1.1 GB for each node.

| At 590,000 a second in RAM, one run each: p99, p99.9 in ms | Upload of 32 MB | Viewport | Delete of 64 |
|---|---|---|---|
| A node is killed | 643, 858 | 98, 208 | 77, 103 |
| A node has the reference node's slow disks | 457, 549 | 69, 308 | 53, 78 |
| A node is being repaired | 520, 644 | 78, 129 | 123, 161 |

## Overload

At twice its capacity, a cluster should keep 80% of it and refuse the rest. `test/measure/overload.sh /dev/shm 26000 16-19 20-23 MODE` runs 12
**RAM-backed** nodes on 4 cores, and four generators on 4 more: in a closed loop, and then on a new cluster at twice that rate. A rate is of
the last 10 s of 18, and a count is of the whole run. The other cores were in use. `upload` and `s3` are of commit 8460fde, and the others a few commits older.

| Mode | Capacity, thousand tiles/s | Served at 2x | Share, % | Thousand tiles refused | Unknown outcomes | Longest request, s |
|---|---|---|---|---|---|---|
| `single` | 21.2, 15.4, 19.2 | 19.5, 19.6, 21.3 | 92, 127, 111 | 328, 167, 229 | 0 | 5.5 |
| `batch` | 25.7, 24.2, 36.0 | 27.8, 28.9, 31.1 | 108, 119, 86 | 321, 248, 628 | 0 | 3.7 |
| `upload` | 96.0, 99.7, 102.4 | 76.3, 93.3, 109.5 | **79**, 93, 106 | 1,305, 1,459, 973 | 0 | 17.4 |
| `s3` | 8.8, 9.3, 4.4 | 6.8, 5.8, 8.4 | **77**, **62**, 188 | 185, 219, 5 | 0 | 6.9 |

The generators dropped nothing, and no node exceeded 1.1 GiB. Uploads **miss** the 80% narrowly in one run. S3 **misses** it in two, and its third capacity was too low to cause a full overload. The Go client refuses a write unsent, but a gateway must receive and
answer it with the CPU that serves the others.

## SSD wear

`bench put --peak-multiple 1 --duration 150s`, with `cluster up --journal-size 256MiB` so that the index is flushed
during the run. The two modes ran once, at the same time, on two clusters that shared 4 cores of a busy machine (commit 8460fde).

| SSD bytes | For each logical byte | For each written byte |
|---|---|---|
| `--mode single` | 3.68 | 3.38 |
| `--mode batch` | 3.40 | 3.18 |

Logical bytes leave out those that are still staged, which raises the figure of a short run: batches cost 3.52 in 32 s. On an idle machine fewer
puts share a sync, and single ones cost up to 3.62 for each written byte (earlier commits).

## Measured amplification

One run each, on 8 cores, with the capacity disks on its disk and the SSDs in RAM. Amplification is
the kernel's count, and the nodes' counters were within 1.5% of it. It includes the fill, and then 5 turnovers.
Tiles that die in staging count as logical bytes, so it is also given for each sealed byte. No answer was wrong.

```sh
test/measure/amplification.sh /var/tmp 26000 "--nodes 24 --shards 8 --chunk-size 128KiB --cache-size 32MiB" \
  "--mode batch --batch-tiles 256 --size 400MiB --slide-tiles 2000 --rate 14000 --pattern uniform"
```

*Default chunks* replaces `--shards` and `--chunk-size` by `--journal-size 256MiB`. Rows marked * overloaded the machine, which refused requests.
Rows marked † had their cores to themselves, and are of commit 8460fde on 24 nodes and 97342a2 on 12. The others are earlier, and shared theirs.

| Workload | Other flags | Nodes | Cumulative | For each sealed byte | Worst turnover | Dead |
|---|---|---|---|---|---|---|
| Whole studies † | `--pattern studies --rate 7000` | 24 | 1.19 | 1.19 | 1.19 | 0 to 1% |
| The same, default chunks, large slides * | `--size 3GiB --slide-tiles 100000 --scanners 2 --expiry prefix --rate 50000` | 24 | 1.19 | 1.19 | 1.20 | 0% |
| The same, default chunks, 300 scanners | `--size 2GiB --slide-tiles 1000 --scanners 300 --batch-tiles 32 --expiry prefix --rate 12000 --turnovers 2` | 24 | 1.19 | 1.23 | 1.18 | 1% |
| The same through S3 | `--s3 --mode single --size 100MiB --slide-tiles 1000 --scanners 4 --rate 3000` | 24 | 1.18 | 1.20 | 1.27 | 0% |
| The same, flat keys | `--layout flat --slide-tiles 500 --rate 7000` | 24 | 1.20 | 1.20 | 1.21 | 4% |
| Waves of 40 to 70% † | `--pattern waves --rate 7000` | 24 | 1.55 | 1.58 | 1.70 | 30 to 59% |
| | † | 12 | 1.63 | 1.64 | 1.75 | 20 to 36% |
| The same, default chunks * | `--size 2GiB --slide-tiles 30000 --rate 20000` | 24 | 1.59 | 1.66 | 1.80 | 17 to 64% |
| The same, turnovers of 5 T | `--reclaim-time 5s`, `--rate 3000` | 12 | 1.72 | 1.73 | 1.85 | 27 to 48% |
| Uniform deletes † | `--rate 7000` | 24 | 1.53 | 1.56 | 1.74 | 39 to 46% |
| | † | 12 | 1.61 | 1.63 | 1.81 | 39 to 46% |
| | * | 5 | 1.55 | 1.77 | 1.62 | 54 to 68% |
| Overwrites † | `--pattern overwrites --rate 5000` | 24 | 1.41 | 1.54 | 1.59 | 41 to 47% |
| | † | 12 | 1.53 | 1.60 | 1.72 | 41 to 48% |
| 200 B tiles, uniform deletes | `--tile-size 200 --size 40MiB --slide-tiles 10000 --rate 40000` | 24 | 1.01 | 1.65 | 1.21 | 48 to 60% |
| The same with 230-byte keys | `--layout dicomweb` | 24 | 0.89 | 1.54 | 0.89 | 51 to 59% |
| 256 KiB tiles, whole studies | `--tile-size 256KiB --batch-tiles 4 --size 300MiB --slide-tiles 100 --rate 400` | 24 | 1.24 | 1.24 | 1.33 | 0% |

Dead space is read at the end of each turnover, so it includes the bytes deleted in the last T. Flat keys name no slide, so slides that
arrive together share segments. With 256 KiB tiles and 128 KiB chunks, padding is 4%. At twice the rate, the 300 scanners overloaded the
machine and cost 1.27x for each sealed byte, which misses the 1.25x target. Starved leaders lose elections and abandon stripes, and
repeated puts leave dead bytes to compact; each [adds about 0.04](../decisions/packing.md#the-rest-of-the-cost-under-overload).

After `bench reclaim --mode batch --size 2GiB --wave-min 0.5 --wave-max 0.5 --reclaim-share 0.01` on 24 nodes with default chunks, the dead share fell to 3%
without waiting for T/2, and to 0 after 302 s. The capacity files went from 2.4 to 1.2 GiB.

## Measured latency

12 throttled nodes with 4 GiB of data and 384 MiB of tile and index caches, and the load generator, on an otherwise idle 32-core
virtual machine with one disk. A list is all runs, in order; they are open loop, through the Go client:

```sh
test/measure/latency.sh /var/tmp 26000 "CLUSTER_FLAGS" "peak --peak-multiple 2 --duration 18s BENCH_FLAGS" [EVENT]
```

| Run | Write p99 in the worst 5 s, ms (target 20) | Viewport p99, ms (200) | Bytes read for each byte served (4) |
|---|---|---|---|
| No event | 9.5, 11.6, 13.4 | 39, 38, 33 | 1.9, 1.9, 1.4 |
| `--wave random` | 12.7, 17.4, 11.1, 12.9 | 32 to 34 | 1.0 to 1.2 |
| The same for 26 s with `--nodes 24`, RAM-backed (`/dev/shm`) | **20.5**, 14.1, 12.4 | 36, 33, 33 | 1.2, 1.2, 1.1 |
| The same on the disk | 18.7, **31.6, 21.0** | 34, 41, 35 | 1.2 |
| The same with `--disable-pacing` | 631, 99, 457 | 496, 49, 149 | 2.2, 2.4, 2.5 |
| `follower`, with `--shards 9` | 13.5, 12.0, 9.5 | 49, 53, 50 | 2.5, 2.6, 3.2 |
| `repair`, with `--repair-delay 4s` | 10.9, 13.4, 12.2 | 42, 43, 40 | 3.3, 3.6, 3.4 |
| `--peak-multiple 4` | **24.7**, 12.0, 14.1 | 48, 51, 49 | 1.8, 1.8, 1.8 |

No request was refused or failed. Without pacing, the generator dropped 6,492 and 2,788 tiles in two runs. The paced wave on 24 nodes and the disk is of commit 8460fde, the other paced ones of 97342a2, the unpaced one of 2dadbd8,
`repair` of 7353989, no event of 877b10d, and the others of 0cb5ba2. A wave deletes 40 to 70% of the tiles as fast as the cluster lets it.

**24 nodes on one machine often miss the target, and by most on a busy host.** Their virtual CPUs waited 33, 14 and 1 s in all for the host during the RAM-backed runs, and 2, 26 and 3 s during
those on the disk. That one disk takes the syncs of 24 journals, which adds 1 to 2 ms to the median. Each series of waves followed other runs. A machine's first run pays for the first touch of its memory;
those had 11.9 ms on 12 nodes, and 43 and 161 ms on 24.

Four times the peak share is the highest multiple that was seen to hold the targets. At six times, the write p99 is 350 to 1,350 ms and the
load generator drops requests.

During a repair, clients caused 1.2 to 1.5 of the bytes read, and the rest is the
8 chunks that are read for each lost one. That amount does not depend on the pace, so its share falls with the length of a run.

`get --cold --distribution uniform --concurrency 512` reads 4,750 to 4,840 tiles a second, 80% of the 6,000 seeks of 48 disks,
at 3.3 to 3.5 bytes read for each byte served (RAM-backed, on 8 cores of a busy machine).

## Faults

*Stall* is the longest latency of a request during a fault, without purges and prefix deletes.
*Recovery* runs from the nodes' return until `health` is `ok`. The clusters have 12 nodes, 24 shards,
128 KiB chunks and only about 120 MB of live tiles, so recovery times do not predict a full disk's.

### One machine

`test/faults --seed 41 --duration 15m` at commit 8460fde, with `--volatile-writes` and a repair delay of 8 s: 3.6 million
operations and no violation. It had 12 cores, and shared the machine with other work.

| Fault | Count | Failed operations | Stall, median and maximum (s) | Recovery, median and maximum (s) |
|---|---|---|---|---|
| SIGKILL of one; of two | 7; 7 | 0 | 0.26, 0.33; 0.29, 0.35 | 0.3, 0.6; 0.4, 0.5 |
| SIGSTOP of one; of two | 7; 8 | 0 | 0.73, 0.73; 0.72, 0.83 | 0.4, 1.0; 0.5, 1.1 |
| SIGKILL of one and SIGSTOP of another | 7 | 0 | 0.72, 0.73 | 0.3, 0.5 |
| Two nodes lose the SSD, the capacity disks, or both | 21 | 0 | 0.27 to 0.31, 0.37 | 0.9 to 1.0, 1.9 |
| Two nodes return on old copies of either, or both | 21 | 0 | 0.29 to 0.37, 0.50 | 0.6 to 1.1, 1.7 |
| Flipped bytes in the journals, indexes or chunks of two | 21 | 0 | 0.30 to 0.60, **1.75** | 0.9 to 1.0, 1.5 |
| One node down past the repair delay (recovery is from the kill) | 8 | 0 | 0.26, 0.43 | 11.7, 13.3 |
| Then two more destroyed | 8 | 0 | 0.34, 0.42 | 1.3, 2.1 |
| Rolling restart, for each node | 84 | 0 | 0.09, 0.27 | 0.2, 0.9 |
| Cold start with two machines destroyed | 7 | 1 | 1.20, 1.33 | 1.0, 1.8 |
| SIGKILL of all | 7 | 4 | 2.50, 5.00 | 0.3, 0.6 |
| SIGSTOP of three; SIGKILL of three to five | 7; 7 | 0; 5,167 | 1.28, 2.40; 5.19, 5.39 | 0.6, 1.3; 0.3, 0.6 |

A [second checker](independent-check.md), written separately, found no violation at that commit.

### Separate machines

Twelve 2-core virtual machines and a client, on a tunnelled network with a 2 ms round trip, and a repair delay
of 20 s. 280 s at commit 8460fde had 1.1 million operations and no violation. Rows marked * are of such a run at 97342a2. Each fault ran once.

| Fault | Failed operations | Longest stall (s) |
|---|---|---|
| Power loss of two; the same with both wiped | 0 | 1.15; 0.66 |
| Two cut off from everything | 0 | 0.75 |
| Two cut off from the other nodes, but not from the client | 0 | 0.75 |
| Two cut off in one direction | 0 | 0.74 |
| Two cut off from only two peers * | 0 | 0.73 |
| The disks of one at 20 operations a second * | 0 | 0.90 |
| One node with 10% packet loss and 30 ms of delay * | 0 | 0.89 |
| Power loss of all | 0 | 1.60 |
| Cluster split into three and nine | 70 | 6.47 |

Requests to a failed node's own gateway are left out; one has waited for 15 s after that machine lost power.

Throttled and at the peak share (`bench peak --peak-multiple 1`), such machines lost two adjacent nodes at commit 877b10d with no failed
request and a longest stall of 0.95 s, repair included (one run).

### Stalls above the target

The simulation has no queueing, and its longest stall with two failed nodes was 1.45 s, of an upload to a full cluster. On saturated processors, an upload
stalled for 2.6 s (8.5 s with three clusters on 8 cores), `GetBatch` for 1.7 s, and one `DeleteBucket` for 3.1 s. A delete stalled for 1.75 s while a node with a
damaged index had not yet detected it.

## Scale

Full scale is 600 machines and 40 billion tiles, which is 333 million index entries and 40 replicas on
each node. Except under [Separate machines](#separate-machines-at-scale), all figures are from one KVM guest with 32 AMD EPYC vCPUs and one virtio disk. Other work
ran on it too, except for the figures marked *quiet*. Each figure is one run unless it is a range or a list.
No run gave a wrong answer.

### Separate machines at scale

Each node had its own 2-core virtual machine, with `throttle = true`, `cache_size = "256MiB"` and no
TLS. The cluster had 8 shards for each node, 2 MiB chunks and `--repair-delay 20s`. One 4-core client
machine for each 10 or 12 nodes uploaded 1 GiB and then ran, with its own seed:

```sh
stripeseal bench peak --address NODE --seed N --size 1GiB --preloaded --peak-multiple 1 --nodes 12 --duration 100s
```

Two adjacent nodes were destroyed together after 40 to 50 s.
Latencies are the median client's, with the worst client's in parentheses.

| Nodes | Operations/s | Failed | Put p50 | Put p99 | Viewport p99 | Longest stall | Capacity bytes for each sealed byte | `ok` after the last loss |
|---|---|---|---|---|---|---|---|---|
| 24 | 24,200 | 0 | 16 ms | (370) ms | (268) ms | 2.0 s | 1.19 | 38 s |
| 100 | 100,800 | 0 | 11 ms | 185 (272) ms | 97 (233) ms | 1.15 s | 1.20 | 35 s |
| 600 | 604,100 | 343 | 15 ms | 147 (624) ms | 95 (321) ms | 3.4 s | 1.19 | 35 s |

- **The write latency target is missed.** The network is tunnelled in software. At 600 nodes, a bare TCP round trip under this load had a median
  of 2.3 ms and a p99 of 14 ms, and a put needs two. Put p99 was about 55 ms between seals, and up to 265 ms every 12 s, when all scanners filled a stripe together.
- With 4 cores for each of 24 nodes and six clients, the round trip's p99 was 5 to 11 ms, and that of puts 17 to 50 ms in most seconds.
- On 600 nodes, all refusals and all stalls above 1.5 s came in the first 11 s, with 1,395 reads that the generator dropped. That network delays a first packet to a peer, sometimes
  for seconds. The loss itself stalled requests for at most 1.50 s. `health` was `unavailable` in one sample after the load had ended, for an unknown reason.
- The median node's two cores were 78% busy at 600 nodes, of which the node itself used 0.5 cores.
- The run on 600 nodes is of commit f6abc19, and that on 100 of 877b10d. That on 24 precedes the present pacing of repair, during which its stall came.
- The time to `ok` includes 3 s of detection and the repair delay. Only about 330 MB had to be rebuilt.
- At 600 nodes, `init` took 10 s and `status` 1 s. The control group's leader used 0.1 cores when idle, and
  0.5 cores under load, its share of the tiles included.

### Many nodes on one machine

```sh
go build -o bin/stripeseal ./cmd/stripeseal
MODE=batch test/scale/many-nodes.sh bin/stripeseal 300 idle listing faults
SHARD_COUNT=48 test/scale/many-nodes.sh bin/stripeseal 300 turnover
```

The script needs Linux and `jq`. Its nodes are throttled and file-backed, with 8 shards each. To fit one
machine they have `--chunk-size 128KiB --cache-size 16MiB --journal-size 128MiB`. From four nodes for each core (and at
least 100), `cluster up` gives each node one thread and lets the kernel delay its timers by 2 ms.

| Phase | Nodes | Result |
|---|---|---|
| `idle`, quiet | 300 | 0.7 cores in all; 21 MiB for each node |
| `idle`, quiet, without the timer slack | 600 | 2.8 cores |
| `listing`, quiet | 12 | Median 2.3 ms for a page of 1,000 keys, and 15 ms for a prefix delete of 2,000 tiles |
| `listing`, quiet | 300 | 2.1 ms and 21 ms |
| `outage` | 300 | With three adjacent nodes down, listings and prefix deletes in the other shards had no error |
| `turnover` | 300 | 1.31 capacity bytes for each logical byte over 5 turnovers of random waves; 50% dead at the end |

`faults` offers the peak mix at 30,000 tiles a second for 24 s, with an expiry wave, and kills three
pairs of adjacent nodes.

| 300 nodes | Tiles/s | Write p99 in the worst 5 s | Longest stall | Node CPU for each tile |
|---|---|---|---|---|
| `MODE=single`, quiet, three runs of commit 8ca1bbd | 29,800, 29,900, 29,800 | 1,016, 276, 226 ms | 1.5, 0.7, 0.4 s | 512, 509, 504 µs |
| `MODE=batch` | 29,900 | 101 ms (of the whole run) | 0.5 s | 295 µs |

A rate of 29,800 is the whole offered load, divided by a time that includes the last requests.
Single calls leave the machine little margin: at 100 calls a second for each node nothing
is batched, and its one disk takes 45,000 writes a second.

### One node's index

```sh
mkdir /data/fill
go test ./internal/shard/state -run '^$' -timeout 0 -bench Fill -benchtime 1x -fill.dir /data/fill -fill.entries 333000000 -fill.direct
go test ./internal/shard/state -run '^$' -bench Lookup -fill.dir /data/fill
go test ./internal/shard/jobs -run '^$' -bench LeaderScans -scan.dir /data/fill
TMPDIR=/data go test ./test/scale -run '^$' -bench Restart -benchtime 1x -fill.dir /data/fill
```

The fill applies log entries to 40 replicas on Pebble: DeepZoom keys in slides of 30,000 tiles, a
content type and a CRC32 for each tile, and 16+3 segment records. It writes no chunks, and deletes
nothing. Each run continues the last. The full index takes 17 GB and 10 minutes; the restart needs 12 GB more.

| Entries | Stored for each entry | Written for each staged put | Tables | Lookup p50, p99 | Open and load |
|---|---|---|---|---|---|
| 10 million | 53 B | 113 B | | | |
| 100 million | 52 B | 152 B | 6,100 | 88 µs, 0.5 ms | 0.38 s |
| 333 million | 51 B | (110 B for each direct put) | | 194 µs, 2.8 ms | 0.98 s |

The first two rows are one run without `-fill.direct`, in RAM, and the third is another on the disk, both on a busy machine. The bytes written are means. Lookups are
uniformly random, with a 1 GiB cache that starts empty. Erasing a slide from that index for a purge (`-bench Erase`) took 18 s on a busy disk
and wrote 30 MB; both grow with the number of tables.

Flat keys and slides of under 8,000 tiles get no [tables of their own](../decisions/pebble.md#a-table-for-each-slide), and cost about
790 B of writes for each staged put at full scale.

**Restart** uses five real, throttled processes that share the index's files. They take writes until
their capacity disks and staging are full, and are killed while seals keep failing. Their journals then hold
1.3 GiB of 2 GiB. The time runs from a cold page cache until each of the 40 shards has served a read and a write.

| 333 million entries, four runs, the last of commit 8ca1bbd | |
|---|---|
| One node that every quorum needs | 6.7 to 7.9 s |
| All five nodes at once | 6.3 to 6.7 s |
| Peak resident memory after the restart, caches included | 550 to 660 MiB |

The journal's scan is 3.5 s of that, and grows by 2.7 s for each GiB at 400 MB/s. The records of 67,000
segments take 70 MiB. The slot tables were not at full scale.

**A leader's scans** hold its shard's mutex. With 1,665 segments on 600 nodes, the search for work (twice a
second) and a status report take 0.6 to 0.7 ms each, also with two nodes lost. A new leader's first search takes 5 ms.

### Growth

`SHARD_COUNT=120 test/scale/many-nodes.sh bin/stripeseal 6 growth` runs `cluster add-node` under the peak mix
at 5,000 tiles a second, and then verifies every tile. Going from 6 to 60 nodes took 14 s, and each node led two shards 5 s later. No
sealed byte moved. Draining and removing two of the first nodes took 7 s. No request failed; the longest took 0.4 s.

Adding nodes does not split shards. Shards split by size and load, so create a cluster with `--shards` for
the size that it will soon have.

### Uneven keys

```sh
TMPDIR=/dev/shm test/scale/uneven-keys.sh bin/stripeseal put-even put-flat put-slide
```

Each case runs batches of 64 tiles in a closed loop, on twelve new, unthrottled nodes in RAM. Puts have 1 KiB.

| Case, quiet | Tiles/s | Of the even case | Longest request |
|---|---|---|---|
| `put-even` | 269,000, 357,000, 404,000 | | 247, 283, 250 ms |
| `put-flat` | 204,000, 214,000, 223,000 | 0.76, 0.60, 0.55 | 171, 163, 154 ms |
| `put-slide` | 184,000, 197,000, 191,000 | 0.68, 0.55, 0.47 | 130, 107, 131 ms |

The aim is half of the even rate, which one run of `put-slide` **misses**. That slide does not split, because no key
divides its load for long. It gets the rate of one shard, which is [bound by its ordered apply](../decisions/hot-shard.md).

A flat namespace starts in one shard and splits into eight within 3 s, at 131,000 to 139,000 tiles in its slowest second. The handoff holds
writes for 34 to 91 ms. Capacity amplification was 1.33 to 1.35, against 1.27 for even keys.

The other cases are from one quiet run at commit 877b10d, in which `put-even` had 274,000:

| Case | Tiles/s | Of that run's even case |
|---|---|---|
| `put-sequential` (accession numbers) | 352,000 | 1.3 |
| `get-even` | 291,000 | |
| `get-flat` | 467,000 | 1.6 |
| `get-slide` | 681,000 | 2.3 |

The even gets are slowest because each batch is spread over 96 shards. In three earlier runs of `put-flat-paced`, at 25,000 tiles a second,
the handoff took 10 to 15 ms and the longest request 24 to 53 ms.

### Projections

- The index adds about 0.13 SSD bytes for each logical byte at full scale (five replicas, 6 KB tiles), for 3.2 in all with batches.
  With flat keys or small slides it adds about 0.45, so batches cost just over 3.5. `memtable_size = "128MiB"` lowers that
  to 0.38. Both are scaled from [an index 32 times smaller](../decisions/pebble.md#level-sizes).
- A completely full 2 GiB journal would bring a restart to between 8.5 and 10 s.
- At 1,000 nodes, the cost of a request should be unchanged: put p50 and amplification were the same on 100
  and 600 machines at one commit. The control group's leader takes one heartbeat a second from each node, about 0.17 cores.
- A node's idle cost did not grow from 300 to 600 nodes (4.4 and 4.7 ms of CPU a second, without the timer slack).
