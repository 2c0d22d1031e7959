# Replaced multipart parts stay until their upload ends (partly open)

- **Found by:** the stress tester, a model.
- **Showed as:** one part of 20 MiB, sent 40 times, filled a cluster.
- **Cause:** `UploadPart` overwrites the part record, and the collector skips open uploads.
- **Fix:** if a gateway receives a part whose MD5 and piece checksums equal those of the stored, readable one, it frees the new pieces, which no record has named. Retries thus take no space (`TestGatewayStoresARepeatedPartOnce`).
- **Cost:** one more read for each part.
- **Left:** a part with other content, and the parts of a Go client, which may not delete pieces of an open upload. Freeing the old pieces is safe only if every completion writes its marker and then rereads the part records.
  One of version 2 does neither, and would acknowledge an object without pieces. The cluster map does not tell whether such a gateway or client remains, so this needs a new feature level.
- **Test:** `TestReplacedPartsOfAnOpenUploadAreReclaimed`, expected to fail.
