# Payloads that fill the padding

**Problem.** Single PUTs wrote 3.45 bytes to all devices for each byte, against a target of 3.4. The journals took 2.03: 1.67 of fragments,
about 0.15 of log records, and the rest as padding of each frame to 4 KiB.

## Options

A model of one journal at the peak share (Poisson, 1,500 log-normal fragments a second, a sync of 0.3 ms) gave the padding on five journals for each tile byte, and
the mean wait for the slowest of five. The last three rows include the frame headers, about 0.01.

| Option | Padding | Wait, ms | Frames a second |
|---|---|---|---|
| Before: a window of 4 ms that ends when the padding is small | 0.168 | 3.52 | 305 |
| Other limits on that padding (three curves) | 0.172 to 0.185 | 3.64 to 3.74 | |
| A window of 5 ms | 0.126 | 4.09 | 273 |
| At the window's end, write the prefix with the least padding | 0.132 | 3.60 | 345 |
| A record that crosses a block boundary ends the frame, and fills its padding | 0.042 | 2.88 | 590 |
| The same, from 1.5 ms into the window | 0.051 | 3.38 | 375 |
| **The same, and small padding still ends a frame** | **0.061** | **3.24** | 378 |

Two more were rejected on paper. A record has about 160 bytes beside its fragment, nearly all of them the key, checksums and IDs, so a shorter encoding cannot save the 60 that were needed.
Frames at unaligned offsets would leave several frames unsynced at once, and recovery could no longer tell a torn write from damage.

## The design

Frames stay aligned, and only one is unsynced at a time. The padding of a frame ends with the head of the next frame's first payload, so that payload is
contiguous but for one frame header. The head is synced before the frame that describes it, and the payload's checksum covers both parts.

- The writer decides, when it knows that both frames are in one extent. If the second starts another extent, it keeps its whole payload, and the head is garbage that an erase removes.
- Only fragments are split. They exist only at feature level 2, so the journal needs no knowledge of the level.
- A damaged last block of a frame now also costs one payload of the next, which is restored like any other.

The crash model of the journal (`TestCrashesMatchModel`) now appends fragments, and passed 400 seeds.

## Measured

`wear.sh` for 8 s on 8 throttled, RAM-backed nodes at the peak share with 200 scanners. The runs alternated on a busy machine.

| | Before | After |
|---|---|---|
| Journal bytes for each byte | 2.01, 2.01, 2.00 | 1.91, 1.90, 1.93 |
| Put p50, ms | 8.7, 7.2, 7.0 | 6.9, 6.4, 6.6 |
| Put p99, ms | 24, 18, 15 | 19, 15, 18 |
| Node CPU for each put, µs | 2,135, 2,364, 2,260 | 2,507, 2,635, 2,452 |

**The cost** is a quarter more syncs and their acknowledgements, which was a tenth more CPU in this load of only puts. At four times the peak share, two separate series had 2.13 to 2.22
journal bytes before and 2.01 to 2.02 after, and 423 to 434 µs for each operation against 432 to 448.

On the disk, with 12 nodes, `--chunk-size 128KiB` and 30 s on a busy machine, the kernel counted 3.43 bytes for all devices before and 3.38 after (one run each, an hour of other changes apart).
