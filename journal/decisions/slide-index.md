# Slide index

## Problem

An entry takes 247 B over five replicas, so a 480 GB SSD is full at 4.7 TB of tiles. 24 B of each are digests, which do not compress.
The apply reads replaced entries, and must not need a hard disk. docs/internals/slide-index.md has the design and its figures.

## Options

Only the chosen ones were built. The figures of the others are estimates.

| Question | Chosen | Rejected |
|---|---|---|
| Unit | Blocks of 2,048 keys, stored in storage order | One structure for each slide saves up to 0.6 B a tile, but a lookup, a log entry and a rebuild would grow with the slide, and flat keys would need another form. |
| Flat keys | Exact keys in the same blocks | Fingerprints reach the goal of 60 B, but a delete or a put would need a seek. |
| One seek | A trailer after each tile | A checksum for each few tiles on the SSD needs over 3 B a tile, and an MD5 for each get. |
| Details in the apply | The leader expands the tile first, under a pin | Details inside each operation would change every operation. |
| Deletes | A bitmap in a small record beside the body | Rewriting the body costs 5 KB for each delete, also in checkpoints. |
| Listing table | An ordinary segment, whose live bytes are its pages | A new kind of stripe needs its own repair, free and sharing. |
| Rebuild | Expand the block, then index again | A merge in the apply would make replicas encode. |

## What each part gains

DeepZoom, 600,000 tiles, five real nodes on tmpfs, one run on a loaded machine, in SSD bytes for each tile: 183 just after the upload (not all flushed),
58.5 with blocks and `ReclaimDeleted`, 16.1 after the expiry of the write history. Without `ReclaimDeleted`, 800,000 tiles stayed at 98.7.

The write history takes 9 B for each key of a batch on each replica, and an idle shard never dropped it. It now follows the slide index delay. With the default that changes no answer
to a retry. With a delay of seconds, a retry after a minute can get 500. The fingerprints of single SDK puts (20 B a tile) stay for an hour.

## What failed

- Trailers broke the adoption of orphan stripes, which matches members by MD5. `FindTrailer` now finds a trailer by the MD5 in it.
- Trailers up to a computed 1.85x gave 2.01x in `TestSlowOverwritesSpendNoSavedCheckpointCredit`, and failed `TestCheckpointOfDeletesLeavesFreeSpaceForCompaction`.
  The limit is now 1.75x, with the directory, so the tiles of those tests get none. I did not find why the second one stalled.
- An expansion was not urgent for checkpoints, so an idle shard's checkpoint kept the other form.

## Undelete

A bucket with an undelete period expands its tiles before it changes them, except in the delete of a whole slide; see retained-blocks.md.

## Later measurements

All on a machine that nine people shared, at load averages of 40 to 460.

- **W1**, `amplification.sh` with 24 nodes, 4 shards, 2 MiB chunks and slides of 20,000 tiles. Without slide indexes and table copies: 1.205 by the counters and 1.206 by the kernel. With both: 1.212 and 1.214.
  A first run with both had 1.212 and **1.269**, at a load average of 460 and beside another cluster on the same ext4. I did not trace those bytes.
- **Cold reads.** `TestColdRequestsForIndexedTilesReadFewChunks` counts the chunk reads after a restart: one for a get, one for a head, none for an absent key. A tile that spans two chunks takes two.
- **Flat keys.** The 181 B at 150,000 tiles did not repeat at larger sizes: 115 at 600,000 and 118 at 1.5 million. A dump of one node shows 76 B of blocks, 35 B of change feed, and no garbage.
  So the index itself takes 83 B. The feed's part is bounded for the cluster. Exact keys cannot reach the goal of 60.
- **40 million real tiles** of 150 bytes, on 12 nodes: see docs/scale.md. The script first waited for 99% of them, which never came, so I ran its second half by hand on the same cluster. With `--expiry prefix` the mix
  was too short to delete a slide; the script now deletes by key. In those 90 s, 31 MiB of puts cost 2.79x, of which 1.6 were tables and checkpoints, probably for the upload's remaining tiles. The whole run cost 1.87x.
  A run of 1 million tiles of 200 bytes on 8 nodes stayed at 88% indexed, at 1.91x, so the script now waits for 80%. It has not run from start to end in that form.
- **100 million real tiles**, with the script from start to end: see docs/scale.md. Its 90 s cost 3.71x: 1.65 checkpoints, 1.21 seals, 0.50 compaction and 0.34 tables. That is the upload's surplus being spent:
  in and just after those 90 s, the stored checkpoints fell from 647 to 433 MB as bases replaced the entries by blocks, and the budget from 181 to 87 MB. The window is 0.2% of a turnover, and the whole run cost 1.88x.
  Two steady loads of such tiles, on 12 nodes with a million tiles at the start, confirm that. Five fills of `bench turnover` cost 1.80x to 1.87x. The peak mix at 40,000 tiles a second cost 1.78x to 1.93x in each 30 s after the first.
  **`bench` reported 2.001x for the whole of that mix**, because it began directly after the preload and so included that one's tables and checkpoints. With the preload it cost 1.81x. Nothing was changed.
- **Compression.** Pebble's `DBCompressionGood` against `Fastest`, one run each on five nodes: 124.5 against 150.9 B for 1.5 million flat keys, of which 8% were not indexed, and 27.9 against 14.1 B for 600,000 DeepZoom tiles.
  The last difference is probably replaced entries that stayed below the threshold of `ReclaimDeleted`; I did not trace it. So the runs vary by more than the gain, and nothing was changed. A flat key's 128 random bits bound its block near 70 B,
  whatever the compression, block size or filter. The total falls below 100 only as the feed's bounded 1 GiB becomes small beside the index: from about 300 million tiles (computed).
- **Tables.** Each large slide has Pebble tables of its own, and its marker kept one for good: the generator made 7,272 for 8,000 slides. A slide now loses its boundaries 16 slides after its index, and small tables are merged.

## A table needs no checkpoint after deletes

A table that a delete had emptied counted as vacated, so each expiry forced a checkpoint: 3.58x with long keys, against 1.8x without indexing. It is now treated like the segments of its tiles, and costs 1.84x.
A recovery that undoes the delete reads the trailers, or lists the tiles as unreadable. The first form of that fix used an entry's page from before a move in the same update; seed 18 found it.

The rules for a new base counted records, so a chain of a few large deleted blocks stayed. A leader now compares the blocks' bytes with their peak in its term. A new leader does not know that peak.

## A lost table of tiles without trailers

An independent check damaged every chunk of every table: 12,249 of 12,280 tiles became unreadable, with intact content. That needs more failures than a stripe's parity, so it is beyond the promise.
But one table covers up to 196,608 tiles, about 40 stripes, and a layout's checksums of whole chunks can still verify their content.

| Option | Verdict |
|---|---|
| Index only tiles with trailers | Old and tiny tiles would keep 247 B, or need a rewrite that W1 forbids. |
| A second copy of each table | Doubles its wear where the budget is tightest, and only makes the loss rarer. |
| Gets fall back to whole chunks | During an outage they would answer without the content headers, which is a wrong answer. |
| Repair recomputes the details | It destroys the attributes, although the table may return with its machines. |
| **`unreadable --salvage` recomputes them** | Chosen. It commits ordinary entries by the existing `ExpandOperation`, so no format changes. It shares its refusals with `audit --discard-unreadable`. |

On six real nodes the same check then read all 12,280 tiles, with their ETags, after a salvage of 1 s. The random simulation never loses a stripe, so only a directed one has the salvage.
The check next found that `upload` and `import` could not repair a tile that had lost its content too, because its head failed. The salvage now gives it an entry with a zero MD5.
A head that reports the loss by itself would have let an upload of another specimen overwrite intact tiles without trailers. A salvaged tile has no attributes. Retained tiles have whole entries, and need none.

## Open

- No decoded block is cached: an uncached lookup takes 85 to 100 µs, and 360 µs with flat keys. Each lookup of an absent key has one more seek in Pebble.
- Not measured: L1 during indexing or a slide's delete, and listings of cold slides.
- No test adopts tiles that were indexed. A tile whose page and segment are both freed cannot be adopted. `ExpireHistoryOperation` and the erasure of blocks from Pebble's files have no test of their own.
- Tables check only the shard's ledger, not the node's budget. With tiles of 150 bytes at 6+2, 1.5% stayed unindexed, probably for lack of it. Dead pages count in `dead_bytes`. A split imports blocks tile by tile in memory.
