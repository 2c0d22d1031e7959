# `backup failover` hides a suspension, and enables revoked credentials

- **Found by** a tester, a model.
- **How it showed:** It printed only a current `complete_until`, and a key that was revoked during the suspension worked.
- **Cause:** The details omitted the suspension and the errors. A suspended follower copied no revocation.
- **Fix:** The details name everything that the backup lacks, also after the failover. A suspended follower still copies the revocations of the cluster that the credentials are from.
- **Test:** `TestFollow/suspended`.
