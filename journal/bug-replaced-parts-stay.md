# Replaced multipart parts stay until their upload ends (open)

- **Found by:** the stress tester, a model.
- **Showed as:** one part of 20 MiB, sent 40 times, filled a cluster.
- **Cause:** `UploadPart` overwrites the part record, and the collector skips open uploads.
- **Fix:** none, and none was tried. A concurrent completion may still refer to the replaced pieces. Freeing them is safe only if every gateway rereads the part records after its fence, which needs a new feature level.
- **Test:** `TestReplacedPartsOfAnOpenUploadAreReclaimed`, expected to fail.
