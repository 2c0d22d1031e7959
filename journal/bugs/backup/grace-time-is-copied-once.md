# A longer grace time of the main site stopped the backup

- **Found by** a tester, a model, on d058243f: after `bucket set --metadata-grace`, an overwrite of `zarr.json` was denied at the backup, and `complete_until` stopped.
- **Cause:** the follower copied the grace time only with the first retention.
- **Fix:** it extends that of an unlocked backup. A compromised source gains nothing by that: it can already date an overwrite within the old grace time.
- **The first fix also raised a grace time of 0,** for which that argument fails. A second tester, a model, then replaced metadata under the backup's own retention. Such a time now stays.
- **Test:** `TestFollowerExtendsTheGraceTimeOfAnUnlockedBackup`.
