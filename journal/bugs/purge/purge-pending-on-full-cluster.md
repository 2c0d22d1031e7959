# A purge of a full cluster stays pending

- **Found by** the operator tester, a model, on real processes.
- **How it shows:** With all nodes up and puts refused, `purge` erases the content but exits with 3, and names every node.
- **Cause:** A full shard refuses audit batches. They wait in each node's memory and may have the purged names, so the nodes are pending.
- **Done:** The message named only offline nodes, erasures and failed disks. It now names this cause too. That is not a fix.
- **At first not fixed:** Two designs were rejected on reading, and neither was built. Exempting the audit log from the refusal fills the journals without a bound, and a full cluster needs them for deletes. Redacting the queued batches races with their puts in flight, and the stored batches still need a write.
- **Test:** `TestPurgeOfAFullClusterCompletes` passes, since a full shard takes audit batches until its journals are half full. A shard that is purging now takes them beyond that too, which adds only what the nodes have queued (`TestPurgeCompletesWithFullDisksAndJournals`).
- **Left:** a journal without space for one audit batch would still refuse it. Three attempts did not produce that: the test fills the journals until a put of 6 KB is refused.
