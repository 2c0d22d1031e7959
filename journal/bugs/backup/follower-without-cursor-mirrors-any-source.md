# A follower without a cursor deletes what a replaced source lacks

- **Found by** a tester, a model.
- **How it showed:** After a failed first round, or a forced recovery of a shard of the backup, a replaced or recovered source made the backup delete its only copies.
- **Cause:** The cursor was the only record of the source, and an empty one passed for a new follower.
- **Fix:** The claim stores a cursor that lists the present slides from a known position, so there is always one. A recovery keeps the old one as `discarded_cursor`, and the comparison starts from its position. A record with neither suspends the deletes.
- **Rejected:** A separate identity that is checked at the claim: the changes between it and the new comparison would have been missing from the count of deletes.
- **Test:** `TestFollow/first-round`, `TestFollow/recovered`, `TestRecoveryOfABackupDiscardsItsProgress`.
