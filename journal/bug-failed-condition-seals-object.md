# A large object was sealed whole before its condition failed

- **Found by:** the stress tester, a model.
- **Showed as:** ten PUTs of 12 MiB that got 412 sealed 200 MiB.
- **Cause:** only the commit evaluated the condition.
- **Fix:** `PutObject` reads the key before its first piece. The commit still decides.
- **Test:** `TestLargeObjectWithAFailedConditionWritesNoStripe`.
- **Cost:** one index read for each conditional large object.
- **Left:** pieces are still sealed if the refusal cannot be known first: a lost race, a wrong checksum, a create-only or held key, or a Go client without `read`. They count as logical bytes, which only a new feature level can change. `TestPiecesOfARefusedObjectAreNotLogicalBytes` is expected to fail.
