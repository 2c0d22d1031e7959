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
stripe's width so that this is rare: 8% of the tile bytes at 3+2, and 52% at 16+3.

## Routing was left alone

A second routing function for new buckets was not built, so the choice rests on reasoning. No function of one key tells `tiles/ID/data`
from `slides/ID/17`, so each would miss some layouts. It would not help existing buckets, and the released client would have to be refused.
Batching helps all buckets, but it cannot remove the seek for each listed key: 58% of the servers' time in a profile of such a listing was index reads.

## Prefix deletes

One request and one log entry for each directory became one for up to 1,024 directories of a shard. A directory of more than 64 tiles, a batch
that was refused three times, and a shard that has split fall back to single requests, which can reserve their prefix.
A slice also ends at 96 KiB of keys: 64 requests of 1,024 keys of 1,024 bytes had overloaded small machines.

## Lifecycle rules

Each delete response has the oldest time that it kept. The control leader keeps that for each shard and each large locality, and skips those that
are newer than the cutoff. A bound is at most the round's start, so later tiles respect it. It is in memory only: a wrong
bound can delay an expiry, but never cause one. A failed shard keeps its old bound, so only it is visited again.

## Emptying page by page

Three costs grew with the pages already deleted. A seek steps over Pebble's tombstones, so leaders remember the last gaps that they found.
Emptied directories stayed in the catalog for 5 s, so a listing that finds one now starts its removal. And a run of emptied directories made the
client expect all to be empty, so it scanned 4,096 for a page of 100.

## Buckets

All buckets were one record, in every log entry, push, cache file and client refresh. They are now 1,024 pages by hash, which needs
no tombstones. The cached map's changes file grew to half the base, which is quadratic too, so it became a chain of one-block files.
Before: 200 buckets in 1.4 s and 2,000 in 41.9 s. After: 500 in 3.0 s and 5,000 in 30.3 s (one run each, on a busy machine).
Each change still copies the map of buckets in memory.
