# A test expected a purge to erase the tiles of another bucket

- **Found by:** `TestRetainedBlocksSurviveRewritesAndSplits`, after product changes had redrawn its schedule.
- **Showed as:** "after a purge, disk 1 of node-1:1 has a dead tile at {chunks 65536}".
- **Cause:** the check, not the product. The tile is `case-1/slide-6/12/1_0.jpeg` of the bucket `undelete`, in a segment that was not yet reclaimed. `verifyPurge` purges only the main bucket. `slideHistory` overrode `newTile` but not `newSlide`, so its slides counted as dead contents of the main bucket. `verifyCluster` calls `verifyPurge` with a probability of 0.25.
- **Fix:** `slideHistory.newSlide` records them for `undelete`. `verifyPurge` also purges that bucket, and then searches all disks for the same contents.
- **Test:** the same, with its seed and workload unchanged. The disks have 99 matches after the main bucket's purge, and none after that of `undelete`.
