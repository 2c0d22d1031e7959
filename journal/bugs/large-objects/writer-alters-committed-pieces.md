# A writer changed a large object's bytes under an unchanged ETag

- **Found by:** the fleet tester, a model.
- **How it showed:** A Go client listed `slides/::pieces` and put one of the keys. GET with `If-Match` returned mixed bytes.
- **Cause:** A leader permitted any put of a piece whose object was in the credential's scope.
- **Fix:** A client's mutations of pieces and table pages get `ProtectionCreateOnly`, so they change or delete none that exists. A repeated identical put still succeeds. Version 2 applies such entries already.
- **Test:** `TestClientCannotChangeStoredPiece` in `internal/testing/simtest`.
- **Cost:** A Go client's direct seal of pieces reads the index first, as that of a create-only credential does; not measured.
