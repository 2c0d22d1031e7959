# `status` called lagging voters unreadable data

- **Found by:** a fixer, a model, by reading. `TestClusterCommandsFollowTheContract` once got `unavailable` just after one kill, at a load average of 75.
- **How it showed:** in the simulation, two followers lag and a third is killed. `status` at once said `unavailable`, "1 of 1 shards have unreadable data", although the two caught up 0.3 s later.
- **Cause:** a leader with fewer than three caught-up voters reports -1 survivable failures, as for a lost segment. `status` waited for elections, but not for this state.
- **Fix:** `status` repeats its collection for up to 3 s, as for an election. If the state lasts, the shard commits nothing, and the problem is "no leader with a quorum".
- **Tests:** `TestStatusWaitsForVotersThatCatchUp`, `TestLaggingVotersAreNotUnreadableData`.
- **Cost:** `status` takes up to 3 s in that state.
- **Not shown:** that this caused the one failure on processes. An election of over 3 s has the same result.
