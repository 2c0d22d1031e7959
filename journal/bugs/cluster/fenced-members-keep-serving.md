# Fenced members, and nodes on their old SSDs, kept serving

- **Found by:** the developers of the forced recovery and of checkpoints, models, who documented both as limits.
- **Showed as:** three members behind a partition served a tile that the recovered cluster had deleted. So would a cluster whose nodes all got their old SSDs back.
- **Cause:** they were a quorum of the old control group, which renewed their credential leases. Nothing that a start reads on the capacity disks showed a recovery.
- **Fix:** a control leader renews leases, and declares nodes lost, only while it hears from half of the nodes that are not lost. `recover` waits 13 s if it fences three nodes, and refuses if
  the silent nodes are enough to keep a lease. A disk's label has the control group's generation from when an empty SSD took it over, and an SSD with an earlier one does not start.
- **Tests:** `TestFencedMembersBehindAPartitionStopServing`, `TestRecoveryRefusesWhileHalfOfTheNodesMayServe`, `TestNodesThatAllReturnToTheirOldSSDsDoNotServe`.
- **Cost:** if more than half of the nodes fail at once, the others serve no client and start no repair, even with the control group, until half are back or enough are removed.
  Each label is written once more after a recovery.
- **Not covered:** a fenced control leader of an earlier release, and a node that `--abandon-node` wrongly calls stopped.
- **Side effect:** the faster first heartbeats changed every simulated schedule. `TestAnyMixtureFillsTheCluster` then drew a purge with six of eight nodes 95% full, which is refused.
  Staging the survivors would undo [another fix](../space/compaction-restages-sealed-tiles.md), so the check now adds disks in that case, and then verifies the purge.
