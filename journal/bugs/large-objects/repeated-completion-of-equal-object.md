# A repeated completion gets 404 if the key had equal content (E13)

- **Found by** the S3 tester, a model.
- **How it showed:** The second CompleteMultipartUpload of a create-only credential got `NoSuchUpload`.
- **Cause:** The key keeps the manifest of the earlier upload, and a retry was recognized only by the upload's ID.
- **Fix:** For a create-only credential or a held key, an object with exactly the named parts answers it. The completion of an aborted upload of that same content therefore succeeds too, and changes nothing.
- **Test:** `TestWriteOfEqualContent`.
- **Cost:** None.
