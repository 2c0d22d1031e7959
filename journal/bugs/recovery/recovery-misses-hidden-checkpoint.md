# `recover` missed a checkpoint that was wholly on stopped nodes

- **Found by:** an earlier fixer of the recovery, a model, as the limit of [its fix](recovery-from-stale-map.md).
- **Showed as:** with three of nine machines off, a checkpointed delete was undone.
- **Cause:** unsearched nodes blocked a recovery only with evidence of a newer checkpoint. A small one has three chunks, and leaves none.
- **Fix:** more than two unsearched nodes block every group that has no survivor which has run with a leader since its start. `--abandon-node` overrides that for each node.
- **Test:** `TestRecoveryFindsACheckpointThatIsWhollyOnStoppedNodes`.
- **Cost:** such a recovery needs the flag, with the exception below.
- **Not covered:** a survivor that was paused or cut off. It cannot be told from one whose three peers have died, so only a refusal of every recovery with three dead machines would cover it.
  The printed time is right, and the plan names the nodes. `TestRecoveryFindsTheCheckpointThatACutOffSurvivorLacks` is expected to fail.

## Three nodes off need no flag

The rule also refused `TestNodesThatReturnAfterARecoveryRestoreMovedChunks`, in which no checkpoint is hidden. Going on with a warning cannot be corrected later: the searched disks are the same in both cases,
and clients have read the deleted tile before the nodes return. So the rechecker, a model, made the cases differ.

- **Fix:** the smallest part is 1+3 instead of 1+2, and a bit in a head's ID says that its writer does so. Three unsearched nodes then hide no head wholly. No flag is needed if the newest head has the bit, no later one
  has a chunk, no machine is blank, and four searched nodes take chunks.
- **Test:** `TestRecoveryFindsTheNewestCheckpointWithoutThreeOfItsNodes`.
- **Cost:** below 21 nodes, the smallest run takes 16 KiB instead of 12 KiB. The pacing already assumed 16 KiB.
- **Not covered:** a later head of three chunks, from a leader of an earlier release, or written while at most one of the searched nodes took chunks. The plan names the nodes, and the printed time is right.
  `TestRecoveryFindsTheNarrowCheckpointOfThreeCutOffNodes` is expected to fail. Not writing that head would lose the same changes.

## Stopped nodes beside blank machines

- **Found by:** the rechecker, a model, by reading. In the simulation, two stopped and two blank machines hid a head, and a delete was undone.
- **Cause:** a blank machine counted as searched, and up to two unsearched nodes were always accepted.
- **Fix:** blank machines count towards those two. They alone still block nothing.
- **Test:** `TestRecoveryWaitsForStoppedNodesBesideBlankMachines`.
- **Cost:** such a recovery needs the stopped nodes, or `--abandon-node`.

## Stopped nodes beside replaced disks

- **Found by:** the same rechecker, as the limit of that fix. In the simulation, two stopped nodes and two with new disks hid a head, and a delete was undone.
- **Cause:** a disk counted as searched once it had a label, which a blank machine also gets from the first `recover --yes`.
- **Fix:** a label has the time of its format, unless the disk has founded the cluster. A node with a disk that is newer than the checkpoint found counts like a blank machine.
  The field has its own checksum, like the trailer, so a damaged label is still recognized without it.
- **Test:** `TestRecoveryWaitsForStoppedNodesBesideReplacedDisks`.
- **Cost:** an added disk cannot be told from a replacement. After growth, an idle shard needs the stopped nodes or `--abandon-node`, even if they are only one or two.
- **Not covered:** a disk that was taken out without a replacement, or whose label is from an earlier release or a repair, or from a clock that was behind the checkpoint.
  `TestRecoveryWaitsForStoppedNodesBesideRemovedDisks` is expected to fail.

## Four nodes off beside a running survivor

- **Found by:** a later fixer, a model, as the part of the first limit that wide heads do not cover. In the simulation, a delete was undone beside a survivor that had been cut off.
- **Fix:** at level 2, four or more unsearched nodes block every shard, whatever its survivor. Three cannot hide a wide head, so they still need no flag.
- **Test:** `TestRecoveryWaitsForFourStoppedNodesBesideACutOffSurvivor`.
- **Cost:** a recovery with four or more dead machines needs `--abandon-node` for each, or their replacements.
- **Not covered:** three nodes with a narrow head, as in both expected-to-fail tests above, or fewer nodes beside replaced disks if a survivor has kept running
  (`TestRecoveryWaitsForStoppedNodesBesideReplacedDisksAndACutOffSurvivor`, expected to fail).

## Disks that an earlier release has replaced

- **Found by:** a later fixer, a model, who reproduced that limit on processes. Twelve nodes of version 2 checkpointed a delete. Two holders of that run were off, and the other had a new disk.
  After the upgrade and the loss of all SSDs, `recover --yes` succeeded, and the deleted tile was back.
- **Cause:** a label without a format time was taken for an old one.
- **Fix:** if the newest head that was found is not wide, an earlier release may have written it, so every searched disk may be newer. The script's first `recover` is now refused, and the tile stays deleted.
- **Test:** `TestDisksMayBeNewerThanACheckpointOfAnEarlierRelease`.
- **Cost:** a recovery from such a checkpoint, or from a stopped survivor beside it, needs every node or `--abandon-node`. That ends with the group's next checkpoint.
- **Not covered:** a node of an earlier release that formats a disk after this release has written the checkpoint
  (`TestKnownBugRecoveryIgnoresStoppedNodesBesideDisksThatAnEarlierReleaseHasReplaced`). Counting every undated disk would cover it, but every existing cluster would have that cost for good.
