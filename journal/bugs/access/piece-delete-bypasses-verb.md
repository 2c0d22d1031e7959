# A credential without `delete` destroyed a large object

- **Found by:** the access tester, a model.
- **How it showed:** A `write,list,read` Go client deleted a prefix of `slides/::pieces`. GET then got 503, and the audit log had only a listing.
- **Cause:** A writer could delete the pieces of any upload whose ID it knew, also a committed one.
- **Fix:** Before a client's prefix delete of pieces, the leader does what a collector does: it checks that the upload is closed, fences its commits, and checks that the key refers to nothing under the prefix. That holds for every verb. A denial is recorded.
- **Test:** `TestClientCannotDeletePiecesThatAnObjectMayUse` in `internal/testing/simtest`.
- **Cost:** The pieces of a Go client's failed `UploadPart` stay until the upload ends. A client's purge or bucket deletion sends three or more further requests for each unused group; not measured.
