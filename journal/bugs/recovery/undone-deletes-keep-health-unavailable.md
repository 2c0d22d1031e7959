# The health stays `unavailable` after a recovery has undone deletes

- **Found by:** the developer of checkpoints, a model, who documented it as a limit.
- **Shows as:** the returned tiles are on stripes that were freed. `unreadable` lists them, and the health returns once they are deleted again.
- **Cause:** a segment is freed at once after its last delete, before a checkpoint has that.
- **Fix:** none; the bug is open.
- **Tried:** frees after deletes wait for a checkpoint, like those after overwrites (one line in `noteRemovedEntry`). The test passed, and so did the simulation's tests of full clusters, reclaim and checkpoints.
  It was not kept. It breaks the promise that such a segment is freed at once, in plain use. And deleting whole slides, the last way out of a full cluster, would need a write first.
- **Rejected without a trial:** marking those tiles as lost, or leaving their stripes out of the health. A freed stripe looks like one whose disks are missing from the configuration.
  The first would discard the location of readable tiles, and the second would report `ok` after a real loss.
- **Tests:** `TestHealthReturnsAfterARecoveryUndoesDeletes` is expected to fail. `TestHealthReturnsDespiteSurvivingChunksOfFreedStripes` shows that the runbook's steps end it, and fails without `scheduleSalvage`.

## A full cluster stayed `unavailable` after the deletes were repeated

- **Found by:** a tester, a model, after a recovery from a stopped survivor. A later fixer, a model, reproduced it in the simulation, where every tile was readable.
- **Cause:** the freed segments had no tile any more, but were kept until the next checkpoint, which did not fit. The report counted their missing chunks as unreadable data.
- **Fix:** a segment without tiles lowers the survivable failures to 0 at most. The health is then `degraded`.
- **Test:** `TestBrokenSegmentWithoutTilesIsNotUnreadableData`.
- **Cost:** none.
- **Not covered:** `ok` still needs room for that checkpoint (`TestKnownBugFullClusterStaysDegradedAfterARecoveryFromAStaleSurvivor`). Until then the leader cannot know which checkpoint a second recovery
  would use, so releasing the segments could lose tiles. That was rejected without a trial.
