# Deleted tiles return to the backup

- **Found by** a tester, a model.
- **How it showed:** A retried copy brought back 64 keys that were deleted after a failover. With partitions, the follower of a Zarr wrote labels that their own partition had just deleted, and the labels were deleted before the slide's marker.
- **Cause:** Copies confirmed the owner once, before their retries. A marker made its partition copy keys of others.
- **Fix:** The context of a round confirms the owner after every fence, also for holds and settings. A claim fences the slides that the former owner was copying, whose write may be in flight. A marker waits for the keys of other partitions instead of copying them. Each group of deletes first removes the stale markers of its slides, in any partition.
- **Rejected:** Assigning a Zarr's directories and a `.dzi` to the slide's partition. Partitions with different cursors would lose changes at the upgrade, and each would have to list every changed range for descriptors.
- **Failed on the way:** A marker waited forever for a descriptor that was put again with equal content, because a hold or a retention keeps the copy's time. A tester, a model, found that. Only contents count now.
- **Test:** `TestFollow/equal-put`, `TestFollow/retry`, `TestFollow/late-write`, `TestFollow/foreign`, `TestFollowerUnderRandomFaults`.
- **Cost:** A marker can wait for one round of another partition.
