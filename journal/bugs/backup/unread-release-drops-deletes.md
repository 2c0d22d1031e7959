# A failed copy of a hold's release drops the deletes after it

- **Found by** a tester, a model.
- **How it showed:** The backup kept 50 deleted tiles, with a current `complete_until`.
- **Cause:** The stale hold denied the deletes, and nothing repeated them.
- **Fix:** Such a delete is pending while the copy of the holds fails.
- **Test:** `TestFollow/release`.
