# `credential revoke` exits with 1 after revoking, while half of the nodes are lost or down (open)

- **Found by** the developer of the leases, a model.
- **Cause.** The unreachable half may be running behind a partition, where its nodes renew each other's leases. The error says that they may still accept the credential.
- **Attempt.** Lost nodes were left out of the lease voters, both for a revocation and for a lease. `TestKnownBugLostNodesCountAsLeaseVoters` then passed.
- **Why it failed.** Ten nodes were cut into halves for two minutes. The revocation then succeeded, and two lease times later a node of the other half still had the credential and a lease.
  `TestLostNodesCountAsLeaseVoters` failed too. A true error had become a false success.
- **Not built.** The set may shrink safely once most of the old voters have stored that a node is lost. Heartbeats do not prove that, because a node uses a change of node records before it saves the map.
  It needs a confirmed set of voters in the control group's state, and a second quorum in every poll. `node remove` has the same effect today.
