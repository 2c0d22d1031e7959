# Repair waited for a spare node whose file system was full

- **Found by:** the storage tester, a model.
- **Showed as:** with eight nodes, one full file system and two lost machines, 60% of the segments stayed degraded, although five nodes were almost empty.
- **Cause:** `isWiderThanCluster` counted a spare as full only by its fill level, so the stripes were never narrowed.
- **Fix:** it also counts the mark of a full file system, while five other nodes have room. The tester's case now ends with no degraded segment.
- **Test:** `TestRepairNarrowsStripesBesideAFullFileSystem`.
- **Cost:** such stripes are narrower, and take more space until a rebalance.
