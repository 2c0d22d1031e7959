# A copied hold denied the copy of its own tiles (open)

- **Found by** a tester (a model), once, after a forced recovery of the backup.
- **Cause:** The recovery brought back an older tile under the hold. Its overwrite was denied until someone released the hold. A hold that is set after its 5 minutes, before an earlier overwrite, has the same effect.
- **Attempt:** The follower releases the holds on a denied put, and sets them again once it has arrived. It does so only if all of them are copies from the present source.
  The tag of that source changes with its forced recoveries, so no held tile is replaced with one that the source has rolled back to.
- **Cost:** such a hold is absent for a few rounds, and at most 5 minutes, once for each start of a follower. A tile that the source deleted before the hold, and that the recovery has brought back, stays until the release.
- **Test:** `TestFollow/known-held`, expected to fail. It builds the state with a release and a put, not with a recovery.
- **Withdrawn:** a second tester, a model, lost the main site during that release. The failover found no hold, and the backup's lifecycle rule deleted 20 of 20 held tiles. A visible stall is the lesser bug.
