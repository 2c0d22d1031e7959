# A multipart upload is aborted by its own retry (A13)

- **Found by** the history tester, a model.
- **How it showed:** CreateMultipartUpload got 200 after 7 s without replies, and UploadPart then got 404.
- **Cause:** The retry after an unknown outcome overwrote the upload's record. That counts as a removal, so the collector closed the upload.
- **Fix:** The record is put with `IfAbsent`. Its ID is random, so a failed condition means that an earlier attempt has written it.
- **Test:** `TestRetriedCreationLeavesItsUploadOpen`.
- **Cost:** None.
