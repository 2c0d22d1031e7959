# Stopping drained nodes stopped the cluster

- **Found by:** the rechecker of the recovery fixes, a model. No release had it.
- **Showed as:** `check-stop` allowed the stop of six drained nodes of eleven. Afterwards every request got 503, and the six never became lost.
- **Cause:** [the leader's minority rule](fenced-members-keep-serving.md) counted them, and `check-stop` did not know that rule.
- **Fix:** silent nodes that are draining do not count. `check-stop` and "or any one rack" apply the rule, which matters for a rack with most of the nodes.
- **Tests:** `TestClusterServesWithoutADrainedMajority`, `TestRackWithMostNodesIsNeeded`.
- **Cost:** `recover` shares the rule, so draining nodes on its side do not outweigh silent members.
- **Not covered:** an operator on the minority's side who drains or removes the others while they recover.
