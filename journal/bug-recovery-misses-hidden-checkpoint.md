# `recover` missed a checkpoint that was wholly on stopped nodes

- **Found by:** an earlier fixer of the recovery, a model, as the limit of [its fix](bug-recovery-from-stale-map.md).
- **Showed as:** with three of nine machines off, a checkpointed delete was undone.
- **Cause:** unsearched nodes blocked a recovery only with evidence of a newer checkpoint. A small one has three chunks, and leaves none.
- **Fix:** more than two unsearched nodes block every group that has no survivor which has run with a leader since its start. `--abandon-node` overrides that for each node.
- **Test:** `TestRecoveryFindsACheckpointThatIsWhollyOnStoppedNodes`.
- **Cost:** with three destroyed machines or failed disks, such a recovery needs the flag. So do `TestNodesThatReturnAfterARecoveryRestoreMovedChunks` and the script that it came from,
  whose disks look exactly like those of this bug.
- **Not covered:** a survivor that was paused or cut off. It cannot be told from one whose three peers have died, so only a refusal of every recovery with three dead machines would cover it.
  The printed time is right, and the plan names the nodes. `TestRecoveryFindsTheCheckpointThatACutOffSurvivorLacks` is expected to fail.
