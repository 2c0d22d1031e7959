# A gateway that its own load had saturated was demoted, and served 60% of its capacity

- **Found by:** seed 9 of `TestGatewayServesItsCapacityUnderOverload`, run by a model. 3 of 100 seeds failed.
- **How it showed:** at twice the capacity of its link, a gateway served 487 of 800 puts a second.
- **Cause:** not the limiter, and not its target time for reads, which was the first guess. A busy node is exempt from the slow verdict, but its
  report of its load follows its peers' late probes by up to a heartbeat. In that second it was demoted. Its connections were then reset for 3 s, so it sent its puts
  again, and the large probes of a slow node took a quarter of its link.
- **Fix:** a provisional verdict ends if the node reports such a load within 2 s of the first evidence. The resets end with the verdict.
- **What failed:** skipping the large probes while small ones are late left 3 of 100 seeds failing. A delay of 1 s for every verdict made two cases of `TestSlowNodeIsNamedAndAvoided` fail,
  one of which also failed without it.
- **Cost:** none measured. The gateway is still demoted for about a second.
- **Test:** `TestLateReportOfANodesOwnLoadEndsItsVerdict`.
