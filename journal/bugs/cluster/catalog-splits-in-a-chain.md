# The catalog's shard split in a chain

- **Found by:** the load tester, a model, with `split_tile_count = 1000`: 26 splits in a row.
- **Cause:** the middle was computed from the count of an unfinished sweep. In the simulation, the first split left 484 of 4,000 records below its boundary, and the child did the same.
- **Fix:** a shard with catalog records counts its index before it looks for the middle.
- **Test:** `TestCatalogSplitsInTheMiddleBeforeItsSweepHasEnded`.
- **Cost:** one more scan of the keys for each split of such a shard.
- **Not covered:** a catalog of many times the limit still needs as many shards. The slow uploads of that overloaded run were not reproduced.
