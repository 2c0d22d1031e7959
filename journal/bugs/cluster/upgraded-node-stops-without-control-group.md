# An upgraded node stopped serving while the control group was down

- **Found by:** the tester of the access fixes, a model.
- **How it showed:** Two of ten version 1 nodes were upgraded, and three members of the control group killed. An upgraded gateway refused all 60 reads, while one of version 1 served the 45 whose shards had a quorum.
- **Cause:** [The credential lease](../access/cut-off-node-honors-revoked-credential.md): `pollWitnesses` in `internal/cluster/control/credential_lease.go` used a method that version 1 lacks.
- **Fix:** At level 1, such a witness gets an empty push, which returns its map's version. It counts unless that is newer than the asker's.
- **Test:** `TestFirstReleaseWitnessRenewsLeaseUnlessItsMapIsNewer` in `internal/cluster/control`.
- **Cost:** A version 1 witness with a newer map does not count, since its changes cannot be fetched.
