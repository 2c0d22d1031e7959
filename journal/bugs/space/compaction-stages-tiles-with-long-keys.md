# A compaction staged sealed tiles with long keys, and a recovery lost them

- **Found by** reading, as a limit of the [search after a recovery](../recovery/stale-survivor-loses-compacted-tiles.md). The adoption fixer, a model, reproduced it in the simulation. It was not run on real processes.
- **How it showed:** A follower stopped, the others compacted tiles of 100 bytes with keys of 900, and then lost their SSDs. All 400 kept tiles were unreadable.
- **Cause:** `packRest` gives the last tiles of a compaction a small stripe, but only with whole keys. At level 2, a rest can be below the minimum size with partial keys and above the capacity with whole ones. It was then staged, and its old stripes were freed.
- **Fix:** Such a rest gets a small stripe with partial keys (`Limits.AllowsSmallStripe`), also in a purge, a repair or a rebalance. No format changes.
- **Test:** `TestRecoveryFromAStaleSurvivorKeepsCompactedTilesWithLongKeys`, whose seed 2 fails without the fix.
- **Cost:** That rest needs capacity, like one with short keys, and each of its chunks has up to a block of padding.
- **Left, by reading and without a test:** A leader of an earlier release still stages such a rest. The salvage of a broken stripe stages its tiles if the cluster is full, where they had no redundancy before.
