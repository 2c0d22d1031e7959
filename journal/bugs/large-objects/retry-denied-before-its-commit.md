# The retry of a stored large object or part got 403 or 404

- **Found by** a tester, a model: a large put reached the quota, and its retry was denied for that.
- **Cause.** Only the commit and failed conditions consulted the write history. Quotas, holds, retentions, full disks, closed uploads and deleted sources fail earlier.
- **Fix.** `Client.commitOnce` wraps large puts and parts. It asks the history before a retry stores a piece, and again after any definite error. The gateway does so for every 4xx of a copy or a completion.
  A leader also reviews the denial of a request without an ID.
- **Cost.** One empty write for each such retry or failure. An applied retry no longer seals its content again.
- **Not covered.** A retry whose credential has been revoked, or whose bucket has been deleted, gets that error.
- **Test.** `checkRetriesAfterLaterRefusals`.
