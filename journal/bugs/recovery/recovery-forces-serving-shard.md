# One broken link made `recover` force a serving shard

- **Found by:** the fleet tester, a model.
- **Showed as:** the live leader was fenced, and 14 of 46 readable tiles were lost.
- **Cause:** a node that did not answer the coordinator counted as stopped.
- **Fix:** every node probes the silent ones during the survey. If any reaches one, it becomes the coordinator. If it has a broken link too, the command refuses.
- **Test:** `TestRecoveryLeavesAShardWhoseLeaderAnswersOnlyOtherNodes`.
- **Cost:** two more surveys for each plan. A node that answers probes but hangs in the survey must be stopped first.
