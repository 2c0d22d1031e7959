# A leader whose clock stops applies an abandoned put

- **Found by** the simulation fixer, a model, in one of about 1,000 seeds of `TestRandomFaults`. It was not tried on processes.
- **How it showed:** A put with a hidden close, given up after 217 ms, replaced a later put. The new leader's virtual machine was paused for 410 ms while the put was on its way.
- **Cause:** The gateway had converted the deadline by a reading from before the pause. The leader converted the age that a replica gave for the later put after it, which made that put 410 ms too early.
- **Fix:** After other replicas have lowered a time, the leader samples its peers' clocks. If two show that it has lost time since the deadline, it discards the answers, and so refuses the write.
- **Test:** `TestLeaderClockThatStopsBeforeAHistoryQueryDoesNotHideDelete`.
- **Cost:** One more round trip, of at most 20 ms, for a late write that needs other replicas. A leader with a slow clock refuses such writes.
- **Tried in vain:** Correcting the deadline by the request's age. A request that waits in the paused machine's socket does not show the pause.
- **Not covered:** a pause that no two peers show within 20 ms, or that ends before the leader has sampled them; a pause of a parent's replica while it asks its own parent; a bound that another write of the key, with a deadline after the pause, has adopted first. None of these has a test.
