# A purge rewrites only what it names (N11, K28)

## The index

A purge compacted the whole span of every shard: `purge_rewrites_whole_index.py` saw 309 of 309 MB replaced for 200 tiles.

| Option | Verdict |
|---|---|
| The leader names the slides, from the catalog or from tombstones | Both forget. A former replica, or one that was down, may have keys of which the leader knows nothing. |
| Each node searches its table files | Chosen. Raw table iterators show deleted keys and old versions. Within one hash, the search seeks to the prefix, so it costs a few seeks for each slide. |

The node compacts the hashes that matched, and the records beside the index, whose values hold keys. Above 256 hashes it compacts the shard.
The bounds of these compactions are hashes, so they write no name. A flat directory is one hash, and is still rewritten whole.

| Step | Replaced, of about 312 MB |
|---|---|
| Before | 309 |
| The search | 90, 83 |
| The entries of a shard of 8,000 tiles get tables of their own, and a child isolates the slides that it imports | 0, 0, 0 (under 0.5 MB) |
| Rebased on the write history, which adds about 110 MB | 80 to 135 in nine runs |
| That history, which has no key, is isolated and excluded | 0 in five runs, 18 in one |

I had expected broad tables of level 0 behind the 90 MB. A log of the compactions showed one table of 16 MB across four new children, rewritten once for each.

Concurrent erases also share one rotation of the manifest. `BenchmarkErase` now makes the calls of a real purge, in all 40 replicas. With 33 million entries
(1.6 GB) it wrote 44, 21 and 21 MB in 1.7, 1.2 and 1.2 s. The fill wrote 102 B for each entry before the new table boundaries, and 101 to 103 B with those of the entries. The boundaries of the history came later, and their cost is not measured.

Still in proportion to stored data: the search, the segment records, the filler tables, and each node's scan of its slots for each shard.

## The checkpoint

A purge writes a new base in each shard that had a named tile. `PurgeBatch` and `--prefix-file` take 1,000 prefixes and write it once. A leader of
version 2.1 would ignore all prefixes but the first, so a batch needs level 3. No budget limits the bases of separate purges.
