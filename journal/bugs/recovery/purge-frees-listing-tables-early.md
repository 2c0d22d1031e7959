# A purge freed other slides' listing tables before their checkpoint

- **Found by** a model that read the code of [the earlier fix](undone-delete-fails-listings.md). The simulation confirmed it.
- **Showed as:** after the delete of an indexed slide, a purge of another prefix and the loss of every SSD, the slide's listing failed.
- **Cause:** no table waited for a checkpoint while any purge ran. A purge that finds nothing in the checkpoint does not even replace it.
- **Fix:** the exception is gone. While a purge runs, the checkpoint that a table waits for is due at once, as for an overwritten segment.
- **Cost:** the purge of a just deleted indexed slide waits for one more checkpoint run, outside the write budget.
- **Test:** `TestPurgeOfAnotherPrefixFreesNoListingTableBeforeItsCheckpoint`.
