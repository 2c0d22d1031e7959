# After a split, a full cluster freed nothing while the child's checkpoint did not fit

- **Found by** the tester of bugs/checkpoints/full-cluster-waits-for-checkpoint.md, a model, on processes. Version 2 passed, because it freed regardless.
- **How it showed:** A shard had split while five nodes filled with tiles that had 2,000 bytes of metadata. After 40% were deleted, puts stayed refused.
- **Cause:** The parent's run failed by waiting for the child's, which did not count as a lack of space. The child released no inherited segment, although the parent keeps those that its checkpoint needs.
- **Fix:** From 85% full, that wait counts as a lack of space. The child releases inherited segments, and the compaction of shared segments skips those whose free would wait.
  While segments are being released, a run is written only if it takes at most half of the free space.
- **Test:** `TestFullClusterReclaimsAlthoughTheCheckpointOfAChildCannotFit`.
- **Failed attempt:** Without the last rule, the child's base took all space as soon as it fitted, and then needed every segment.
- **Cost:** A refused checkpoint can come up to 5 minutes later. A child that splits during its first checkpoint writes it again.
