# A full cluster freed nothing while its checkpoint did not fit

- **Found by** the operator tester, a model (`full_cluster_waits_for_checkpoint`). Version 2 passed, because it freed regardless (bugs/checkpoints/failing-checkpoints-release-frees.md).
- **How it showed:** Five nodes were full of 6 KB tiles with 2,000 bytes of metadata. After 40% were deleted, nothing was freed, and 50 MiB of checkpoint chunks were abandoned every 20 s.
  After a restart, even deletes of whole slides freed nothing.
- **Cause:** The write budget had delayed the checkpoint until it was larger than the reserve. Every free waited for it, also those of segments that no checkpoint named.
- **Fix:** After a run is refused for lack of space, the leader reads the last checkpoint. It frees the dead segments in which that has no tile that still exists, and compacts such segments first.
  Later runs are measured first. One is written when the map shows room for it, and otherwise after 8 s, rising to 5 minutes.
- **Tests:** `TestFullClusterReclaimsAlthoughItsCheckpointCannotFit`. `TestRefusedCheckpointFreesOnlyTheSegmentsThatTheLastOneDoesNotNeed` then loses every SSD, and fails if a needed segment is freed.
- **Failed attempt:** Forgetting that list after a run over the allowance. The next free then forced a checkpoint that filled the disks again, and 5 of 16 new slides were accepted. Now all are.
- **Cost:** While runs are refused, the leader scans its changed records every 2 s, and reads the last checkpoint again after deletes.
- **Not covered:** Partly dead segments that the last checkpoint needs wait until a run fits. That can be never
  (`TestKnownBugFullClusterKeepsTheSegmentsThatItsCheckpointNeeds`). See also bugs/checkpoints/full-cluster-waits-for-child-checkpoint.md and bugs/checkpoints/uncommitted-checkpoint-names-freed-segments.md.
  Seals reserve no room for the delayed checkpoint.

## Failed attempt: relocation runs

- **Idea:** A small run gave the last checkpoint only the new locations of compacted tiles, and the live bytes of their segments. It kept the manifest's index and time, so it needed no new format.
- **It reclaimed:** The test above passed. On processes (five disks of 32 MiB, one run each), 25.6 MiB stayed dead for 90 s without it, and 18.0 MiB were dead after 60 s with it.
  Every SSD was then erased, and all 2,520 sampled tiles were recovered.
- **It lost data,** as the tester of the change, a model, showed on processes. A forced recovery prefers a surviving replica unless the checkpoint's index is later. A replica that had stopped before the
  compactions was thus preferred, and located 681 of 15,300 checkpointed tiles in freed segments. In one of three runs, a relocation run that did not fit was also rewritten without end, at 23 MiB a minute.
- **Why it was reverted:** Writing such a run only while all nodes are up and all voters healthy would leave set-aside states and lagging voters. Preferring the checkpoint would discard the survivor's later writes.
  A fix must give such a survivor the new locations during the recovery.
