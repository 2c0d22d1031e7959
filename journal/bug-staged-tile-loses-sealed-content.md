# A restore lost sealed content because of one staged tile (rows 8 and 9)

- **Found by:** the developer of checkpoints and the second tester of the recovery fixes, both models.
- **Showed as:** after the loss of every SSD, a large object of any age was unreadable, and a long-sealed tile that had been overwritten had neither content.
- **Cause:** the last piece, or the new content, filled no stripe. It stayed staged for as long as its shard was idle, and no checkpoint has staged content.
- **Fix:** every replica tracks these *urgent* tiles. The leader seals them before each run of a checkpoint, or else after 30 s, in a stripe with smaller chunks.
- **Test:** `TestIdleLargeObjectOutlivesEverySSD`, `TestLargeObjectThatWasStagedBeforeARestartOutlivesEverySSD`, `TestStagedOverwriteOfASealedTileOutlivesEverySSD`.
- **Cost:** an exception to "no timer seals". Padding is limited to 1/32 of the logical bytes (`TestSealsOfRareOverwritesStayWithinTheWriteBudget`); a new leader may spend up to 1 MiB of it again. A run waits for up to 2 s. Overwritten slides get smaller segments.

## Rejected on paper

- Sealing the rest in each direct write of pieces. It misses the pieces that are staged during an outage, and those that are staged already.
- Keeping the old entry in the checkpoint until the new content is sealed. The old segment would outlive the reclaim time, and a restore would silently return content that was replaced long before its printed time.

## Not covered

- No such seal runs without padding credit, from 85% full, during a split, or while no stripe can be written.
- An overwrite between the seal and the run's snapshot, until the next run.
- A staged overwrite is no longer known as one after a restart or a split that precedes its seal. Pieces are recognized by their keys.
