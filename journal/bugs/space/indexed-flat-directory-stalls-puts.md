# Puts to a flat directory with a slide index stalled

**Found by** a tester (a model). A directory that had taken 12,000 puts a second took 3,500 to 6,200 once it had its slide index, and a put waited for up to 61 s.

**Cause.** The leader proves that a key is new. A random key falls into the range of some block, whose 2,048 keys it decoded for each put. The shard never reached the rate at which it splits.

**Fix.** A leader builds a Bloom filter of a block at the first such lookup, in a table of its node (`tileindex/block_filter.go`). A filter is named by a hash of the block's record, so nothing invalidates it.

A table for the whole process would also have served the applies of followers. In the simulation, the nodes and seeds of one process would then share it, and a run could depend on the earlier ones.

That passed the tester's script, but a copy that overwrites the indexed keys still made only 6,187 puts a second, with a stall of 24 s: each of five replicas decodes the block in its apply.
So each node also has a cache of decoded blocks with long keys (`tileindex/body_cache.go`), for all its replicas.

**Result.** One run each: 11,998 new keys a second with 0.1 s at most, and 11,996 overwrites with under 0.1 s.

**Cost.** Up to 54 MiB on a node for the filters of 30 million tiles, and 96 MiB for the blocks of one million.

**Left.** Beyond those sizes, blocks are decoded again.

**Tests.** `TestNewKeysNeedNoBlockBody` and `tileindex/body_cache_test.go`.

## Above a million keys

A decode that the cache has missed now counts as load of its shard, so the shard splits. Seven nodes, 2.6 million flat keys of which 2.2 million were indexed, and then overwrites.
All builds are c9ba4a74 with only this change. Each row is one run, on a machine with a load average of 45 to 70.

| Load of a block's decode; a write has 5 | Offered a second | Served | Longest stall, s | Split |
|---|---|---|---|---|
| 0, as before | 3,000 | 2,999 | 0.1 | No |
| 64 | 3,000 | 2,999 | 2.5 | Yes |
| 0 | 12,000 | 4,720 | 61.7 | No |
| 16 | 12,000 | 8,105 | 24.3 | No |
| 43 | 12,000 | 7,754 | 32.1 | Failed: "tiles kept moving during the final copy" |
| 43, and seals pause for the final copy (kept) | 12,000 | 8,017 | 36.3 | Yes, after a copy of 39 s |

The served rates differ by the machine's load, so they show no gain. 80,064 puts were refused or dropped in the third run, 89,024 in the last, and none in the others.

The failed split was a second bug: with a backlog the parent keeps sealing, and each relocation during the final copy discards the attempt. Seals now pause for at most 4 s before it.

**Tests.** `TestDecodedBlocksCountAsLoad`; `TestSplitUnderASealBacklogNeedsOneAttempt`, which has one or two failed attempts without the pause.

**Cost.** Such a shard splits before it is saturated, and shards never merge. A split under a backlog can take 2 s longer.

**Not fixed.** A sudden load far above the shard's rate still stalls until the split has ended, because the copy competes with it. A lookup decodes a whole block, whose columns have no index.
