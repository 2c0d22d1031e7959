# A test of the compaction scheduler could wait for ever

- **Found by:** a CI run at a load average of about 100. `TestCompactEndsWhileItsCompactionWaitsForTheScheduler` reached the limit of 10 minutes.
- **Cause:** the test, not the product. It suspended the scheduler just after a flush, while the monitor could still hold a grant. Returning that grant ran the compaction
  that the test expected to find waiting. With 20 ms added to the grant and 100 ms to the test's poll, it hung in 10 of 10 runs.
- **Fix:** `suspendCompactions` waits for the end of the monitor's round, before the first flush. Two other tests that suspend the scheduler use it too.
  With the same delays, none of 10 runs hangs. No assertion or limit has changed, and the test still panics without [its fix](../space/canceled-index-compaction-panics.md).
