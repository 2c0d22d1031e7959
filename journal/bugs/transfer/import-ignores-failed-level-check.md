# An import went on after its check of the feature level had failed

- **Found by** a developer, a model, who read `prepareImport`. It was not seen on real processes.
- **Cause:** every error of `CheckLargeObjects` but `ErrTooLarge` counted as level 2. A leader of this version refuses backdated puts at level 1 by itself.
- **Fix:** any error ends the import. It costs nothing at level 2, where the check sends no request.
- **Test:** `TestImportStopsWhenTheLevelCheckFails`.
