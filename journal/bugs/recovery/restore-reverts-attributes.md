# A restore of unreadable tiles undoes their newer attributes

- **Found by** the operator tester, a model.
- **How it showed:** 87 restored tiles had the backup's old metadata and time.
- **Cause:** An unreadable tile with the source's content was copied like a new one.
- **Fix:** It keeps the attributes and the time of its index entry.
- **Test:** `TestImportBucket/restore`.
- **Cost:** None.
