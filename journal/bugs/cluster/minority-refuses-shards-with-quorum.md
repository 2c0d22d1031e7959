# Without the control group, a minority refuses shards that have a quorum

- **Found by:** the tester of the access fixes, a model.
- **How it showed:** On nine nodes, three members of the control group and two more machines were killed. All 60 reads got 503; the previous release served 33.
- **Cause:** [The credential lease](../access/cut-off-node-honors-revoked-credential.md) (`pollWitnesses` in `internal/cluster/control/credential_lease.go`) needs half of the witnesses. A minority cannot tell dead nodes from a majority that is cut off and revokes a credential.
- **Why it stays:** take two histories. In one, the majority is dead. In the other, it is cut off and acknowledges a revocation, or a [forced recovery](fenced-members-keep-serving.md) and then a delete.
  The minority receives the same messages in both, and must refuse in the second (`TestNodesThatCannotLearnOfRevocationsStopServing`, `TestFencedMembersBehindAPartitionStopServing`). So it refuses in the first.
  A revocation could wait for a quorum of every shard, but a recovery exists for shards that have none.
- **Test:** `TestMinorityWithoutTheControlGroupExplainsItsRefusal`: the error names the cause, and reads resume once half of the nodes run, still without the control group.
