# A denied prefix delete made other callers' puts fail

- **Found by:** the access tester, a model.
- **How it showed:** After a `read,list` credential ran `delete --all`, puts that were signed before it got 503.
- **Cause:** `scanCatalog` accepted `list` in place of `delete`, and logged the prefix delete before any shard checked the verb.
- **Fix:** A catalog request with `IsForDelete` needs `delete`.
- **Test:** `TestDeniedPrefixDeleteIsNotCommitted` in `internal/testing/simtest`.
- **Cost:** None.
