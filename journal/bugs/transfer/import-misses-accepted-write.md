# An import replaced a concurrent put that was not applied yet

- **Found by** a fixer, a model, by reading. Another one reproduced it on processes.
- **Showed as** an import that exited with 0 after it had replaced a put of the same content with new metadata: in 7 of 20 runs in which that put waited for paused followers, and in none of 30 with the fix.
- **Cause.** The import [reads the tile's time after its fence](import-overwrites-concurrent-write.md). A fence counts the accepted writes, and a read sees only the applied ones.
- **Fix.** Between the two, `WithTargetCheck` sends an empty write that the leader of the fence's term answers once its accepted writes have their results.
- **Rejected.** `Timing.ModificationLimit`, as for [self-copies](../write-ordering/racing-self-copies.md). It has one time, and a batch needs one for each key.
- **Test.** `TestTargetCheckSeesAWriteThatWasAcceptedBeforeItsFence`. `TestImportKeepsAWriteThatWasAcceptedBeforeItsFence` runs the import's own guard.
- **Cost.** One round trip and up to one commit, for each request of a batch that replaces a tile.
- **Not covered.** A leader of version 2 answers without waiting.
