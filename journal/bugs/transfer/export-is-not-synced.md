# A finished export is empty files after a power failure (D11)

- **Found by** the public-reports tester, a model.
- **How it showed:** All 200 files were empty, and `import` restored them with exit code 0.
- **Cause:** Nothing was synced.
- **Fix:** The export ends with one `syncfs`, and a file that replaces another is synced before its rename.
- **Test:** `TestExportSucceedsOnlyIfItsFilesAreSynced`. It checks the order and the error of the call, and does not compile without the fix; a real power failure needs root, and is in the case.
- **Cost:** One sync for each export, and one for each replaced file.
