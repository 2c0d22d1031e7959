# One node led the control group, the change log and a full share of shards

- **Found by:** the run on 600 machines (F3), analysed by a model.
- **How it showed:** that machine was the busiest in the ingest. At the whole peak the control leader changed five times in six seconds, and the heartbeats of 239 nodes failed.
- **Cause:** both groups started at the first node of the ring. The control group also handed over whenever the syncs of its node lagged. Each heartbeat scanned all nodes, and each version was pushed to all.
- **Fix:** from 48 nodes on, the groups have separate voters and dedicated leaders, minor changes share versions, and a version is pushed only to the groups that it affects. The control group makes no optional transfer. See [the decision](../../decisions/leader-balance.md).
- **Cost:** a distant node learns of a failure or a verdict up to 1 s later. A few neighbours of the two leaders have 1.25 shares. An upgraded cluster moves the five control replicas once.
- **Tests:** `TestLargeClusterDedicatesSeparateNodesToControlAndChangeLog`, `TestVerdictIsPushedOnlyToTheNodesAroundIt`, `TestMinorChangesOfALargeClusterShareVersions`.
