# Without the control group, a minority refuses shards that have a quorum

- **Found by:** the tester of the access fixes, a model.
- **How it showed:** On nine nodes, three members of the control group and two more machines were killed. All 60 reads got 503; the previous release served 33.
- **Cause:** [The credential lease](bug-cut-off-node-honors-revoked-credential.md) (`pollWitnesses` in `internal/control/credential_lease.go`) needs half of the witnesses. A minority cannot tell dead nodes from a majority that is cut off and revokes a credential.
- **Fix:** None; this is the lease's cost, and the bug that the lease fixed was worse. To avoid it, a revocation would have to be committed in every shard, and fail while any has no quorum. That was not tried.
- **Test:** `TestKnownBugMinorityRefusesShardWithQuorum` in `internal/simtest`, which is expected to fail.
