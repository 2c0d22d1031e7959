# The Python package

All figures are from one 32-core machine with a load average of 25 to 85 from other work, so they are low and noisy.

## Transport

botocore signs and urllib3 sends. A botocore client was not used: it delivers about 300 requests a second, and knows one endpoint.
A scan is `?archive=keys` plus key lists, not one stream. Each request can then be retried on another gateway with no record of what was received.

`tarfile` accepts a truncated stream, so the package parses tar itself: 2 µs for a tile of 6 KB, with its CRC32C. Single runs, tiles a second by key list:

| Step | 6 KB | 200 KB | Page faults for a tile of 200 KB |
|---|---|---|---|
| Join the response, then parse | 87,000 | 2,100 | 122 |
| Parse chunk by chunk; size requests by the last tiles | 71,000 | 3,900 | 32 |
| Also free one block of 30 MiB at import | 94,000 | 6,500 | 0.9 |

The second step alone lost on small tiles. The joined responses had raised glibc's dynamic trim threshold by accident; without them, each freed batch went
back to the kernel. The third step raises it on purpose. Large tiles stay behind tensorstore, which copies on many C++ threads while we copy and checksum under the GIL.

Removing the copies did not help. A tile of 200 KB takes 3 µs to copy and 9 µs to checksum from the processor's cache, but the process spends over 200 µs on it.
Each `poll` and `recv` hands the GIL to another thread, and the system time grows with the threads. Medians of 8 or 15 runs on a busy machine; neither variant was kept:

| Parser | 1 request in flight | 2 | 4 | 8 | System µs for a tile, with 4 |
|---|---|---|---|---|---|
| Chunk by chunk | 2,690 | 3,670 | 4,670 | | 78 |
| Each content from the socket into its own `bytes` | 2,940 | 3,880 | 3,160 | 2,040 | 186 |
| Reads of 1 MiB, joining only the tile that spans two | 2,630 | 4,480 | 4,960 | | 104 |

### The roofline of large tiles

Twice tensorstore's rate is 21,000 tiles a second: 4.2 GB/s, or 48 µs for a tile. Two limits are each below that. Medians of 9 runs at a load average of 9 to 21:

| Reader, 4 requests of 40 tiles unless stated | Tiles a second | The reader's µs for a tile |
|---|---|---|
| The package | 5,000 to 6,300 | 180 to 225 |
| Raw sockets, each chunk by one `MSG_WAITALL`, then parsed | 7,500 to 10,400 | 100 to 135 |
| Raw sockets, one thread that sends requests ahead and reads each content into its own `bytes` | 8,400 to 9,100 | 80 to 90 |
| Discarding the response unparsed | 8,400 to 11,100 | 70 to 85 |
| The same, with 4 to 16 requests of 150 tiles | 12,600 to 14,000 | 45 |
| tensorstore | 10,000 to 12,400 | |

- **The cluster.** A reader that does nothing gets at most 14,000. The nodes spend about 300 µs on such a tile: it crosses a socket from the leader to the gateway, is checksummed three
  times, and is copied into the tar buffer. tensorstore's repeated GETs can be served from the gateways' copies of hot tiles, which batches do not use.
- **The process.** The best parser needs 80 µs, of which half is the kernel's copy.

The target therefore needs both an extension module that receives and verifies without the GIL, and batches that bypass the leader's socket.

Commit 3be4fe4 put the second row into the package: it waited for each chunk with `SO_RCVLOWAT`, and avoided the copies of `http.client`. It gained 40 to 55% in a tight loop
on a busy machine, and nothing in `python_rates.py warm` on a quiet one: 4,850, 5,320 and 5,380 tiles a second against 3,670, 5,380 and 5,520, in alternating runs. It was removed.
Requests of 16 MiB gained about 10% on a busy machine, for twice the memory. The third row was not built: urllib3 cannot send a request without waiting for its response.

## The shuffle

| Ranges defined by | Exact while compaction runs | Adjacent on disk | Chosen |
|---|---|---|---|
| Segment and offset | No | Yes | |
| Coordinates in keys | Yes | Not for flat keys or direct seals | |
| A file of keys, built once in storage order | Yes | Until tiles move | Yes: 3.4 bytes for a tile |

A worker shuffles whole blocks, not a sliding buffer, so a resume computes its block and reads only what remains. The dataset forms the batches itself,
because only then can all ranks have equal batch counts without dropping or repeating a tile.

A range of 512 KiB should cost about 1.7 seeks, with chunk and batch boundaries, so 48 disks allow about 250,000 tiles a second. Measured: 41,000 to 127,000 with 8 workers.

| Tried, single runs | Tiles a second |
|---|---|
| 8 workers, 512 KiB | 99,000 and 121,000 |
| 12 requests in flight instead of 4 | 100,000 |
| 16 workers | 113,000 |
| Ranges of 1 MiB | 111,000 |
| Ranges of 256 KiB | 62,000 |
| No garbage collection | 120,000 |
| A GIL switch interval of 0.3 ms | 105,000 |
| 1 worker | 32,000, limited by its 26 µs of CPU for a tile, with verification |

Halving the seeks gains little, so the disks are not the limit at 512 KiB. The rate follows the machine's load, but the limit was not isolated: see shuffled-reads.md.
