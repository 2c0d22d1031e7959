# Lost nodes count as unreachable witnesses

- **Found by:** the tester of the access fixes, a model.
- **How it showed:** Three of ten nodes were lost and repaired in turn, and not removed. With `health` `ok`, two more failed. `credential revoke` revoked the key, but exited with 1: "only 5 of 10 sampled nodes confirm it". The previous release exits with 0.
- **Cause:** `listWitnesses` in `internal/control/credential_lease.go` leaves out only removed nodes.
- **Fix:** None; the bug is open, and `node remove` avoids it. Leaving out lost nodes was rejected without a trial: a cut-off half becomes lost in the control group's map but not in its own, so it would keep its lease while the revocation succeeds. A fix needs a witness set that changes only with the consent of most of the old one.
- **Test:** `TestKnownBugLostNodesCountAsWitnesses` in `internal/simtest`, which is expected to fail.
