# A tar upload wrote outside the credential's prefix

- **Found by:** the S3 tester, a model.
- **How it showed:** A credential for `study-1` sent `PUT /slides/study-1?extract=tar` with the member `0/tile.jpg`, and replaced `study-10/tile.jpg`.
- **Cause:** The scope was checked against the request's prefix, as if it were a key.
- **Fix:** The scope is checked against the key of each member.
- **Test:** `TestArchiveUploadChecksScopeOfEachMember` in `internal/gateway/s3`.
- **Cost:** None.
