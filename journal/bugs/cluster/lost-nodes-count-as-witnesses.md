# Lost nodes count as unreachable witnesses

- **Found by:** the tester of the access fixes, a model.
- **How it showed:** Three of ten nodes were lost and repaired in turn, and not removed. With `health` `ok`, two more failed. `credential revoke` revoked the key, but exited with 1: "only 5 of 10 sampled nodes confirm it". The previous release exits with 0.
- **Cause:** `listWitnesses` in `internal/cluster/control/credential_lease.go` leaves out only removed nodes.
- **Why it stays:** the five nodes that answer cannot tell this history from one in which the other five run behind a partition. Those then are half of the witnesses, renew each other's leases, and accept
  the key without end. `TestLostNodesCountAsWitnesses` shows that, so a success would be a wrong answer.
- **Fix:** the error names `node remove`, by which an operator asserts what no node can observe (`TestRevocationIsConfirmedOnceLostNodesAreRemoved`).
- **Not tried:** another lease, whose witness set changes with the consent of most of the old one. The proof holds only for the present lease, on which [`recover`](fenced-members-keep-serving.md) relies too.
- **Open:** since another lease could confirm that revocation, `TestKnownBugLostNodesCountAsWitnesses` stays, expected to fail.
