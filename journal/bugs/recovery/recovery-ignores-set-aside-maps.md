# `recover` read no map from set-aside state

- **Found by:** a fixer of the recovery, a model, as the cost of [another fix](recovered-map-lacks-split.md).
- **Showed as:** all nodes set their state aside before a new bucket had reached a checkpoint. The bucket and its tiles were gone, although every set-aside state had them.
  At level 1, which has no checkpoints, the command refused the whole cluster.
- **Cause:** the map came only from running nodes and from checkpoints.
- **Fix:** every node, also an empty one, serves the cached maps of its set-aside states to holders of the node secret, and the newest version counts. Without a checkpoint of the map, most nodes must have one.
- **Tests:** `TestRecoveryReadsTheMapInSetAsideState`, `TestRecoveryAtLevel1ReadsTheMapInSetAsideState`.
- **Cost:** one call for each node in a recovery of the control group. The printed time stays that of the checkpoint.
- **Not covered:** a node of version 2 serves no such map. A state whose map files are damaged is skipped.
