# After a recovery, the orphan sweep freed the only copies of moved chunks (D4)

- **Found by** the recovery tester, a model.
- **Symptom.** `recover` continued from a replica or a checkpoint from before a drain. Seconds later, long-sealed tiles were unreadable for good, with every disk intact.
- **Cause.** `classifyChunk` took any chunk that a live segment's layout did not name for a replaced one. It never checked that the named chunk existed.
- **Fix.** `resolveReplacedChunks` asks the named chunk's node. Unless that confirms it, the unreferenced chunk stays, and the next repair copies it under a new write ID.
  Adopting it in place would save that write, but could race with an earlier verdict.
- **Tests.** `TestRecoveryFromAStaleMemberRestoresMovedChunks`, `TestNodesThatReturnAfterARecoveryRestoreMovedChunks`.
- **Cost.** One `FindMissing` for each node of a batch with replaced chunks. Affected tiles are unreadable until the sweep, 10 s after a node's start, and the repair have run.
