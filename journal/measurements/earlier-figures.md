# Figures of earlier versions that were not repeated

These were in docs/ until version 3. They are of version 2 or 2.1 unless they say version 1, on the machine of [Performance](../../docs/performance.md).

## Capacity amplification

On 12 nodes, waves with turnovers of 5 reclaim times (`--reclaim-time 5s`, `--rate 3000`) cost 1.67, and 1.82 in the worst turnover. Uniform deletes cost 1.61 and 1.81 (version 1).
On an overloaded machine, whole studies cost 1.27, because starved leaders abandon stripes.

## Journal bytes at low rates

For each byte put through S3: 7.4 for one client without pauses on 8 nodes; 16.4, and 2.3 of metadata, for 2 puts a second on 5 nodes.

## TLS

In version 1, TLS added 9% to the node CPU of an S3 GET, 18% to an S3 PUT, 26% to a batch get and 31% to a direct seal.

## Write tail on separate machines

A node with 10 million index entries that lost its SSD is whole again after 18 s (14 to 39) at the peak share, with no put refused
(`test/measure/snapshots.sh /dev/shm 16000 10000000 35`, five nodes on a busy machine).

| [Separate 6-core machines](fleet-through-s3.md#against-version-1-on-24-machines) with TLS, 192 shards and 14 million tiles, without a wave; the median of six clients | Version 2 | Version 1 |
|---|---|---|
| Put p99 at 5% of the load, in the median second | 27 (24 to 38) | 22 (20 to 22) |
| Put p99 before the failure | 71 (60 to 72) | 33 (28 to 58) |
| Put p99 in the repair | 122 (106 to 144) | 4,882 (1,913 to 5,046) |
| Refused writes | 0 | 3,246 (0 to 5,276) |
| Longest put, s | 0.82 (0.80 to 0.83) | 5.7 (2.5 to 6.1) |
| Seconds to full redundancy, with a repair delay of 10 s | 74 in one run; over 76 and over 106 in the others | 65 (57 to 79) |

Puts in a healthy cluster are slower than in version 1, which waits for three machines and not five. The last tenth of a repair can be slow.

## Stalls

Version 1, by the [fault harness](../../docs/internals/testing.md#running-the-harness) on 12 nodes: the longest latency of a request during a fault, without purges, prefix deletes and requests to a failed node's own gateway.
One machine ran each fault at least 7 times. Separate machines (2 cores, a round trip of 2 ms) ran it once.

| Fault | Failed requests | One machine: median, maximum (s) | Separate machines (s) |
|---|---|---|---|
| Two nodes are killed, or lose power | 0 | 0.29, 0.35 | 1.15 |
| Two are paused, or cut off | 0 | 0.72, 0.83 | 0.75 |
| Two have flipped bytes in their journals, indexes or chunks | 0 | 0.30 to 0.60, **1.75** | |
| Rolling restart | 0 | 0.09, 0.27 | |
| All are killed, or lose power | 4 in 7 faults on one machine | 2.50, 5.00 | 1.60 |

## Viewports beside bulk readers

`DURATION_SECONDS=12 test/measure/isolation.sh /dev/shm 12000 ARGUMENTS` runs the peak share through S3 on 12 throttled, RAM-backed nodes, on an otherwise idle machine.
The bulk readers have their own process and their own 4 GiB of slides, and the viewers' credential. A row without ranges is one run.

| Arguments | Viewport p50, ms | p99 of the run | p99 of the worst second | Samples/s, of 5,960 seeks |
|---|---|---|---|---|
| `"--samplers 512"` | 18 | 37 | 40 | 4,473 |
| `"--samplers 2048 --bulk-scans 24"`, for 8 s | 24 (23 to 26) | 49 (48 to 57) | 62 (53 to 65) | 4,101 (3,895 to 4,106) |
| The same with `shared`, on the viewers' own slides | 26 (24 to 26) | 57 (55 to 65) | 68 (63 to 80) | 4,103 (4,098 to 4,103) |
| `"--samplers 2048" down` | 20 | 50 | 58 | 3,063 |
| `"--samplers 2048" repair` | 21 | 60 | 120 | 2,976 |

With a node down, a sample costs about 1.6 seeks. Disks are shared by class, and processors are not: when other work saturated the machine, the second row's p99 was 168 ms.

## Python

`test/measure/python_rates.py warm`, `cold` and `shuffle`: tiles a second from 12 RAM-backed nodes, with every tile verified. The cold columns and SeaweedFS are from a busy machine, and the rest from an idle one.
Cold means `--throttle --cache-size 16MiB` after a restart. The S3 clients have their best setting: boto3 1.43 with 1 to 16 threads, and tensorstore 0.1.82 with 32 or 128 requests.

| One process reads one slide | Warm, 6 KB | Warm, 200 KB | Cold, 6 KB | Cold, 200 KB |
|---|---|---|---|---|
| `iterate_batch` | 72,600 (72,300 to 75,700) | 4,640 (4,580 to 4,910) | 26,900 (24,700 to 33,400) | 849 (841 to 887) |
| `scan` | 65,500 (63,600 to 68,400) | 4,970 (4,870 to 5,280) | 29,200 (27,800 to 31,400) | 1,600 (1,540 to 1,970) |
| boto3 | 499 (494 to 533) | 441 (431 to 460) | 272 (226 to 288) | 221 (221 to 277) |
| tensorstore | 30,900 (24,500 to 31,800) | 10,400 (7,940 to 11,500) | 9,100 (9,050 to 10,700) | 2,110 (1,810 to 2,180) |
| boto3 on SeaweedFS | 328 (200 to 344) | 282 (176 to 290) | It has no throttle | |
| tensorstore on SeaweedFS | 2,600 (1,990 to 2,880) | 4,350 (767 to 6,650) | | |

## Import

`test/measure/import.sh` copies slides from a store on the same machine into 12 nodes, all RAM-backed and warm. rclone has 64 transfers, and copies one slide. Figures are tiles a second.

| Source | `import` | `rclone copy` | Ratio | Nothing to copy |
|---|---|---|---|---|
| Stripeseal, 510,000 tiles | 118,000 (74,200 to 124,000) | 4,890 (2,610 to 4,960) | 25x (24x to 28x) | 200,000 |
| SeaweedFS, 40,000 tiles | 13,200 (12,400 to 13,600) | 3,900 (3,750 to 4,020) | 3.4x | 44,000 |
| MinIO, 40,000 tiles | 9,810 (9,600 to 12,300) | 3,550 (2,690 to 3,900) | 3.2x | 29,000 |

The aim of 20x is **missed** without batch reads: plain GETs of the load generator get 23,000 tiles a second from that SeaweedFS, and 22,000 from that MinIO.
An import writes 1.25x to the capacity disks and 0.05x (0.05 to 0.12) to the SSDs, where rclone writes 4.4x (4.0 to 4.5) at 1,200 tiles a second; busy.

## Audit log

`test/measure/audit.sh 15000`: the peak share through S3 for 30 s, on four clusters of 8 RAM-backed nodes that share 32 cores. Medians of three
alternating runs with and without the log. The runs of one version differ by up to 9% in CPU and 8% in SSD bytes, so most of these changes are noise.

| Workload | Node CPU | SSD bytes | Size of the log for each logical byte |
|---|---|---|---|
| Deep Zoom | -1.1% | -1.0% | 0.02% |
| The same, and 2,000 denied requests a second | +0.7% | -0.2% | 0.13% |
| Flat keys | -2.1% | +0.1% | 0.001% |
| One directory for each tile | +2.8% | +0.8% | 1.4% |

## Key layouts

`test/measure/layouts.sh /dev/shm 17000 "deepzoom uuid single-frame" "10000 100000" "200 2000"`: 6 RAM-backed nodes on 32 cores, one slide of 1,000 B tiles,
the Go client. Thousands of tiles a second, median of three runs.

| [Layout](../../docs/bench.md) | Tiles | Put | Upload | Get | List | Prefix delete | Delete page by page |
|---|---|---|---|---|---|---|---|
| `deepzoom` | 10,000 | 60 | 89 | 1,503 | | 87 | 65 |
| | 100,000 | 70 | 275 | 1,381 | 442 | 111 | 64 |
| `uuid` | 10,000 | 27 | 74 | 1,002 | | 212 | 37 |
| | 100,000 | 26 | 192 | 872 | 163 | 282 | 45 |
| `single-frame` | 10,000 | 26 | 66 | 1,029 | | 142 | 33 |
| | 100,000 | 26 | 150 | 837 | 114 | 169 | 33 |

With one directory for each tile, a listing asks every shard for each page, and all puts of a bucket pass through the one shard of its catalog.
The listings are from a separate series. That of `single-frame` is 3.9 times slower than DeepZoom's, and **misses** the limit of 3.
Creating 200 buckets takes 0.75 s, and 2,000 take 8.0 to 9.8 s.

## 300 nodes

`idle` and `faults` are from three RAM-backed runs on a quiet machine, and the other phases from version 1.

| Phase, 300 nodes | Result |
|---|---|
| `idle` | 1.5 cores in all; 27 MiB for each node |
| `listing` | Median 2.1 ms for a page of 1,000 keys, and 21 ms for a prefix delete of 2,000 tiles. On 12 nodes: 2.3 and 15 ms. |
| `outage` | With three adjacent nodes down, listings and prefix deletes in the other shards had no error |
| `turnover` | 1.31 capacity bytes for each logical byte over 5 turnovers of random waves; 50% dead at the end |
| `faults`: the peak mix at 30,000 tiles a second, an expiry wave, and three pairs of adjacent nodes killed | All served. The longest stall was 0.38 s (0.33 to 0.59), with `MODE=single`. On a slower machine, this load is not served. |

## One node's index

Version 1, without slide indexes. So are the projections below.

```sh
mkdir /data/fill
go test ./internal/shard/state -run '^$' -timeout 0 -bench Fill -benchtime 1x -fill.dir /data/fill -fill.entries 333000000 -fill.direct
go test ./internal/shard/state -run '^$' -bench Lookup -fill.dir /data/fill
TMPDIR=/data go test ./test/scale -run '^$' -bench Restart -benchtime 1x -fill.dir /data/fill
```

The fill applies log entries to 40 replicas on Pebble: DeepZoom keys in slides of 30,000 tiles, and 16+3 segment records. It writes no chunks, and deletes
nothing. The full index takes 17 GB and 10 minutes, and the restart needs 12 GB more.

The restart uses five real, throttled processes that are killed in mid-seal, with 1.3 GiB in each journal.
Its time runs from a cold page cache until each of the 40 shards has served a read and a write.

| 333 million entries | |
|---|---|
| Stored for each entry | 51 B |
| Uniformly random lookup, with a 1 GiB cache that starts empty | p50 194 µs, p99 2.8 ms |
| Restart of one node that every quorum needs; of all five (ranges of four runs) | 6.7 to 7.9 s; 6.3 to 6.7 s |
| Peak resident memory after the restart, with caches but without full slot tables | 550 to 660 MiB |

With 33 million entries (1.6 GB, on tmpfs), erasing one slide from all 40 replicas for a purge (`-bench Erase`) writes 21 to 44 MB in 1.2 to 1.7 s. Both grow with the index.

The journal's scan is 3.5 s of a restart, and grows by 2.7 s for each GiB at 400 MB/s.

## Projections to full scale

- The index adds about 0.13 SSD bytes for each logical byte at full scale (five replicas, 6 KB tiles). Flat keys and slides of under 8,000 tiles get no
  [tables of their own](../decisions/pebble.md#a-table-for-each-slide), and add about 0.45, or 0.38 with `memtable_size = "128MiB"`. Both are scaled from [an index 32 times smaller](../decisions/pebble.md#level-sizes).
- A completely full 2 GiB journal would bring a restart to between 8.5 and 10 s.
- At 1,000 nodes, the cost of a request should be unchanged, and so should a node's idle cost. The control group's leader takes one heartbeat a second from each node, about 0.17 cores.

## 600 separate machines

These are single runs of version 2, through S3 with TLS, on throttled nodes. Each node has its own virtual machine on a network that is tunnelled in software, which
takes as much CPU as the node itself. Each client machine uploads its own slides, and loads its own gateways. Every answer was checked, and none was wrong.
Latencies are the median client's, with the worst client's in parentheses. [The journal](fleet-through-s3.md) has the details.

```sh
stripeseal bench peak --endpoint URLS --seed N --size 1000MiB --preloaded --peak-multiple 0.5 --nodes 10 --scanners 20 --samplers 4 --duration 110s
```

| 600 three-core nodes in 15 racks, 60 clients | Operations/s | Failed, or dropped by the generator | Put p99, ms | Viewport p99, ms | Longest put, s |
|---|---|---|---|---|---|
| 5% of the peak share | 30,000 | 0 | 74 (151) | 68 (219) | 0.2 (0.4) |
| Half of it, while two racks of version 1 are upgraded, each at once | 302,000 | 0.22% | 192 (5,943) | 571 (7,311) | 1.2 (9.7) |
| Half of it with samplers, while two adjacent nodes are destroyed and rebuilt | 311,000 | 56 reads of 34 million, all before the loss | 90 (834) | 195 (2,775) | 0.8 (4.6) |
| The whole peak share | 478,000 of 605,000 | 15% | 4,080 (11,362) | 6,660 (17,416) | 9.2 (21) |

- **The targets are missed: three cores are too few for the peak share on this network.** The hosts also withheld up to 1.4 of a machine's cores, and the clients saturated.
- At half the share, the put p99 of the median second was 54 ms before the loss and 62 ms in the repair, against 27 ms at 5%. The health was `ok` 44 s after the loss, with a repair delay of 15 s.
- The loss failed no request. The upgrade ran without a load balancer, and 149 requests lost their connection. Its other failures were refusals, nearly all of reads, which began before the first restart.
- `init` took 6 s. `status` calls a shard unavailable if its leader is too busy to answer it.

| The median node, and the busiest | Half the share | The whole share | Projected to 1,000 nodes |
|---|---|---|---|
| Cores | 0.71 (1.06) | 0.95 (1.35), saturated | The same: nothing batches at either size |
| Resident memory, with `cache_size = "16MiB"` | 0.6 (2.3) GiB | 1.0 (2.4) GiB | The same, plus that of the further connections |
| TCP connections, with those of S3 clients | 1,040 (2,570) | 1,950 (2,780) | Up to two thirds more |

| Rebuilds under the peak share | Time | Put p99 in the median second |
|---|---|---|
| Two of 24 six-core nodes, with 20 GB of chunks each | 674 s | 64 to 71 ms, from 35 ms |
| The SSD of one of 5 eight-core nodes, with 100 million index entries | 375 s, and no failed request | Not usable: the host withheld half of that machine's time |

## Uneven keys

Version 1. A flat namespace split into eight shards within 3 s, and the handoff held writes for 34 to 91 ms.

| Case | Thousand tiles/s | Of the even case |
|---|---|---|
| `put-even` | 357 (269 to 404) | |
| `put-flat` | 214 (204 to 223) | 0.60 (0.55 to 0.76) |
| `put-slide` | 191 (184 to 197) | 0.55 (0.47 to 0.68) |
