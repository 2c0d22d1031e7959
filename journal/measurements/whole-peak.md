# The whole peak on one machine

**Problem.** `bench peak --mode upload --rate 605000 --duration 30s` on 12 nodes reached 360,000 to 472,000 operations/s on the disk
and 484,000 to 568,000 in RAM, with refusals and unknown outcomes.

Unless noted, figures are from an otherwise idle 32-core virtual machine (AMD EPYC without AVX-512), unthrottled, with a new cluster for each
run. "Shared" means 8 cores of a machine with a load average of 60 to 150, in RAM.

## Roofline

| Resource | Needed | Available |
|---|---|---|
| CPU | 42 to 45 µs for each operation, generator included: 26 to 27 cores | 32 cores, or about 740,000 operations/s |
| Disk writes | 1.4 GB/s, 43 GB in 30 s | 2.5 to 2.8 GB/s for the first 13 GB, **then 0.51 to 0.59 GB/s**: about 26 GB in 30 s |

The disk's figures are of four threads that append 2 MiB with `O_DIRECT` and `fdatasync`, without Stripeseal. The limit is outside the
virtual machine, and all earlier measurements were too short to show it. **This disk cannot take the peak for 30 s at any amplification**: the
tiles alone are 32 GB. In the 30-second run on it, the nodes wrote 930, 1,323, 1,397, 560, 562, 444, 530, 501 and 503 MB/s in steps of 4 s.

## Result

RAM-backed, alternating. "Before" is commit b261479 and "after" 1be8c55, which also has the changes of `read-path.md` that fell between them.

| | Before | After |
|---|---|---|
| Operations/s | 371,000, 535,000, 582,000 | 573,000, 604,000, 604,000 |
| Dropped by the generator, of 18.2 million | 6,362,000, 1,462,000, 37,000 | 248,000, 0, 0 |
| Refused | 213,708, 22,455, 0 | 2,712, 0, 0 |
| Errors | 10,880, 576, 0 | 0, 0, 0 |
| Upload p99, s | 8.8, 6.9, 3.1 | 3.3, 0.32, 0.44 |
| Viewport p99, ms | 4,776, 3,326, 1,142 | 1,231, 55, 64 |
| CPU for each operation, nodes + generator, µs | 45 + 18, 37 + 13, 35 + 12 | 36 + 9, 33 + 9, 35 + 9 |
| Steal, s (with the run that followed) | 70, 6, 2 | 17, 2, 2 |

Both columns improve from run to run, because the virtual machine's first touch of a page costs about 2.7 s for each GB, and a run
stores 43 GB. On the disk, one run gave 473,000/s: every get, half of the puts, 33,315 refusals and no error.

## Each change

The machine was available for too short a time to run each change alone. The shares are of `perf` samples of all 32 cores.

| Change | Evidence |
|---|---|
| New data chunks stay in the page cache | `devices.md`: disk reads fell from 150 to 460 MB/s to under 60. |
| Bodies of uploads and chunks are reused; garbage is limited to a quarter of the live heap plus `heap_headroom` (measured together) | Page faults fell from 23% (in RAM) to 11% (on the disk), each early in a machine's life. Nodes reach 1.0 to 1.2 GB, against 1.1 to 2.6. |
| MD5 in 16 AVX2 lanes | The machine lacks AVX-512, so MD5 had been scalar: 3.1% fell to 1.2%, at a third more puts. One shared core: 0.50 to 1.9 GB/s. |
| A window for batch reads | See below. |

What failed: the lower percentage at first kept its headroom with a ballast of 1 GB. In up to two of twelve nodes the allocator zeroed it, and they reached 2.1 to 2.4 GB.
The percentage is now set after each collection. The runs above still had the ballast.

| Not built | Why |
|---|---|
| CRC32C with AVX-512 | Checksums are 5 to 8%, but they are the first read of their bytes from memory. |
| A merge join for the sorted lookups of an apply | 2 to 5% at most, and stepping over a deleted slide's tombstones is unbounded. |
| 16 threads for each node instead of 5 | One run on the disk: reads and puts were as in the next run with 5. |
| Larger default caches | The page cache holds new chunks without the collector's overhead. |

## Overload

Deletes shared a connection with up to 128 MiB of read responses, and timed out as unknown outcomes. Three changes:

- A sender has batch reads of at most 4,096 keys in flight to a shard, and refuses the rest unsent after half of the timeout. With 1,024, reads
  starved (shared: 35,000 gets/s against 78,000 without a window), and deletes had no error against 9,088.
- Every attempt of a write may last until 1.5 times the timeout. Before, only a late attempt could.
- A starved sender declared healthy nodes silent, because its timers overtake its run queue. In 13 of 15 cases its socket had unread bytes or its ping was unsent.
  Such sweeps no longer count. Four senders of staged batches at about three times the capacity (shared): 1,152 and 1,024 errors, against 7,680 and 11,840 before.
  Those that remain are timeouts and silences of starved nodes.

| Offered, RAM-backed, one run each | Served | Refused | Errors | Largest node |
|---|---|---|---|---|
| 1,400,000/s for 12 s | 736,000/s | 131,475 | 0 | 1.1 GB |
| 1,500,000/s for 10 s, on another machine, with steal | 615,000/s | 104,677 | 0 | 1.0 GB |

The generator drops most of the excess at its own limit of requests in flight.

## Latency at 80% of the CPU's limit

RAM-backed, 590,000 operations/s for 10 s, one run each, with no refusal, drop or error. Every node leads some shards and follows others, so one dead node is both cases.

| p99, p99.9 in ms | Upload of 32 MB | Viewport | Delete of 64 |
|---|---|---|---|
| No fault (605,000/s for 30 s, the last two runs above) | 322, 364; 435, 517 | 55, 101; 64, 112 | 73, 116; 77, 130 |
| `SIGKILL` of a node after 3 s | 643, 858 | 98, 208 | 77, 103 |
| One node with `throttle = true` | 457, 549 | 69, 308 | 53, 78 |
| A dead node under repair (353 MB rebuilt) | 520, 644 | 78, 129 | 123, 161 |

## Direct seal after staged writes

It had been slower than `baseline` in two of three runs. It inherits more work: while slides arrive interleaved, a shard now stages up to 128 MiB.
After 2 s of staged batches (shared, three alternating runs), 226 to 260 MiB were staged, against 68 to 94 MiB, and the upload sealed the difference besides its own tiles.
It then cost 49 to 54 µs for each tile against 39 to 48, and on a new cluster 50 to 58 against 51 to 63. The sequence also writes about 15 GB, which probably crossed the disk's limit above.

## Other sizes and interfaces

Shared, one run of 1 s each, so these are lower bounds. Tiles/s with one client, and with many.

| | 200 B | 6 KB | 256 KiB |
|---|---|---|---|
| S3 put | 293; 11,000 | 362; 9,700 | 157; 1,190 |
| Single put | 423; 20,000 | 593; 17,100 | 224; 1,440 |
| Staged batch | 17,900; 191,000 | 11,600; 38,700 | 1,020; 1,960 |
| Direct seal | 179,000; 241,000 | 43,200; 135,000 | 1,390; 5,250 |
| S3 delete | 371; 13,500 | 497; 13,200 | 466; 10,200 |
| Single delete | 444; 21,800 | 675; 28,900 | 641; 20,100 |
| Batch delete | 25,200; 193,000 | 25,500; 163,000 | 25,800; 144,000 |
| Prefix delete | 152,000; 360,000 | 180,000; 402,000 | 71,300; 348,000 |
| `stripeseal import`, one process | 89,000 | 70,800 | 2,770 |

No row stands out from its bytes or its round trips. The profile of an S3 PUT is flat: system calls 27%, the five applies 15%, the Go scheduler 8%.
