# A lagging replica undercounted a bucket

- **Found by:** a tester (a model), with `index/lagging_replica_miscounts_bucket_usage`.
- **Symptom:** after a pause, one replica's `tile_count` and quota usage were too low for good.
- **Cause:** an apply loads each record as it was before the whole group of entries. For a relocation it took the record from the payload's entries in memory, which have only live tiles.
  If the same group had first turned that tile into a version, the version's key got the live tile's entry, and the usage lost it twice.
- **Fix:** a version's record never comes from those entries. This needs no feature level: it gives the result that an apply of single entries always gave.
  Stored usage of version 3 is counted again at a start if its sum differs from the shard's live bytes. The error always lowers that sum. A header of level 4 ends these checks,
  which open uploads would trigger too. Counting every index again was rejected, because that takes hours on a dense node.
- **Partition boundaries:** the false record also entered the overlay of `scanTiles`. The test compares all slide records too. Boundaries that differ already are not repaired; each replica's counts fit its own boundaries.
- **Tests:** `TestEveryGroupingOfALogGivesTheSameState` (failed at its first seed before the fix), `TestUsageThatVersion3MiscountedIsCountedAgain`.
