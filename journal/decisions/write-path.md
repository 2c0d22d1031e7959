# The write path

**Problem.** With 12 nodes and the generator on one 32-core machine, an S3 PUT cost 480 to 660 µs of node CPU,
four clients were slower than they had to be, and twice the sustainable load halved the throughput.

Unless noted, figures are from an otherwise idle 32-core virtual machine with one virtio disk for all nodes,
unthrottled, with 6 KB log-normal tiles, a fresh cluster, and **one run of 2 to 5 s each**. Equal runs differ by up to 20%,
so a smaller difference is not a proven gain. In the single experiments the nodes' heaps had huge pages.

## Roofline

| Path | Disk bytes for each tile | Limit at 2 GB/s | Measured | What limits it |
|---|---|---|---|---|
| Direct seal | 1.31x, 7.9 KB | 253,000/s | 198,000 to 207,000/s with 16 uploads in flight, 251,000/s with more | The disk. 60% of the CPU is idle. |
| Staged batch | 4.6x, 28 KB | 72,000/s | 81,000 to 102,000/s (the disk gave 1.9 to 2.3 GB/s) | The disk. 65% of the CPU is idle. |
| S3 PUT, 512 in flight | the same | 72,000/s | 39,000 to 43,000/s; 52,000/s on RAM-backed devices; 53,000/s with 4,096 in flight | Latency, then CPU. |

A single PUT needs at least 7 system calls outside replication: the gateway's read, caller check and write, and a write and a
read in each direction between gateway and leader. 512 clients over 12 gateways and 8 leaders leave 5 requests for
each connection, so few of those calls are shared. At 4,096 clients the node CPU falls from 370 to 285 µs for each PUT.
The profile at 512 is flat: system calls 28%, the Go scheduler 12%, the index 11%, allocation 8%, the journal 5%, seals 4%,
MD5 3% and CRC32C 3%.

The first touch of a page is very slow on this virtual machine: page faults took 35% of the nodes' CPU in the first
seconds of a cluster. Short runs therefore overstate the cost of allocation.

## Overload

`bench put --mode batch --rate 170000`, about twice the capacity. A leader admitted 64 MB into the journals, whose queues then
looked like slow disks: hedges sent payloads to the standbys, and leaders handed over. Refused clients sent their bodies again every 50 ms.

| | Tiles/s | Unknown outcomes | SSD bytes | Capacity bytes | Largest node |
|---|---|---|---|---|---|
| Before | 46,600 | 27,616 | 4.39x | 1.33x | 2.5 GB |
| Both windows | 84,100 | 0 | 3.23x | 1.25x | 0.9 GB |

- A node proposes at most 8 MiB of clients' payloads at a time. The rest wait in arrival order for up to 1 s. Deletes and
  relocations pass them, so seals keep up.
- A sender has at most 12 MiB of staged and 64 MiB of direct writes in flight to a shard. The rest wait in the sender, and are
  refused unsent after half of their timeout.
- A chunk request that the RPC layer refuses counts as a busy disk, not as a failing node.

The windows were measured only together. With them, direct seal at 400,000 tiles/s offered kept 251,000/s at 1.26x,
and S3 at 85,000/s offered kept 53,000/s, both without an error or a logged warning. Many separate senders were not tested.
A retry budget was rejected on paper: it refuses a closed-loop importer that only needs to wait.

## Each change

| Change | Measure | Before | After |
|---|---|---|---|
| Followers apply once per tick | Node CPU for each S3 PUT | 436 µs | 413 µs |
| | Node CPU for each batched tile | 113 µs | 105 µs |
| Payloads above 32 KiB are sent by a task of their own (measured as a limit in the RPC writer) | S3 PUT/s; node CPU | 38,300; 413 µs | 43,200; 368 µs |
| MD5 in 16 AVX-512 lanes (`BenchmarkComputeDigests`, busy machine) | One core, 640 tiles; batches of 64 | 0.63 GB/s | 3.7; 1.8 GB/s |
| Data chunks alias the tiles, and parity and checksums share one pass (`BenchmarkWrite`, busy machine, 3 runs) | One 16+3 stripe | 15 to 28 ms | 11 to 15 ms |

The last change also shrinks an 8+2 stripe's buffer from 20 to 4 MiB. `minio/md5-simd` was not tried: it hands each
stream to a server goroutine, which the simulation forbids.

Deferred applies at first made `TestFullJournalRecovers` fail on 22 of 150 seeds: a small journal refused payloads
while under half of it was live. A follower now defers only while its journal is under half full (0 of 150).

## The commit window

| Window | SSD bytes, `put --peak-multiple 1`, before any index flush | 4 S3 clients, 8 slides | 4 S3 clients, 1 slide |
|---|---|---|---|
| Off | 3.73x | 2,100/s, p50 1.8 ms | 2,110/s, p50 1.8 ms |
| 1 ms | 3.53x | 1,270/s, p50 3.1 ms | 1,510/s, p50 2.5 ms |
| 2 ms | 3.44x | 1,040/s, p50 3.7 ms | 1,470/s, p50 2.4 ms |

Batches of 64 cost 3.08x (busy machine). The shared disk syncs slowly, so records share frames even without a window, and a real SSD gains more from it.
The window stays at 2 ms, because wear matters more than the rate of four clients. Their arrivals reach each journal out of
step, so they passed for independent writers. Only payloads of different shards now open the window, which exempts a tool that copies
one slide at a time. On a busy machine, in alternating runs of 1 s, 4 clients on one slide went from 452, 485 and 528 PUT/s to
658, 893 and 465. A few clients on different slides still pay. The SSD bytes in the table precede this rule, and may have risen towards the first row.

## Other workloads

After these changes, one run each of at most 6 s, on a machine with a load average of 40 to 100. They are lower bounds.

| Workload | Tiles/s | Node CPU for each |
|---|---|---|
| `delete --mode batch` | 219,000 | 23 µs |
| `prefix-delete` | 688,000 | 14 µs |
| `stripeseal import`, 90,000 files from RAM | 80,700 | |
| 200 B, staged batches; direct seal | 275,000; 674,000 | 43; 15 µs |
| 256 KiB, S3, 64 in flight | 977 (256 MB/s) | 5.3 ms |
| Flat layout, staged batches (no split within the run) | 33,600 | 147 µs |

Before the overload windows, `peak --mode upload --rate 605000` reached 459,000 operations/s in 5 s on the idle machine's disk,
137,000 of them puts, with 40% of the CPU idle and 2.2 GB in the largest node.

## What did not help

| Attempt | Result |
|---|---|
| 1 or 2 entries in flight for each shard, instead of 4 | 36,100 to 39,600 PUT/s against 38,900 to 40,000; one slide 40,200 to 41,100 against 40,400. |
| A further entry only once it is as large as the one in flight | 36,500 and 40,300 PUT/s. Under load the run queues already merge the requests. |
| A journal of 384 MiB, so that extents are overwritten sooner | 41,800 PUT/s, but 75,000 batched tiles/s against 85,000. In a microbenchmark overwrites gave 1.7x the syncs of holes; a long-running node overwrites anyway. |
| `fallocate` or `O_DSYNC` for the journal (microbenchmark, busy machine) | 20 to 65% more syncs for one writer, none for 12. Not built. |
| 12 threads for each node instead of 5 | 42,400 PUT/s against 43,200. |

## The CPU time of an S3 PUT

On a host with steal, runs of one binary differed by over 30%. So two clusters ran **at the same time** on the same 8 cores, in RAM, each with 512 connections of the
reference driver for 6 to 8 s. A pair shares its noise, and a difference of up to 3% proves nothing. The disk and 32 cores were not measured.

| Change | Node CPU for each PUT in µs, without/with | Verdict |
|---|---|---|
| No lookup in the leader at all (incorrect, an upper bound) | 436/411, 425/391, 442/414 | |
| A Bloom filter of each slide that is being written (`key_filter.go`) | 502/456, 459/434, 470/440, 421/400, 444/408, 365/343, 393/380 | Kept: 3 to 9% less |
| Profile-guided optimization | 436/428, 424/415 | Not kept: 2% at most, for a first build of 71 s |
| Bodies that are not zeroed, and no iterator for an apply of only inserts (together) | 352/358, 392/397, 326/318, 313/324 | No gain |
| The journal's writer delivers completions itself, one hand-off fewer | 321/330, 412/402, 394/377, 534/541 | No gain |
| 2 entries in flight instead of 4 | 443/430, 378/353, 388/421, 382/387 | No gain |
| 8 I/O vectors on the stack of `SendParts` instead of 32 | 442/427, 404/413, 412/401 | No gain |
| `GOGC=50` instead of the headroom, to touch fewer pages | 419/489, 351/405, 348/406 | Worse |

The lookup cost so much because a single put opened an iterator and its tables for one key. A filter starts after 64 writes to a slide, with a scan of at most 65,536 keys, and
the leader's apply adds the later ones. It takes 256 KiB until 10 s after the last put, and a leader has at most 16. A false positive costs only the lookup.

The rest is flat: system calls 29%, the Go scheduler 11%, allocation 9%, copies 6% and MD5 3.5%. The RPC writer starts a goroutine for each busy flush, whose stack grows: 1%.

## Left

- The chunk store copies each chunk into an aligned buffer (about 1% of the CPU at the peak).
- `whole-peak.md`, `hot-shard.md` and `overload.md` continue from here.
