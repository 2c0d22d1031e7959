# `import` counted a held tile as imported on every run

- **Found by:** the operator tester, a model.
- **How it showed:** after an equal put to the source, each run printed `imported 1 tiles` and changed nothing.
- **Cause:** a put that keeps an equal tile, under a legal hold or a create-only credential, succeeds.
- **Fix:** a write that returns the time of the existing tile counts as up to date.
- **Test:** `TestImportBucket/held-again`.
- **Cost:** none. Each run still reads such a tile.
