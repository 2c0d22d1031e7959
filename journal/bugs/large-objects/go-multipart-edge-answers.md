# Two wrong answers of the Go client about multipart uploads

- **Found by** the clients tester, a model.
- **Showed as** `ErrNoSuchUpload` for a `CompleteUpload` that was repeated after its effect, and an empty last page from `ListUploads` with the default `Limit`.
- **Cause and fix.** Only the gateway looked for the completed object, and only `List` had a default limit. The client now does both.
- **Tests.** `TestRepeatedCompletionReturnsTheObject`, `TestListUploadsHasTheDefaultLimitOfList`.
- **Not covered.** A credential without `read` still gets `ErrNoSuchUpload`.
