# Puts to a flat directory with a slide index stalled

**Found by** a tester (a model). A directory that had taken 12,000 puts a second took 3,500 to 6,200 once it had its slide index, and a put waited for up to 61 s.

**Cause.** The leader proves that a key is new. A random key falls into the range of some block, whose 2,048 keys it decoded for each put. The shard never reached the rate at which it splits.

**Fix.** A leader builds a Bloom filter of a block at the first such lookup, in a table of its node (`tileindex/block_filter.go`). A filter is named by a hash of the block's record, so nothing invalidates it.

A table for the whole process would also have served the applies of followers. In the simulation, the nodes and seeds of one process would then share it, and a run could depend on the earlier ones.

That passed the tester's script, but a copy that overwrites the indexed keys still made only 6,187 puts a second, with a stall of 24 s: each of five replicas decodes the block in its apply.
So each node also has a cache of decoded blocks with long keys (`tileindex/body_cache.go`), for all its replicas.

**Result.** One run each: 11,998 new keys a second with 0.1 s at most, and 11,996 overwrites with under 0.1 s.

**Cost.** Up to 54 MiB on a node for the filters of 30 million tiles, and 96 MiB for the blocks of one million.

**Left.** Beyond those sizes, blocks are decoded again. A split still counts requests and not their cost.

**Tests.** `TestNewKeysNeedNoBlockBody` and `tileindex/body_cache_test.go`.
