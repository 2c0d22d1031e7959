# Leaderships piled up on a few nodes under overload

- **Found by:** the run on 600 machines (F2), analysed by a model.
- **How it showed:** 122 nodes were demoted, one node led 37 shards against a share of 8, and the map changed 389 times in five minutes.
- **Cause:** no transfer looked at its target's load. Nodes whose syncs had lagged declined leadership for 30 s, so the rest got everything. Three late probes in 64 demoted a node, however many others had some.
- **Fix:** the control leader plans at most 1.25 shares for each node, optional transfers need credit and room, and a verdict needs lasting evidence unless the node is an exception. [The decision](../../decisions/leader-balance.md) has the figures and what failed.
- **Cost:** among several slow nodes, a mildly slow one sheds its leaderships after 12 s and is demoted after 36 s, instead of 3 s. A slow link is found about 1 s later, and 2 s later from 48 nodes on.
- **Tests:** `TestBurstsOfAllSSDsPileUpNoLeaderships`, `TestBurstsOfATenthOfTheNodesCauseBoundedWork`, `TestLeadershipsOfTwoAdjacentDeadNodesSpreadEvenly`, `TestRandomVerdictsKeepLeadershipsBoundedAndStable`, `TestOneBurstOfManyNodesDemotesFew`.
