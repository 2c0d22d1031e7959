# `health` ignored the credential leases

- **Found by:** the testers of the recovery fixes, models, by reading.
- **How it showed:** with 3 of 13 nodes left, which were a quorum of the control group and of the only shard, every client was refused. The health was `degraded`, which means that every shard serves, and no problem named the cause.
- **Cause:** a node's report did not have its lease.
- **Fix:** it has. A node without a lease makes the health `degraded`, and a shard's leader without one `unavailable`. `status` waits up to 3 s for a new leader's first lease.
- **Tests:** `TestHealthIsUnavailableWhileNoNodeHasALease`, and two cases of `TestHealth`.
- **Cost:** `status` takes 3 s in that state. Nodes of an earlier release report no lease, and count as having one.
