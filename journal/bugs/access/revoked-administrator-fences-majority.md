# A revoked administrator could start a forced recovery on nodes that were cut off

- **Found by:** the developer of the credential lease, a model.
- **How it showed:** four of ten nodes were cut off and missed a revocation. They accepted `recover --yes --abandon-node` for the other six from that credential.
- **Cause:** recovery needs no credential lease, because it is for clusters without a quorum.
- **Fix:** without a lease, `--abandon-node` needs the node secret. Without that flag, a recovery already leaves alone each group whose silent members may be serving.
- **Test:** `TestRevokedAdministratorCannotFenceTheMajority`.
- **Cost:** such a recovery needs `--config` or `--authority`.
- **Not covered:** status, plans, and the recovery of a group that has no quorum on either side. A node cannot tell a missed revocation from the outage that these are for:
  `TestKnownBugCutOffNodeAcceptsARevokedAdministrator`.
