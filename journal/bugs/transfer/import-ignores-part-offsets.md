# An import stores one part twice and drops another (D10)

- **Found by** the public-reports tester, a model.
- **How it showed:** SeaweedFS answered two part numbers with one range, and `--opaque-etags` accepted the copy.
- **Cause:** Only the sum of the parts' sizes was checked.
- **Fix:** Each part records its offset in the source, also across runs. Unless the parts are contiguous, the object is read whole.
- **Test:** `TestImportBucket/repeated-part`.
- **Cost:** The parts of an import that a release has left unfinished are read again.
