# A version 1 node that missed the finalization honored revoked credentials

- **Found by:** the fleet tester, a model.
- **How it showed:** 30 s after a revocation, the credential read and deleted a tile through that node.
- **Cause:** Version 1 only warns about a map of format 2, so it kept its cached credentials. Leaders cannot tell its gateway's reads from others.
- **Fix:** Any upgraded node answers its heartbeat with a delta of format 1 that has no credentials, and its own record as draining. A removed node exits, and another denies every request and is not ready. After its upgrade, the node discards that cache and fetches the map.
- **Test:** `TestFirstReleaseNodeLosesCredentialsAfterFinalization` in `internal/cluster/control`.
- **Cost:** None. The node can still serve between its start and its first heartbeat.
- **Failed attempt:** The cache first looked for the lockout after it had applied its files. After a forced recovery that failed earlier, and the upgraded node did not start.
