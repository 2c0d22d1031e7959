# A purge of a full cluster stays pending (open)

- **Found by** the operator tester, a model, on real processes.
- **How it shows:** With all nodes up and puts refused, `purge` erases the content but exits with 3, and names every node.
- **Cause:** A full shard refuses audit batches. They wait in each node's memory and may have the purged names, so the nodes are pending.
- **Done:** The message named only offline nodes, erasures and failed disks. It now names this cause too. That is not a fix.
- **Not fixed:** Two designs were rejected on reading, and neither was built. Exempting the audit log from the refusal fills the journals without a bound, and a full cluster needs them for deletes. Redacting the queued batches races with their puts in flight, and the stored batches still need a write.
- **Test:** `TestPurgeOfAFullClusterCompletes` passes, since a full shard takes audit batches until its journals are half full. Beyond that, `TestKnownBugPurgeStaysPendingWithFullDisksAndJournals` is expected to fail.
