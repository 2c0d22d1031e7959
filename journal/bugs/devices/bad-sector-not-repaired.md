# A chunk whose read failed with EIO was not repaired (B5)

- **Found by** the storage tester, a model (`storage/bad_sector_not_repaired`).
- **Showed** as `health` `ok` after a client had read a bad sector. Two failures then lost the tile.
- **Cause:** `readRange` turned the error into `ErrMissing` and recorded nothing. Parity served the read.
- **Fix:** a failed range read verifies the chunk on the device, in the background. That marks it damaged and changes the storage epoch.
- **Same kind:** a verified read from the page cache cleared the mark that the scrub had set. Only a read that bypasses the cache does that now.
- **Tests:** `TestRangeReadErrorInvalidatesTheChunk`, `TestCachedReadDoesNotValidateADamagedChunk`.
- **Cost:** up to two reads of the chunk after a failed read.
