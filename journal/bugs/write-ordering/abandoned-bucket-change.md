# An abandoned change of a bucket replaces a later one (A4)

- **Found by** the history tester and the S3 tester, both models.
- **How it showed:** A paused gateway resumed with a PutBucketLifecycle whose caller had given up. The rule replaced a later one, and expired live tiles.
- **Cause:** Changes of the cluster map had no fence, and never asked whether the caller still waited. The same held for CORS, legal holds, credentials, drains, maintenance holds, rebalances and settings.
- **Fix:** A request carries a map version that was read while its caller waited. The control leader logs the last version of each subject, and refuses a request whose subject is newer; a new leader treats every subject as changed at its first version. A gateway whose request is late, or has an old signature, takes the version that its node had at that time. A stopped clock on the leader cannot matter, since it compares only versions.
- **Test:** `TestAbandonedBucketChangeDoesNotReplaceALaterOne`, `TestDelayedBucketRequestDoesNotReplaceALaterOne`, `TestDelayedAdminRequestDoesNotReplaceALaterOne`.
- **Cost:** One more linearizable read of the map for each change. A signer whose clock is over 1.1 s slow gets 503 for that long after a change of the same bucket. A JSON field was added; clients and control leaders of the two releases stay unfenced.

Comparing with the stored version of the bucket's page was rejected: at level 1 all buckets and credentials share one record, so unrelated changes would refuse late requests. Refusing every late request was rejected too, since every change during a failover is late.
