# A resumed gateway refused a cached credential

- **Found by:** the tester of the access fixes, a model.
- **How it showed:** With the control group down, a gateway was paused for 11 s. It answered all 60 waiting reads with 503; the previous release served 45.
- **Cause:** `findCredential` in `internal/gateway/s3/access.go` refreshes the map after the end of [the credential lease](../access/cut-off-node-honors-revoked-credential.md). If that failed, it reported the key as not cached, although the witnesses had renewed the lease meanwhile.
- **Fix:** It reads the cache again after a failed refresh. It also checks the lease before it reads the map, so that a renewal cannot validate an older map.
- **Test:** `TestLeaseRenewedDuringFailedRefreshAcceptsCachedCredential` in `internal/gateway/s3`.
- **Cost:** Those requests still wait for the refresh to fail.
