# On full file systems, only the shards with refused seals compacted

- **Found by:** a fixer, a model, when an unrelated change made `TestFullFileSystemsReclaimSegmentsThatShardsShare` fail. With other seeds, 5 of 20 failed before that change too.
- **Showed as:** after 40% of a flat directory was deleted, a shard refused puts for over a minute, and nothing more was reclaimed.
- **Cause:** the fill level counts slots, not the file system under a sparse capacity file. Only a shard whose own seal was refused compacted over budget. It rewrote its part of each
  shared segment, and the shards without puts kept theirs.
- **Fix:** for 30 s after its file systems have refused a chunk, the map marks a node. While fewer than five others have room, all shards compact as at 85%, and choose shared segments together. That needs a control leader of this release.
- **Tests:** that test, unchanged, fails without the fix. With it, 19 of 20 seeds pass, against 14. `TestFileSystemCountsAsFullAfterARefusal` checks the report.
- **Failed attempt:** raising the node's own fill level. Leveling then chased it, and a full cluster never stopped writing (`TestSealThatCannotBePlacedWritesNoChunk`).
- **Cost:** compaction ignores its budget in that time, as on any cluster that is 85% full.
- **The remaining seed** needed [another fix](../large-objects/shared-parts-spend-file-system-reserve.md).
