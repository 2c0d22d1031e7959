# An administrator of `study-1` could not purge `study-1`

- **Found by:** the access tester, a model.
- **How it showed:** The purge was denied its listing of `slides/::uploads`.
- **Cause:** It listed the name as a plain prefix, which includes `study-10`.
- **Fix:** If that is denied, the purge lists each key and directory that the name selects within the scope. An administrator may list the uploads of one key.
- **Test:** `TestAdminOfNamePurgesThatName` in `internal/testing/simtest`.
- **Cost:** None.
