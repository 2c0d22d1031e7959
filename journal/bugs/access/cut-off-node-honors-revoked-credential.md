# A node that could not learn of a revocation honored the credential indefinitely

- **Found by:** the project's developers, who had documented it as a limit.
- **How it showed:** A gateway that was cut off from the control group, or whose SSD hung, kept accepting a revoked credential.
- **Cause:** Nothing limited the age of the cached map.
- **Fix:** A node serves data only for 10 s after an answer of the control leader, or of half of up to 15 witness nodes, whose revocations it installs. `credential revoke` succeeds only once more than half of the witnesses have the change, so the two sets overlap. A lease from the leader alone was rejected: the loss of the control quorum would then stop the whole cluster.
- **Test:** `internal/testing/simtest/credential_lease_test.go`, and `TestGatewayWithStaleCredentialsRefusesRequests` in `internal/gateway/s3`.
- **Cost:** While the control group is down, nothing as long as half of the witnesses answer. A node that reaches fewer refuses reads and writes after 10 s, even of shards with a quorum. Version 1 nodes do not count as answering. Status and recovery commands need no lease, so such a node still accepts a revoked administrator for them.
