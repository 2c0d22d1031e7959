# An import overwrites a newer tile of the same second (D9)

- **Found by** the recovery tester, a model.
- **How it showed:** A put 0.3 s after the source's version was replaced, with exit code 0.
- **Cause:** Stores list whole seconds, and a tie counted as not newer.
- **Fix:** A different tile is kept unless the times show that the source's version is not older.
- **Test:** `TestImportBucket/same-second`.
- **Cost:** Such a tie needs `--overwrite-newer`, also when the source is in fact newer.
