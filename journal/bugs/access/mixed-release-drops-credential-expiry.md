# During an upgrade, `--expires` made a credential that never expired

- **Found by:** the fleet tester, a model.
- **How it showed:** With a version 1 control leader, the command succeeded, and the credential had no expiry, rate, owner or token limit.
- **Cause:** Only the leader checked the feature level, and version 1 ignores unknown fields.
- **Fix:** The command and the node that forwards it also check the level, on a linearizable map. A level never falls.
- **Test:** `TestRestrictedCredentialIsNotSentToLevel1Cluster` in `internal/cluster/control`.
- **Cost:** Two further reads of the map for such a credential.
