# The handoff of a split could exceed the largest log command

- **Found by** a model that read the code. It was not shown on a cluster, which would need about 300,000 segments in one child.
- **Cause:** The handoff is one command of at most 3 MiB, with a reference for each segment of each child. Its split would be repeated for good, and hold up compaction and purges.
- **Fix:** If the references may exceed 98,304, the split has one child, which starts late enough to refer to no more segments. The parent then splits again.
- **Test:** `TestHandoffOfAShardWithManySegmentsFitsOneCommand` checks the choice of the boundary, and no whole split.
- **Cost:** One more scan of half the index, and smaller children, for such shards only.
- **Not covered:** A split that an earlier release has reserved keeps its range.
