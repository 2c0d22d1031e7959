# An outage during Zarr's grace time stops the backup for the whole retention

- **Found by** a tester, a model.
- **How it showed:** The backup kept the first `zarr.json`, and `complete_until` never advanced again.
- **Cause:** The backup's grace time counts from the first copy's arrival.
- **Fix:** The leader admits the overwrite if its source time is within the grace time of the stored version. It trusts that time only in a backup without a lock, and only from a sender with `admin`, who could remove the retention anyway.
- **Rejected:** A longer grace time at the backup: a shutdown of all nodes ends it, and a key from before the retention has none.
- **Test:** `TestFollow/late-metadata`.
- **Cost:** A locked backup, or a follower without `admin`, is still stopped.

## Why a locked backup stays stopped

Take a put of `zarr.json`, an overwrite a minute later, and an outage of the link between them that outlasts the grace time.

1. `complete_until` passes the first put within seconds, so the backup has stored it under its key.
2. The lock promises that no credential replaces that key after its grace time. The backup sees the same request whether the sender's time is true or forged, since it holds no key of the main site that the follower lacks.
3. So the overwrite cannot be stored, and `complete_until` may not pass it.

One of the three promises must go. Holding each first version back for the grace time gives up the first: the lag would be an hour whenever a Zarr image is written. A follower without `admin` is the same case, because a retention protects against exactly that sender.
Other tiles continue to arrive, and the status names the slide.
