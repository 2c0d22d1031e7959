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

- Journal extents and chunks are written directly. A small buffered write into a large folio makes the
  kernel count the whole folio.
- Pebble's tables are not: they are read as soon as they are written, and a direct write would leave
  them out of the page cache. Whole pieces dirty each page once, so the counts still agree.
- We expected first writes to cost an inode block for each sync. The kernel counted 4 KiB for a whole file,
  so extents are sparse files and are not prewritten.
- Read counters count the blocks that were requested, including those that the page cache served.
- The throttle sleeps with `nanosleep`. An idle Go process rounds timers up to 1 ms, five times the
  reference SSD's sync.
- A raw device that cannot unmap blocks is zeroed by `Discard`. Those writes are not counted. Raw
  devices have not been tested.
