# A leader of version 2 freed compacted stripes after a recovery

- **Found by** the operator tester, a model, on real processes.
- **How it showed:** With five of six nodes on version 2, a recovery from a stopped survivor exited with 0, and a quarter of the kept tiles were unreadable for good.
- **Cause:** Only the coordinator had to run this release. A node of version 2 became the leader. It has no search for moved tiles, and freed their stripes as orphans.
- **Fix:** A node's probe has `continues_stale_logs`. The plan refuses to continue a shard from a copy while any node that answers, empty or not, lacks it, and names those nodes. It is not limited to the new voters, because the placement moves the shard afterwards. The control group and restores from checkpoints are not refused.
- **Cost:** During an upgrade, such a shard stays unavailable until all running nodes are restarted with this release.
- **Test:** `TestShardContinuesFromNoCopyWhileNodesRunAnEarlierRelease`.
- **Left:** A node that is stopped during the command, and is started with version 2 before the search has ended, can still become the leader. Excluding it would take a feature level. This was not reproduced.
