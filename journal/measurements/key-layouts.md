# Key layouts that the store was not tuned for

Routing assumes that a directory is a slide. `UUID/data`, single-frame DICOMweb and IIIF have one directory for each tile,
and DICOM keys can be as long as a small tile. `test/measure/layouts.sh` times each operation for each layout.

## Keys in segments

On five nodes parity costs 1.67x. Single-frame DICOMweb keys added up to 2.07x with 1,000 B tiles and 3.01x with 300 B, because each
tile has its own hash, so that neighbours in a directory share no prefix.

- Compression was not built. It helps DICOM, but 500 random bytes beside a 200 B tile cannot fit in any encoding.
- A directory without keys was not built. Compaction would have to scan a whole shard for the tiles of one mixed segment.
- Chosen: the tiles of a stripe earn directory bytes up to 1.8x in all. A key that exceeds them is cut 8 bytes after the prefix that it shares
  with the previous one. Compaction and purge scan the index under that prefix for the segment's offset. A purge takes a partial key
  that may match for a match.

The cost: a tile with a partial key cannot be named from its segment alone, if its shard's index is lost. The budget follows the
stripe's width so that this is rare: 8% of the tile bytes at 3+2, and 52% at 16+3. Seals of 200,000 `single-frame` tiles on five nodes
now write 1.81x, with 300 B and with 1,000 B. With 200 B tiles under 1,024-byte keys, the first release wrote 3.85x.

## Routing was left alone

A second routing function for new buckets was not built, so the choice rests on reasoning. No function of one key tells `tiles/ID/data`
from `slides/ID/17`, so each would miss some layouts. It would not help existing buckets, and the released client would have to be refused.
Batching helps all buckets, but it cannot remove the seek for each listed key: 58% of the servers' time in a profile of such a listing was index reads.

## Prefix deletes

One request and one log entry for each directory became one for up to 1,024 directories of a shard. A directory of more than 64 tiles, a batch
that was refused three times, and a shard that has split fall back to single requests, which can reserve their prefix.
A slice also ends at 96 KiB of keys: 64 requests of 1,024 keys of 1,024 bytes had overloaded small machines. With 330,000 such keys on
12 nodes and 3 cores, the first release failed after 291,272 and this took 15.7 s (one run each; 110,000 keys did not reproduce it).
A request that is refused as overloaded is also repeated while others of the same delete succeed.

## Lifecycle rules

Each delete response has the oldest time that it kept. The control leader keeps that for each shard and each large locality, and skips those that
are newer than the cutoff. A bound is at most the round's start, so later tiles respect it. It is in memory only: a wrong
bound can delay an expiry, but never cause one. A failed shard keeps its old bound, so only it is visited again.

## Emptying page by page

Three costs grew with the pages already deleted. A seek steps over Pebble's tombstones, so leaders remember the last gaps that they found.
Emptied directories stayed in the catalog for 5 s, so a listing that finds one now starts its removal. And a run of emptied directories made the
client expect all to be empty, so it scanned 4,096 for a page of 100. In the simulation, 6,000 directories took 408,261 visits of index entries, and now take 67,938.

## Buckets

All buckets were one record, in every log entry, push, cache file and client refresh. They are now 1,024 pages by hash, which needs
no tombstones. The cached map's changes file grew to half the base, which is quadratic too, so it became a chain of one-block files.
Before: 200 buckets in 1.4 s and 2,000 in 41.9 s. After: 500 in 3.0 s and 5,000 in 30.3 s (one run each, on a busy machine).
Each change still copies the map of buckets in memory.

## Runs

Alternating with the code before these changes, on a quiet machine, in thousands of tiles a second. Other changes lie between the two,
among them coded staging. In the first new run the host withheld CPU time.

| Layout, tiles | Put | List | Prefix delete | Page by page |
|---|---|---|---|---|
| Before: `deepzoom`, 10,000 | 71, 66, 79 | 509, 465, 544 | 105, 102, 116 | 80, 71, 80 |
| Before: `uuid`, 10,000 | 33, 32, 35 | 113, 127, 136 | 20, 22, 22 | 25, 26, 29 |
| `deepzoom`, 10,000 | 56, 61, 60 | 384, 463, 500 | 79, 87, 102 | 63, 65, 70 |
| `deepzoom`, 100,000 | 46, 70, 75 | 333, 402, 461 | 97, 111, 126 | 54, 64, 80 |
| `uuid`, 10,000 | 25, 27, 32 | 115, 123, 133 | 212, 217, 184 | 32, 37, 39 |
| `uuid`, 100,000 | 18, 26, 28 | 72, 116, 131 | 172, 282, 283 | 23, 45, 49 |
| `single-frame`, 10,000 | 8, 26, 28 | 75, 91, 101 | 100, 142, 160 | 22, 33, 33 |
| `single-frame`, 100,000 | 16, 26, 27 | 62, 74, 78 | 140, 184, 169 | 20, 35, 33 |

200 buckets took 1.43, 1.37 and 1.18 s before, and 0.94, 0.75 and 0.73 s after. 2,000 took 9.8 and 8.0 s; the first run reached the script's time limit.
Listing misses the aim of a third of DeepZoom's rate.

Tried and dropped: each leader merged its catalog additions into one request in flight. With 256 puts in flight that gave 22.7, 27.4 and 26.9
against 23.7, 28.4 and 27.8, and with 2,048 it gave 53.5, 70.3 and 67.5 against 51.3, 61.4 and 59.1. So puts were left as they were.
Catalog writes do not count toward a split, which would be the next step for a large cluster.

## Listing in two round trips

A page of 1,000 small directories took five rounds in series, because each page found out anew that its directories are small: 64 catalog records, one scan,
63 scans, the other records, and their scans. A client now remembers that for 64 listings, and the next page takes one catalog read and one round of scans. A selection
no longer repeats its directory as its start, which took a third off the request. The hint first came from the directories that were scanned, and so stayed on inside a large slide; it now comes from the page's keys.

One slide of 100,000 tiles on six nodes of a quiet machine, with one request in flight and the clients alternating on one cluster. Thousands of keys a second:

| | `deepzoom` | `uuid` | `single-frame` |
|---|---|---|---|
| Before | 506, 410, 410 | 137, 100, 118 | 94, 76, 94 |
| With hints | 511, 460, 418 | 184, 148, 156 | 115, 103, 112 |
| A later series, in which a leader also scans all directories of a request with one iterator | 482, 485, 417 | 186, 184, 172 | 125, 130, 126 |
| And the scans for one node leave in one write. These ran first, beside the checkpoints of the upload. | 455, 449, 426 | 169, 180, 158 | 122, 114, 105 |
| The same, 2 s after the upload, on another machine | 416, 442, 465 | 162, 164, 163 | 120, 111, 114 |

The grouped scans save the client 1 us for each key, and no time that these runs resolve. `uuid` is 2.7 times slower than DeepZoom, and `single-frame` 3.9 times.
The rest is a seek for each key, and long keys that cross the network three times. Nodes spend ten times DeepZoom's CPU time on a key.
Only a catalog that holds the tile's Info would remove the seek, and every overwrite would then have to commit in two shards at once. It was not built.
