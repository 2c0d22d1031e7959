# An outage during Zarr's grace time stops the backup for the whole retention

- **Found by** a tester, a model.
- **How it showed:** The backup kept the first `zarr.json`, and `complete_until` never advanced again.
- **Cause:** The backup's grace time counts from the first copy's arrival.
- **Fix:** The leader admits the overwrite if its source time is within the grace time of the stored version. It trusts that time only in a backup without a lock, and only from a sender with `admin`, who could remove the retention anyway.
- **Rejected:** A longer grace time at the backup: a shutdown of all nodes ends it, and a key from before the retention has none.
- **Test:** `TestFollow/late-metadata`.
- **Cost:** A locked backup, or a follower without `admin`, is still stopped.
