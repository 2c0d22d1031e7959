# A restore completed an image while the change of its part was unpublished

- **Found by** a model that read the code of [the earlier fix](half-rewritten-image-completed.md). The simulation confirmed it.
- **Showed as:** a restore just after the rewrite of a named level, to a time within that rewrite, completed the half rewritten image.
- **Cause:** the marker's shard learns of a part's change with the next publication, up to 4 s later. The restore read the completion history before that.
- **Fix:** in the restore's first pass, each leader reports the changes of parts in its outbox, and waits for the markers' shards. The markers follow that pass.
- **Rejected:** a flush of the feed, which would make a restore depend on space in the change log.
- **Cost:** one read of the unpublished outbox in each shard for each restore, and one call for each image in it.
- **Test:** `TestRestoreCompletesNoImageWhosePartHasUnpublishedChanges`.
