# Listings fail after a recovery has undone the delete of an indexed slide (open)

- **Found by:** seed 8 of `TestRandomRecoveries` at 9983ab9e, after an unrelated change had redrawn it. Seeds 1 to 80 passed at 3a8c897e, so any change can bring it back.
- **Showed as:** after the loss of every SSD, a listing of the bucket failed with "too few intact chunks of the slide's listing table".
- **Cause:** deletes free a listing table and its segments without a checkpoint (1094434f). The checkpoint still has the blocks, and their tiles then have neither a page nor a trailer. No live tile is lost.
- **Failed attempt:** keeping an emptied table as an overwrite keeps a segment, until the next checkpoint or half the reclaim time. Seed 8 then passed, but `TestExpiryOfIndexedSlidesForcesNoCheckpoint` wrote 2.63x.
- **Next to try:** give such tiles the ETag of zeros as a salvage does, once the recovery has found both the table and the segment freed.
- **Test:** `TestKnownBugListingFailsAfterARecoveryUndoesTheDeleteOfAnIndexedSlide`, expected to fail. It also shows that repeating the delete restores the listing.
