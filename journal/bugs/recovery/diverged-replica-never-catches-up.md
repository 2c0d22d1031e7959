# A replica with a lost committed entry keeps its shard degraded (open)

- **Found by:** a model that read the code. It needs an [old copy](../../../docs/limits.md#old-copies-of-a-machine) that nothing detects, while two other replicas are down.
- **Cause:** Raft acknowledges a follower's committed index without comparing its term, and the follower then rejects every later append. In the simulation, the two exchanged those messages without end.
- **Failed attempt (b2c4925e):** the follower set its node's state aside if that leader had committed an entry of its own term, and still led 10 s later.
  Another model ran it on five processes. In two of three runs, both returning nodes and the old copy set themselves aside, and with them the only copies of 40 acknowledged puts.
  The leader counts diverged followers as live, so it does not step down when the old copy leaves.
- **Why no stricter condition:** even a quorum that provably commits without the follower descends from an old copy. The follower's state is the only one with the lost writes,
  and the node's other shards are intact. To discard it is the operator's decision.
- **What stays:** the follower drops an append that contradicts a committed entry, and logs an error once in each term. It never sets its state aside for that.
- **Rerun on processes (twice):** only the old copy was set aside, and two of four shards were unavailable, as before the attempt. In the second run, `recover` with both returned nodes stopped brought the health to `ok`. The 40 puts were lost.
- **Not covered:** two histories in the same term look equal. `recover` counts a running diverged replica towards a quorum, so its node must be stopped first.
- **Tests:** `TestReplicaWithLostCommittedEntriesKeepsItsState`, and the expected failure `TestReplicaWithLostCommittedEntriesRejoins`.
- **Last session (read, not built):** moving the shard's placement off that node also destroys the replica, and with it the only copy of the lost writes. No design was found that rejoins it and keeps them, short of setting one replica aside, which the shared journal and index store do not support.
