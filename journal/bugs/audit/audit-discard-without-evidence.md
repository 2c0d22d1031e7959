# `audit --discard-unreadable` destroyed records in an outage, and took 5 s for each batch

- **Found by:** a fixer, a model, by reading. Its run on processes had also timed out after 120 s, in 1 of 7 runs.
- **Showed as:** with three of nine nodes merely stopped, the simulation replaced 17 intact batches with gaps. That took 91 s.
- **Cause:** two failed reads counted as proof of a loss. The node's read waits for the client's whole timeout, and the command sent one batch at a time, so 23 batches take over 120 s. No wait was endless.
- **Fix:** the node also needs the shard's answer that the chunks are missing on running nodes or were on removed ones, and no node may be lost or rebuilding its slot tables.
  The command sends 64 batches at a time, and only to nodes of this release. Discard and rewrite are one request.
- **Tests:** `TestAuditDiscardKeepsBatchesOnStoppedNodes`, `TestAuditDiscardReplacesBatchesOfRemovedNodesConcurrently`.
- **Cost:** destroyed nodes must be replaced or removed first. A shard whose leader runs version 2 gives no evidence, so its batches are refused.
- **Second fix:** the tester of the first, a model, lost 455 of 3,168 records on the offline disks of running nodes. The command now refuses while any disk is out of service (`TestAuditDiscardKeepsBatchesOnOfflineDisks`).
- **Not covered:** the command of version 2 checks no disk, and can reach a node of version 2.
