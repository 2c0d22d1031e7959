# The read path's CPU time

## Problem

The targets on one 32-core VM with 12 nodes and the generator are 150,000 S3 GETs and 1,000,000 batched tiles a second. The tag
`baseline` served 79,000 to 90,000 and 273,000 to 394,000.

## Method

`stripeseal bench get --size 1GiB --seed 7 --preloaded` with `--s3 --concurrency 512`, or with `--mode batch` (64 calls of 64 tiles):
closed loop, Zipf popularity, 6 KB mean, every answer verified, real disk, no throttle. Runs last 2 to 3 s, less than a split by load needs.
Variants alternated on an otherwise idle VM, three times each unless stated. Its speed drifts by 15% between rounds, so ranges overlap
and variants are compared within a round. CPU time is for all nodes, for each tile.

With the default `--cache-size` this workload is not wholly warm: it has 6 slides of 180 MB, and two nodes lead two slides each with a
tile cache of 192 MiB.

## Roofline

These are estimates from measured parts.

| Path | Unavoidable work | CPU us | Limit on 32 cores |
|---|---|---|---|
| S3 GET | HTTP exchange with both signatures, 40 (http-server.md); one call, 8 to 26 (rpc-transport.md); a cache hit, 2 (read-ahead.md) | 50 to 68 | 470,000 to 640,000 |
| Batch | 6 KB over loopback TCP at 1.6 GB for each CPU-second, 4; two checksums and a comparison from cold memory, 3; lookup, 1 | 8 | 4,000,000 |

Both assume warm processor caches and no context switch. The cluster makes about 2 context switches for each S3 GET, and its profile is
flat: the largest symbol is the kernel's wakeup (8%), and no function of ours has over 1%. In addition, 20 to 30% of the machine stays
idle in these runs although no node is at its `cpu_count`. A guess, not tested, is that the guest kernel avoids halted virtual CPUs when
it places a woken thread.

## Result

| | `baseline` | After |
|---|---|---|
| S3 GETs a second | 78,800, 84,600, 90,300 | 94,400, 92,000, 111,700 |
| CPU us | 242, 220, 205 | 189, 194, 167 |
| Batched tiles a second | 273,000, 341,000, 394,000 | 561,000, 447,000, 617,000 |
| CPU us | 51, 44, 41 | 25, 34, 24 |

Both targets are missed in this configuration. At 7,200 puts a second, the write p99 is 7.4 to 8.5 ms before and 7.7 to 7.9 ms after.

With `--cache-size 1GiB` the data fits. The rows ran in this order on one cluster, for at most 1.5 s each, and the second round of the new
version had 38 s of CPU steal. The S3 rows were not warm: the new version read 0.3 to 0.6 disk bytes for each byte served in the first of
them, probably because the preceding batches had split shards, and a new shard's leader starts with an empty cache.

| Tiles a second, unless stated | `baseline` | After |
|---|---|---|
| Batches of 64 | 674,000, 646,000, 578,000 | 1,015,000, 690,000, 848,000 |
| S3 GET, 512 connections | 92,500, 82,800, 75,400 | 91,200, 66,900, 85,700 |
| S3 GET, 2,048 connections | 98,700, 91,600, 83,400 | 135,000, 94,400, 102,500 |
| Batches of 256 | 356,000, 613,000, 507,000 | 1,016,000, 789,000, 759,000 |
| One Go client, single gets, p50 in ms | 0.51, 0.50, 0.62 | 0.37, 0.58, 0.54 |
| Batches, 200 B tiles | 1,094,000, 1,115,000, 1,055,000 | 1,706,000, 1,249,000, 1,439,000 |
| Batches, 256 KiB tiles, GB/s | 1.3, 2.9, 2.4 | 2.3, 5.5, 3.6 |
| S3 GET, 256 KiB tiles, GB/s | 5.8, 4.9, 5.0 | 6.3, 5.0, 5.7 |
| `stripeseal export` to a RAM-backed directory | 143,000, 141,000, 136,000 | 157,000, 137,000, 138,000 |

## What each change gains

| Change | Without | With |
|---|---|---|
| Raw system calls, S3 GETs a second | 84,800, 83,600, 87,100 | 94,300, 88,900, 97,100 |
| The same, one client: p50 in ms, and CPU us | 0.64 to 0.76; 1,310 to 1,640 | 0.56 to 0.63; 840 to 1,030 |
| Read-ahead evidence ages by misses, disk bytes for each byte of a batch | 0.92 to 0.95 | 0.16 to 0.52 |
| Entry cache, S3 GETs a second (`cpu_count` 3) | 91,100, 91,800, 106,300 | 99,000, 101,100, 113,700 |
| The same, batched tiles | 413,000, 386,000, 433,000 | 459,000, 461,000, 478,000 |
| Parallel connections, batched tiles (`cpu_count` 3) | 412,000, 354,000, 401,000 | 459,000, 461,000, 478,000 |
| S3 listing without reflection, CPU us for each key (with all other changes) | 7.8 to 8.8 | 3.1 to 5.7 |

- **Raw system calls** (`rawsocket`). The runtime's monitor thread took 7 to 9% of a node's time, polling every 20 us and handing off
  processors during socket calls that cannot block.
- **Read-ahead.** At thousands of random misses a second, every miss had a neighbor younger than 2 s, so random reads were classified as
  viewports and scans. Batches then read 2.5 GB/s from the disk, which is its limit. Evidence now also expires after 256 misses (1,024
  for a run). In some runs read-ahead still stays on, which gives the figure of 0.52. Its effect on throughput was not measured alone.
- **Entry cache** (`shard/entry_cache.go`). A Pebble lookup took 10% of the nodes' time under S3 and 20% under batches. The leader removes
  a key before it commits a change of it, and a lookup that overlaps any change caches nothing, so the cache never differs from the index.
  The quorum confirmation is unchanged. It helps only tiles that are read again; a scan pays one allocation for each tile.
- **Parallel connections.** One goroutine at each end copied all responses of a leader. A call now opens another connection, up to 8, if
  512 KiB of responses are expected on the existing ones.

## What failed or was not kept

| Attempt | Result | Decision |
|---|---|---|
| `cpu_count` 3 instead of 5 | S3 GET +2 to +10%; batches -23 to +3%; S3 PUT -10 to -21% | 5 stays |
| `cpu_count` 2 and 1, warm, one run | S3 GET 126,000 at 125 us, and 94,000 at 108 us, against 114,000 at 170 us | Too few for writes |
| Transparent huge pages for the heap | S3 GET -5%, +11%, +6%; batches -7%, +7%, +8% | Within the noise; removed |
| Up to 1 ms between confirmation rounds under load, one run | S3 GET 171 us, unchanged; batches 19 us against 22 | Not worth a timer and its latency; removed |
| `chrt -b 0 stripeseal cluster up` (no preemption at wakeup), one run | S3 GET 107,000 against 99,000 | Not a default: its effect on the write tail is unknown |
| Nodes pinned to groups of 8 cores, one run | 103,400 against 102,500 | No gain |
| `GOMAXPROCS` 8 or 10 for the generator | S3 GET -2 to +9%, 7 to 9 us less in the generator | Left to the environment |

The work continues in [cached-reads.md](cached-reads.md).
