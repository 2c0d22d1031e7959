# A copied purge erases a tile that is deleted while it runs

- **Found by** a model that read the code.
- **How it showed:** A tile that a follower deleted after the purge's look at the retained tiles was erased within its undelete period.
- **Cause:** That look preceded the bound up to which each shard erases versions.
- **Fix:** A purge runs its context's fence check after it has received new bounds, and the copier looks at the retained tiles there again. The purge then stays queued.
- **Test:** `TestPurgeWaitsForRetainedTilesAndHolds`.
