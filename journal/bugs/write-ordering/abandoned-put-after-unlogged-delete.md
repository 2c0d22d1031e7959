# An abandoned PUT undid a prefix delete at level 1, or entered a new bucket of the same name

- **Found by** the documents (level 1), and the tester of the fixes for late writes, a model (the bucket).
- **Showed as** a key that appeared after its prefix or bucket was deleted, when a proxy delivered the PUT.
- **Cause.** A late put asks the catalog for prefix deletes. Level 1 has no log operation for those, and `DeleteBucket` logged none.
- **Fix.** Level 1 logs them as an import that is out of sequence, which every release applies without effect. The fence of `DeleteBucket` logs a delete of the empty prefix.
- **Tests.** `TestHiddenCloseDoesNotUndoPrefixDeleteAtLevel1`, `TestAbandonedPutIsNotAppliedToRecreatedBucket`. On processes, clusters with two nodes of version 1 or 2 stayed healthy through 12 bucket deletions and a restart.
- **Cost.** One more commit in each catalog shard. At level 1 a late put now needs the catalog, as at level 2.
- **Not covered.** Version 1 cannot answer the query. So level 1 omits it while any member has room but reports no capacity, as those of version 1 do (`TestNodeWithoutCapacityDiskIsNotTakenForVersion1`).
