# A failed disk of five nodes gave "cluster is full"

- **Found by** a tester, a model.
- **Showed as** puts refused as full in a nearly empty cluster. In the simulation that lasted 0.9 s, until the map had the failure.
- **Cause:** a node without a disk in service answered a chunk with `ErrFull`, for which a shard stops staging.
- **Fix:** it answers with an error of its own, which earlier releases take for a failed write. Puts are staged, and their refusal at full journals names the node without a disk.
- **Test:** `TestFailedDiskOfFiveNodesIsNamedAndNotReportedAsFull`.
