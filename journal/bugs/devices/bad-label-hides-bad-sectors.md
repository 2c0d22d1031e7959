# An unreadable label kept a disk's other bad sectors from being repaired

- **Found by** the operator's tester, a model.
- **Symptom.** `health` stayed `ok` after a scrub. Two further failures then made 211 of 600 tiles unreadable.
- **Cause.** A read error counts against a chunk only on a disk that works, and only a read of the label showed that.
- **Fix.** The chunk's own header or one of three others shows it too.
- **Test.** `TestBadSectorInvalidatesItsChunkAlthoughTheLabelIsUnreadable`.
- **The label itself** is [rewritten by the probe](bad-label-sector-is-not-repaired.md).
