# The failover of a second bucket enables a revoked credential

- **Found by** a tester, a model.
- **How it showed:** A key that was revoked at the backup between two failovers worked again.
- **Cause:** Each bucket has its own copy of a credential for all buckets, and a revocation left those.
- **Fix:** A revocation removes the copies. From feature level 4 the map also keeps hashes of the last 1,024 revoked keys, so that a running follower cannot store one again. The reset that ends a failback forgets them.
- **Test:** `TestFollow/revoked`.
