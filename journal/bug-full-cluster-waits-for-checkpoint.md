# A full cluster freed nothing while its checkpoint did not fit

- **Found by** the operator tester, a model (`full_cluster_waits_for_checkpoint`). Version 2 passed, because it freed regardless (bug-failing-checkpoints-release-frees.md).
- **How it showed:** Five nodes were full of 6 KB tiles with 2,000 bytes of metadata. After 40% were deleted, nothing was freed, and 50 MiB of checkpoint chunks were abandoned every 20 s.
  After a restart, even deletes of whole slides freed nothing.
- **Cause:** The write budget had delayed the checkpoint until it was larger than the reserve. Every free waited for it, also those of segments that no checkpoint named.
- **Fix:** After a run is refused for lack of space, the leader reads the last checkpoint. It frees the dead segments in which that has no tile that still exists, and compacts such segments first.
  Later runs are measured first. One is written when the map shows room for it, and otherwise after 8 s, rising to 5 minutes.
- **Tests:** `TestFullClusterReclaimsAlthoughItsCheckpointCannotFit`. `TestRefusedCheckpointFreesOnlyTheSegmentsThatTheLastOneDoesNotNeed` then loses every SSD, and fails if a needed segment is freed.
- **Failed attempt:** Forgetting that list after a run over the allowance. The next free then forced a checkpoint that filled the disks again, and 5 of 16 new slides were accepted. Now all are.
- **Cost:** While runs are refused, the leader scans its changed records every 2 s, and reads the last checkpoint again after deletes.
- **Not covered:** See bug-full-cluster-waits-for-child-checkpoint.md and bug-uncommitted-checkpoint-names-freed-segments.md.
  Seals reserve no room for the delayed checkpoint.

## The last checkpoint needed every segment

- **Found by** a developer, a model, in the simulation.
- **How it showed:** The checkpoint was current, and the run for 40% of deleted long keys exceeded the free space. Nothing was reclaimed.
- **Cause:** A compacted segment was freed only after a run with *all* changes.
- **Fix:** A *relocation run* (`jobs/checkpoint_relocation.go`) gives the last checkpoint only the new locations of compacted tiles, and the live bytes of their segments. It keeps the manifest's index and time, and needs no new format.
  The next ordinary run replaces its records. It is written only if it is smaller than the dead part of the segments that it releases.
- **Tests:** `TestFullClusterReclaimsTheSegmentsThatItsCheckpointNeeds`. `TestRecoveryFromRelocationRuns` and `TestRecoveryFromTheRunAfterRelocationRuns` then lose every SSD. The first fails if the run has wrong locations or live bytes.
- **On processes** (five disks of 32 MiB, one run each): before, 25.6 MiB stayed dead for 90 s. After, 18.0 MiB were dead at 60 s, and puts were still refused. Every SSD was then erased, and all 2,520 sampled tiles were recovered.
- **Failed attempts:** Forgetting the needed segments after a refused relocation run released none at all. Without a second try 5 s later, the refusal of the ordinary run kept it from every node.
- **Cost:** While runs are refused, each wave of compactions reads the last checkpoint once, with an index lookup for each tile. A recovery in that state undoes the deletes since the checkpoint, and lists those tiles as unreadable.
- **Not covered:** A segment with the checkpointed content of an overwritten tile (`TestKnownBugSegmentsOfOverwrittenTilesWaitForARefusedRun`), a checkpoint from before a split
  (`TestKnownBugSegmentsFromBeforeASplitWaitForARefusedRun`), and a chain of 1,024 runs.
