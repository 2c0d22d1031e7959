# Listings failed after a recovery has undone the delete of an indexed slide

- **Found by:** seed 8 of `TestRandomRecoveries` at 9983ab9e, after an unrelated change had redrawn it. Seeds 1 to 80 passed at 3a8c897e, so any change can bring it back.
- **Showed as:** after the loss of every SSD, a listing of the bucket failed with "too few intact chunks of the slide's listing table".
- **Cause:** deletes free a listing table and its segments without a checkpoint (1094434f). The checkpoint still has the blocks, and their tiles then have neither a page nor a trailer. No live tile is lost.
- **Failed attempt:** keeping an emptied table as an overwrite keeps a segment, until the next checkpoint or half the reclaim time. Seed 8 then passed, but `TestExpiryOfIndexedSlidesForcesNoCheckpoint` wrote 2.63x.
- **Rejected:** an automatic salvage. A freed table looks like one on disks that are missing from the configuration, and a salvage is final.
- **Fix:** the leader keeps an emptied table until a checkpoint has its deletes, which is due after half the reclaim time but stays within the write budget. Deletes cause one within 2 minutes anyway. The first attempt had failed because its runs exceeded the budget.
- **Also failed:** making no run due (13 seeds of three random simulations missed reclaim times of seconds), and freeing the table after half the reclaim time (the test failed again).
- **Cost:** a table's space returns up to 2 minutes later while the budget is spent, whatever the reclaim time. `TestExpiryOfIndexedSlidesForcesNoCheckpoint` passes unchanged.
- **Later:** [a running purge freed the tables at once](purge-frees-listing-tables-early.md).
- **Test:** `TestListingAfterARecoveryUndoesTheDeleteOfAnIndexedSlide`, which was an expected failure, and now also compares the details.
