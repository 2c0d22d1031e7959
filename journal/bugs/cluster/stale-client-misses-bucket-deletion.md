# Another client missed the deletion of a bucket for 30 s (row 25)

- **Found by:** the developer of bucket deletion, a model.
- **How it showed:** its reads gave `ErrNotFound`, and its deletes succeeded.
- **Cause:** leaders checked the bucket only for puts, so nothing made the client refresh its map.
- **Fix:** if a leader's map lacks the bucket or has it closed, it refreshes the map for reads, listings and deletes too, and answers "wrong shard" if the bucket is gone. Earlier clients understand that.
- **Test:** `TestStaleClientLearnsOfTheDeletionOfABucket`.
- **Cost:** two map lookups for each request.

## Without the control group

- **How it showed:** after a failed refresh, the leader answered as for an empty bucket, because it might only have missed the creation.
- **Fix:** it answers only if it holds a tile of the bucket, which a deleted one has not. Otherwise the call gets `ErrUnavailable`.
- **Test:** `TestLeaderWithoutTheControlGroupDoesNotAnswerForADeletedBucket`.
- **Cost:** a leader that has missed a bucket's creation, and holds none of its tiles, refuses its reads too until it reaches the control group. It refused its puts already.

## An abandoned deletion refused puts for 15 s

- **Cause:** the control leader had no evidence of whether the caller still ran.
- **Fix:** the caller sends a renewal every 500 ms, and the bucket reopens after 3 s without one, which is within a put's timeout. The limit of 15 s stays. Both new fields are optional.
- **Tests:** `TestPutOutlastsAnAbandonedBucketDeletion`, `TestSlowBucketDeletionKeepsTheBucketClosed`.
- **Cost:** a deletion fails if its caller is paused or cut off for 3 s, or moves to a node of an earlier release, which drops renewals. If it has aborted uploads, the error is `ErrUnknownOutcome`, as before.
- **After a change of the control leader** it was still 15 s. A new leader now expects renewals of the deletions that it finds (`TestNewControlLeaderReopensAnAbandonedBucket`). One by an earlier release then has 3 s to end.
- **Not covered:** otherwise it is still 15 s for a caller of an earlier release.

## Tried in vain

Letting a put reopen the bucket after its wait of 1.5 s ended the refusals too.
It was dropped because a leader cannot tell an abandoned deletion from a slow one. Any part of an open upload would then cancel a deletion that is aborting the uploads,
which loses acknowledged parts and keeps the bucket. `TestAbandonedDeletionReopensTheBucket` also requires the refusal.
