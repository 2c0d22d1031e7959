# A copied purge ran before the deletes that the backup's retention had denied

- **Found by** a tester (a model), on unchanged binaries.
- **How it showed:** The follower repeated a purge while its 200 tiles were live, and dropped it from the queue. After the retention the deletes arrived, and the disks kept the content.
- **Cause:** The purge trusted `complete_until`, which leaves out the protected directories.
- **Fix:** It stays queued while the backup has a key both under its prefix and in a protected directory of any partition.
- **Test:** `TestPurgeWaitsForRetainedTilesAndHolds`.
