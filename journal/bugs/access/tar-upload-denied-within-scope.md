# Python `upload` was denied within the credential's prefix

- **Found by:** the clients tester, a model.
- **How it showed:** `upload` and every Zarr `set` got 403 with a credential for `study-1/`.
- **Cause:** The client sends whole keys under an empty prefix, and the gateway checked the scope against that prefix.
- **Fix:** The request's prefix needs only to overlap the scope. Each member is checked.
- **Test:** `TestArchiveUploadChecksScopeOfEachMember` in `internal/gateway/s3`.
- **Cost:** None.
