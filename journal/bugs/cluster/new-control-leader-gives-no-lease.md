# A node that started under a new control leader refused requests

- **Found by:** the fixer of the redundancy bugs, a model, with `test/upgrade`.
- **Showed as:** 503 "cannot check for revoked credentials" for up to a second, in a rolling restart that included the control leader.
- **Cause:** [a leader in a minority renews no lease](fenced-members-keep-serving.md), and a new leader is in one until half of the nodes have sent a heartbeat. The first poll of the witnesses came after 1 s.
- **Fix:** a node without a lease whose refresh gets such an answer asks the witnesses at once, and waits for the lease. If most witnesses are lost, it comes with the heartbeats.
- **Test:** `TestRefreshUnderANewControlLeaderYieldsALease`.
- **Go clients** cause no refresh, so a restarted shard leader still refused them for 0.7 s while the health was ok. The tester of the fixes for late writes, a model, traced that. A second heartbeat that gives
  no first lease now starts the poll too, after 0.1 s (`TestHealthyClusterHasLeasesAfterARestart`).
- **Cost:** in a real minority, a refresh takes up to 1.2 s more.
