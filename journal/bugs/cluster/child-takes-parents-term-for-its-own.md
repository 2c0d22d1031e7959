# A split's child took a term of its parent for its own

- **Found by** a tester, a model, from reading. Reproduced in the simulation with an injected removal, not by a race of clients.
- **Cause.** A node remembered a replaced upload with only the number of the term. If it led the child in a term of that number, it denied that another leader had been in between, so an abort and a completion could both succeed.
- **Fix.** It remembers the shard too.
- **Test.** `TestChildDoesNotTakeARemovalByItsParentForItsOwn`.
