# A replica with a lost committed entry kept its shard degraded

- **Found by:** a model that read the code. It needs an [old copy](../../../docs/limits.md#old-copies-of-a-machine) that nothing detects, while two other replicas are down.
- **Cause:** Raft acknowledges a follower's committed index without comparing its term, and the follower then rejects every later append. In the simulation, the two exchange those messages without end.
- **Fix:** a follower drops an append that contradicts a committed entry, and logs an error. If that leader has committed an entry of its own term and still leads 10 s later, the node sets its state aside and rejoins.
- **Why it waits:** the returning node may also expose the old copy, which then sets itself aside. Doing both at once could take the quorum of every other group on those nodes.
- **Not covered:** two histories in the same term look equal. The lost entries are not merged: they go with the set-aside state.
- **Test:** `TestReplicasWithLostCommittedEntriesRejoin`. Without the fix it did not end within 10 minutes.
