# `write` alone could not complete a small multipart upload through the Go client

- **Found by:** the access tester, a model.
- **How it showed:** `CompleteUpload` of 6,000 bytes returned `ErrDenied`.
- **Cause:** The client reads a small part back to store it as a tile, which needs `read`.
- **Fix:** If that read is denied, the object refers to its piece as a large one does. Letting writers read pieces would disclose committed objects.
- **Test:** `TestWriterWithoutReadCompletesSmallUpload` in `internal/testing/simtest`.
- **Cost:** `Get` returns `ErrLargeObject` for such an object.
