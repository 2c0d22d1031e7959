# Shards spent a file system's reserve on different shared segments

- **Found by:** a fixer, a model, who ran `TestFullFileSystemsReclaimSegmentsThatShardsShare` with other seeds. 2 of 100 failed.
- **Showed as:** after 40% of a flat directory was deleted, seals, compactions and checkpoints were all refused, and nothing more was reclaimed.
- **Cause:** the map marked a file system only after a refusal. Without puts, the first refusal was that of a compaction, when its reserve was already spent.
  Until then, nine shards had each rewritten their parts of different shared segments, which frees nothing.
- **Fix:** any chunk that needs the reserve of the seals sets the mark. For the first 4 s of a mark, the disk refuses compactions within the budget, so that the shards choose together
  before they use the reserve. A mark that a refused seal begins delays nothing, as before.
- **Test:** `TestCompactionReportsAFullFileSystemBeforeItUsesTheReserve`, which fails without the fix. The simulation passes 120 of 120 seeds. No seed has a refused checkpoint, against 21 of 100.
- **Cost:** when a file system becomes full, compaction pauses for about 5 s, and ignores its budget from an earlier time.
- **Not covered:** a map that takes over 4 s to show the mark, a compaction in the moment after the first refused seal, and a control leader of an earlier release.
