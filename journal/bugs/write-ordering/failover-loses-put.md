# A PUT was acknowledged and dropped in a failover (A1)

- **Found by** the history tester, a model.
- **Showed as** 200 for a PUT, and the previous content on the next GET. The leader was paused while the gateway probed the caller.
- **Cause.** The router chose a leader, waited for the probe, and then converted times with the cached clock of a *later* leader. The old leader took the
  PUT for older than the key's last write, and acknowledged it as superseded, without a commit.
- **Fix.** A reading must be of the fence's term, and a leader ignores the times that come with another term's fence. And [no clock supersedes a write](stopped-leader-clock-loses-put.md).
- **Test.** `TestPutAtDeposedLeaderIsNotDropped`. The simulation had missed the bug because all its processes shared one monotonic clock. Each node's now starts at 0.
- **Cost.** None of its own.
