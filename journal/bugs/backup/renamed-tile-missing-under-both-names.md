# A renamed tile is missing from the backup under both names

- **Found by** a model that read the code.
- **How it showed:** A round deleted the old name, which was in one of its ranges, before the event of the new name had arrived.
- **Cause:** A delete rests on a later read of the source than the copies of its round.
- **Fix:** Before each group of deletes, the round copies the changes since its page. That does not cover a new name in another partition, or one whose copy fails.
- **Test:** `TestFollow/rename`.
- **Cost:** A round with deletes reads the feed twice, and writes its tiles in two batches.
