# An import copies a future-dated object on every run (D15)

- **Found by** the recovery tester, a model.
- **How it showed:** Every run copied it, also over a later put.
- **Cause:** The stored time is lowered to the present, and the listed one always looked newer.
- **Fix:** A time in the future is no evidence: equal content is current, and other content is kept and reported.
- **Test:** `TestImportBucket/future`.
- **Cost:** None. Once that time has passed, it cannot be told from a true one.
