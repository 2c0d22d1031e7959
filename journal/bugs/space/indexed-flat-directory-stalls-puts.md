# Puts to a flat directory with a slide index stalled

**Found by** a tester (a model). A directory that had taken 12,000 puts a second took 3,500 to 6,200 once it had its slide index, and a put waited for up to 61 s.

**Cause.** The leader proves that a key is new. A random key falls into the range of some block, whose 2,048 keys it decoded for each put. The shard never reached the rate at which it splits.

**Fix.** A leader builds a Bloom filter of a block at the first such lookup, in a table of its node (`tileindex/block_filter.go`). A filter is named by a hash of the block's record, so nothing invalidates it.

A table for the whole process would also have served the applies of followers. In the simulation, the nodes and seeds of one process would then share it, and a run could depend on the earlier ones.

**Result.** The tester's script, once: 11,998 puts a second, and 0.1 s at most.

**Cost.** Up to 54 MiB on a node, for 30 million indexed tiles. Beyond that, filters are evicted and blocks are decoded again.

**Left.** A get, an overwrite or a delete of an indexed flat key still decodes its block, and a split still counts requests and not their cost.

**Test.** `TestNewKeysNeedNoBlockBody`.
