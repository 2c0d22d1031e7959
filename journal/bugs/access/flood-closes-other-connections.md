# A flood of connections closed those of other callers (row 52)

- **Found by:** the developer of the connection limits, a model.
- **How it showed:** 4,096 new connections within another caller's handshake closed it.
- **Cause:** the queue of unauthenticated connections evicted its oldest, whoever had filled it.
- **Fix:** it evicts the oldest of the addresses (or IPv6 /64 networks) that have at least the average number.
- **Test:** `TestFloodClosesNoConnectionOfAnotherAddress` in `internal/gateway/s3`.
- **Cost:** a scan past the connections of light addresses for each eviction.
- **Not covered:** callers that the gateway cannot tell apart: those of one address, as behind a TCP proxy, a flood from thousands of addresses, and [bodies](one-address-excludes-its-credential.md) with one credential and one address.
  `TestKnownBugFloodClosesConnectionsOfItsOwnAddress` and `TestKnownBugBodiesExcludeCallersOfTheSameCredential` show two of them. Of more such callers than the limit, one must lose. Evicting a random connection was rejected, by calculation:
  it would spare 37% of the handshakes during 4,096 new connections, but close some under a smaller flood, of which the present order closes none.

Row 51 stays: a crash loses the audit records of its last interval (`TestKnownBugCrashLosesAuditRecords`), and the query shows a gap (`TestQueryOfALostAuditRecordShowsAGap`).
[An attempt](../audit/crash-loses-audit-records.md) to keep them halved the rate of reads.

## No fix exists for callers of one address

Before its first request, a connection has only an address. Take limit + 1 silent connections from one address. The gateway must close one, and its input is the same whichever of them is the honest caller.
So in one of these runs it closes that caller's. The same holds for limit + 1 bodies that progress equally, with one credential and one address. Only a further identity helps, such as a credential for each application.
