# One I/O layer, and direct writes

**Problem.** Write amplification is the headline figure, so our counters must equal what the kernel
sends to the device. Fault tests and the simulation need the same counters, throttles and faults.

**Choice.** One `meter` counts, throttles and injects faults. The memory disk, the directory and
Pebble's file system are backends below it.

| Writes | Method | Kernel `write_bytes` / our count |
|---|---|---|
| 16 KiB and 1 MiB, each synced, first write and overwrite | `O_DIRECT` | 1.000 |
| Pebble, 39 MB of flushes and compactions | page cache, aligned 256 KiB pieces | 1.001 |

Measured by `kernel_linux_test.go` on ext4 without a file system journal. A journaling file system
adds writes of its own for each first write of a block, which neither count includes.

- Journal extents and most chunks are written directly (see below). A small buffered write into a large folio makes the
  kernel count the whole folio.
- Pebble's tables are not: they are read as soon as they are written, and a direct write would leave
  them out of the page cache. Whole pieces dirty each page once, so the counts still agree.
- We expected first writes to cost an inode block for each sync. The kernel counted 4 KiB for a whole file,
  so extents are sparse files and are not prewritten.
- Read counters count the blocks that were requested, including those that the page cache served.
- The throttle sleeps with `nanosleep`. An idle Go process rounds timers up to 1 ms, five times the
  reference SSD's sync.

## Raw block devices

`Discard` on a raw device must leave zeros. A hard disk cannot unmap, so it writes them. Whether a drive did is not visible, so every discard
on a block device counts as written, with the cause `discard`. Discarding every freed slot was up to one more write of every chunk.

Two things relied on the zeros. The rebuild of the slot table needs only the header to be gone, which is one block. A purge needs all of them, but is rare.

| Option | Verdict |
|---|---|
| Keep freed slots for reuse, and discard none | Not built. A slot is reused only by a chunk of its size, so a mix of sizes would still discard. |
| Zero the header, and the tail of a slot when it is reused | Not built. A 64 KiB chunk in a 128 KiB unit would again write twice. |
| Encrypt each chunk with a key in its header | Not built. The header has no room, and range reads would need the key in the slot table. |
| Zero the header, and record the rest as residue for a purge | Chosen. One bit for each unit, and one sequence number from which slots may have old tails. |

While an erase runs, the disk acts like a file, so the residue only shrinks. Five nodes on loop devices in RAM (3+2, so 1.67 at best), alternately, on a busy machine:
`bench turnover --mode batch --size 256MiB --slide-tiles 4000 --turnovers 5 --rate 12000 --expiry prefix`, with 512 KiB chunks.

| | Capacity amplification | Zeroed, of 1.6 GiB logical | Zeroed by a purge afterwards |
|---|---|---|---|
| Before | 2.28, 2.33, 2.39 | 1.0 to 1.1 GiB | 14 MiB (one run) |
| After | 1.70, 1.70, 1.69 | 15 to 17 MiB | 189, 252, 237 MiB |

The cost moves to the purge, which zeroes whatever is free and not yet overwritten, for all shards. A cluster that purges after every expiry gains little.

The node opens a block device with `O_EXCL`, so that `may_format` with a mistyped path cannot erase a
mounted file system.

## Counters after SIGKILL

The durable counter file is written once a second. Saving it more often costs two syncs each time.

| Option | Why not, or why |
|---|---|
| The counters in a shared mapping | Exact, but an atomic add could then block in a page fault, which stalls Go's collector, and the page has no checksum. Not built. |
| A timer that writes to the page cache | Idle nodes would wake for it. Not built. |
| Each device write wakes a task that writes to the page cache, at most every 20 ms | Chosen. An idle node does nothing. |

Five nodes were stopped and then killed once an `import` had written 500 MB, about a second after it
began. After a restart, our count was this share of the kernel's `write_bytes`, in alternating runs:
0.35, 0.45 and 0.55 with the durable file alone, and 0.98, 0.97 and 0.99 with both.

At 100 to 1,000 calls a second, that task was 4 to 5% of a node's profile. Below 32 MiB/s it now waits 100 ms.

## New data chunks go through the page cache

**Problem.** The newest slides are the most viewed, and a direct write leaves them out of the page cache. Under the
whole peak, the disk read 150 to 460 MB/s of chunks that it had just written, and wrote only 190 to 690 MB/s of the 1,400 needed.

| Option | Verdict |
|---|---|
| A larger node cache, filled at the seal | Not built. The cache is in the leader's Go heap, so its size is fixed and the collector adds to it. |
| Buffered writes, left to `fdatasync` | Not built. One chunk's sync can consume another's writeback error, and the disk scheduler would time a copy. |
| A buffered write and `sync_file_range`, one at a time for each file | Chosen. The data has reached the device on return, as with `O_DIRECT`. |

Only the data chunks of seals take this path. Parity, compaction and repair are rarely read soon. Under the same load the
disk then read 0 to 60 MB/s and wrote up to 1,440 MB/s (one run each). The kernel's count still equals ours, and the throttle
charges a cached read like any other, so no throttled figure gains from it.

Costs: a copy into the page cache, which is 7 to 8% of the CPU at the peak while the virtual machine's pages are new. And a scrub
would have verified the cache instead of the disk, as it already did for chunks that had been read. It now reads directly.

## Contiguous buffers

**Problem.** Staged batches and direct seals were said to be bound by the disk. That was true of the disk as they used it.

An idle 32-core virtual machine with one virtio disk. `fio` with 12 jobs, 576 MiB in all, and `fdatasync` after each write; two runs, in GB/s:

| | First write | Overwrite |
|---|---|---|
| Direct, 256 KiB | 1.45, 1.29 | 2.11, 1.68 |
| Direct, 1 MiB | 1.90, 1.49 | 2.10, 1.82 |
| Direct, 4 MiB | 1.61, 1.46 | 2.03, 1.70 |
| Direct, 1 MiB, after `fallocate` | 1.89, 1.46 | |
| Direct, 1 MiB, 3 jobs | 1.66, 1.43 | 1.58, 1.95 |
| Direct, 1 MiB, 36 jobs | 1.47, 1.55 | 1.87, 1.88 |
| Direct, 1 MiB, no sync | | 2.19, 1.92 |
| Buffered, 1 MiB | 2.32, 1.96 | 3.08, 2.59 |

By `/sys/block/vda/stat`, staged batches wrote 1.9 to 2.4 GB/s with 20 to 30 requests in flight, and direct seals 1.5 to 1.9 GB/s with 40 to 60. Size, depth,
syncs and `fallocate` have no headroom. The surprise was that buffered writes are faster. The likely cause is that the page cache has large folios, while a direct write from
the Go heap is one segment for each 4 KiB. So the journal's frames got huge pages. One binary with a switch, alternately:

| | Small pages | Huge pages |
|---|---|---|
| `put --mode batch --duration 2500ms`, journal frames | 82,500, 62,500, 72,700 tiles/s | 94,000, 92,000, 93,400 |
| The disk in those runs | 2.21, 1.57, 1.81 GB/s | 2.57, 2.48, 2.37 |
| `put --mode upload --duration 3s`, chunk buffers (not kept) | 180,000, 187,000, 186,000 | 178,000, 203,000, 193,000 |

Only parity chunks are written directly, so direct seals gain no more than the noise. In these runs every frame had huge pages. A journal now keeps
at most four such buffers, and allocates them only once it has a backlog, because a fault of a huge page can wait for the kernel to compact memory.
