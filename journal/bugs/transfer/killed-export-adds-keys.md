# An import stores the temporary files of a killed export (D18)

- **Found by** the clients tester, a model.
- **How it showed:** Truncated tiles named `.stripeseal-RANDOM` appeared.
- **Cause:** The import treated these reserved names as ordinary files.
- **Fix:** It skips them. An export does not remove them, since another may be writing them.
- **Test:** `TestImportSkipsTheTemporaryFileOfAKilledExport`.
- **Cost:** None.
