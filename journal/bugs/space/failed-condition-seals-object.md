# A large object was sealed whole before its condition failed

- **Found by:** the stress tester, a model.
- **Showed as:** ten PUTs of 12 MiB that got 412 sealed 200 MiB.
- **Cause:** only the commit evaluated the condition.
- **Fix:** `PutObject` reads the key before its first piece. The commit still decides.
- **Test:** `TestLargeObjectWithAFailedConditionWritesNoStripe`.
- **Cost:** one index read for each conditional large object.
- **Second fix:** a gateway also denies a put of known size at once, if a held or create-only key has another size (`TestLargeObjectOverAProtectedKeyOfAnotherSizeWritesNoStripe`).
- **Left:** pieces are still sealed if the refusal cannot be known first: a lost race, a wrong checksum, a protected key of the same size, or a Go client without `read`. They count as logical bytes, which only a new feature level can change. `TestPiecesOfARefusedObjectAreNotLogicalBytes` is expected to fail.
  Charging them to the write budget without a credit was rejected on paper: one writer with wrong checksums could then stop all compaction.
