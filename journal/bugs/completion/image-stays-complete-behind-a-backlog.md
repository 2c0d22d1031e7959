# A changed image stayed complete while the feed's shard was down

- **Found by** a tester (a model), on nine nodes with three replicas of the feed's shard paused.
- **How it showed:** a shard had 5 MiB of unpublished keys. After a delete of `S.dzi` or an overwrite of a Zarr level, `slide-states` still said `complete` 40 s later. With 1 MiB it did not.
- **Cause:** only a publication or a coalescing looked for changes of an image's parts. A failing publication read the same first 4 MiB in each attempt, and a coalescing starts at 16 MiB.
- **Fix:** `measureBacklog`, which reads each new record after a failed or slow publication, reports those changes too. A repeated report has no effect. No stored form changes.
- **Test:** `TestChangeOfAPartEndsACompletionBehindUnpublishedChanges` in `internal/testing/simtest`.
