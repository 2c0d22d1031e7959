# An object is committed without some of its pieces, and no tool notices (D13)

- **Found by** the recovery tester, a model.
- **How it showed:** An import across a forced recovery exited with 0, and left an object whose reads broke off. `unreadable` did not list it.
- **Cause:** A commit checked no piece, and `unreadable` only the first and the last.
- **Fix:** Both list all pieces of the upload and compare their sizes with the table. A scan marks lost tiles by an offset without a segment. A completion then gets `ErrPartLost` (`InvalidPart`), and a PUT a refusal.
- **Test:** `TestObjectWithAMissingPieceIsNotCommitted`, `TestObjectWithoutAMiddlePieceIsFound`.
- **Cost:** One index scan of the pieces for each commit of a large object, and for each large object in `unreadable`.
