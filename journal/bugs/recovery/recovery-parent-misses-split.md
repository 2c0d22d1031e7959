# A recovered parent that had missed its split kept the child's range

- **Found by:** the developer of the recovery fixes, a model, by reading.
- **Showed as:** in the simulation, `unreadable` listed tiles twice. By the code, the parent also lacked the child's references, and could free segments that the child uses.
- **Cause:** shards were reconciled only after a restore from a checkpoint, and nothing narrowed a forced replica to its range in the map.
- **Fix:** every recovery of a shard reconciles, and a shard whose range is wider than the map's first drops the rest.
- **Test:** `TestRecoveryNarrowsAParentThatHasMissedItsSplit`.
- **Cost:** every recovery of a shard scans all indexes for the catalog.
