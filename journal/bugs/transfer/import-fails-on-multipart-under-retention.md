# Under a retention, an import ends with a false error after a multipart object

- **Found by** a tester, a model.
- **How it showed:** After 20 s, the run ended with an unknown outcome, although the object was stored.
- **Cause:** The check of the target also ran for the write that closes the upload, and took the copy, which had the time of its arrival, for another writer's.
- **Fix:** A target check no longer runs for writes to an upload's record and pieces.
- **Test:** `TestFollow/multipart`.
