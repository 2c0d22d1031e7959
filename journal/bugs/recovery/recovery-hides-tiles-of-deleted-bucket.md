# A recovery left tiles without their bucket, and a later bucket of that name served them

- **Found by:** the operator tester, a model, on real processes.
- **Showed as:** a bucket was emptied and deleted, and a shard was restored from an earlier checkpoint. The repeated delete got "bucket not found", and `status` was ok. A new bucket of that name served 37 of 60 deleted tiles.
- **Cause:** the map and the shards go back to different times, and no step compared the buckets of the indexes with the map.
- **Fix:** the reconciliation, which visits every locality anyway, creates each missing bucket again, and the report names it. Its deletion is then undone like the deletes of its tiles, and can be repeated.
  Deleting the tiles would be wrong: the map may as well lack a new bucket.
- **Test:** `TestRecoveryRestoresTheBucketOfTilesThatReturn`.
- **Cost:** such a bucket has no lifecycle rule, CORS rule or legal hold.
- **Not covered:** a shard whose leader runs version 2 names no bucket. A run that is interrupted after the creation leaves the name only in the coordinator's log.
