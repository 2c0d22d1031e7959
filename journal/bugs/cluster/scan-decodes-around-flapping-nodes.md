# A scan timed out while two working nodes were demoted

- **Found by:** `TestDisturbedUploadsStayWithinTheWriteBudget`, after the change feed had redrawn its schedule.
- **How it showed:** a batch of 16,000 gets on five nodes took over 5 s, and was refused. It takes 2.2 to 2.5 s otherwise.
- **Cause:** the test's pauses had made two nodes flapping. Their chunks were decoded, so the other three disks read 120 MB each instead of 48 MB.
- **Fix:** a bulk fetch of 32 KiB or more reads from a flapping node that is up, and hedges as for any other. The batch took 2.8 s, in a redrawn schedule.
- **Test:** `TestOnlyLongBulkFetchesReadFromAFlappingNode`.
- **Cost:** a scan waits for one hedge delay at the start of each outage. The first fix included short reads. A single read without neighbors is a bulk one, and the p99 of those rose from 18 to 70 ms in half of the schedules of `TestFlappingNodeIsNamedWithAnySchedule`.
