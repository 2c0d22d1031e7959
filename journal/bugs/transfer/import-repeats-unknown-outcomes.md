# An import sends a write with an unknown outcome again

- **Found by** the reviewer of late writes, a model.
- **How it showed:** Only by reading: the second write could undo another caller's delete of the first.
- **Cause:** `IsTransient` includes unknown outcomes.
- **Fix:** Only refusals are repeated. The command's client has a timeout of 20 s, within which its own retries are deduplicated.
- **Test:** `TestImportDoesNotRepeatAnUnknownOutcome`. `TestImportDoesNotReuseTheBufferOfAnUnknownOutcome` required the second write; it expects the error, and checks the buffer as before.
- **Cost:** An outage of over 20 s that interrupts a write ends the import, which must be repeated.
