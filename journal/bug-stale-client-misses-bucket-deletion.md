# Another client missed the deletion of a bucket for 30 s (row 25)

- **Found by:** the developer of bucket deletion, a model.
- **How it showed:** its reads gave `ErrNotFound`, and its deletes succeeded.
- **Cause:** leaders checked the bucket only for puts, so nothing made the client refresh its map.
- **Fix:** if a leader's map lacks the bucket or has it closed, it refreshes the map for reads, listings and deletes too, and answers "wrong shard" if the bucket is gone. Earlier clients understand that.
- **Test:** `TestStaleClientLearnsOfTheDeletionOfABucket`.
- **Cost:** two map lookups for each request.
- **Not covered:** a leader that cannot reach the control group answers as for an empty bucket, after the refresh has failed.

## Tried in vain

Puts are still refused for 15 s after an abandoned deletion (`TestKnownBugAbandonedBucketDeletionRefusesPuts`). Letting a put reopen the bucket after its wait of 1.5 s passed that test.
It was dropped because a leader cannot tell an abandoned deletion from a slow one. Any part of an open upload would then cancel a deletion that is aborting the uploads,
which loses acknowledged parts and keeps the bucket. `TestAbandonedDeletionReopensTheBucket` also requires the refusal.
