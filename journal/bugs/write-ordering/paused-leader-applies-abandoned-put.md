# A leader whose clock stops applies an abandoned put

- **Found by** the simulation fixer, a model, in one of about 1,000 seeds of `TestRandomFaults`. It was not tried on processes.
- **How it showed:** A put with a hidden close, given up after 217 ms, replaced a later put. The new leader's virtual machine was paused for 410 ms while the put was on its way.
- **Cause:** The gateway had converted the deadline by a reading from before the pause. The leader converted the age that a replica gave for the later put after it, which made that put 410 ms too early.
- **Fix:** After other replicas have lowered a time, the leader samples its peers' clocks. If two show that it has lost time since the deadline, it discards the answers, and so refuses the write.
- **Test:** `TestLeaderClockThatStopsBeforeAHistoryQueryDoesNotHideDelete`.
- **Cost:** One more round trip, of at most 20 ms, for a late write that needs other replicas. A leader with a slow clock refuses such writes.
- **Tried in vain:** Correcting the deadline by the request's age. A request that waits in the paused machine's socket does not show the pause.
- **Not covered:** a pause that no two peers show within 20 ms, or that ends before the leader has sampled them; a bound that another write of the key, with a deadline after the pause, has adopted first. None of these has a test.

## The same mistake for a prefix delete

- **Found by** the writes fixer, a model, who listed every conversion of an age. It was shown in the simulation only.
- **How it showed:** After a pause of 100 ms, an abandoned put restored a tile of a deleted directory. That needed no failover.
- **Cause:** The leader converted the age that the catalog gave for the prefix delete after the pause.
- **Fix:** If that delete, or the start of the catalog's history, seems under a minute before the deadline, the leader samples its peers' clocks as above.
- **Test:** `TestLeaderClockThatStopsBeforeACatalogQueryDoesNotHidePrefixDelete`.
- **Cost:** That round trip, for the late puts of the minute after a prefix delete of their keys or a restart of the catalog's replicas.
- **The limit of a minute** keeps a clock that is slewed back from refusing every late put after a restart. A longer pause has [its own check](long-clock-stop-hides-prefix-delete.md).

A parent's replica that asks its own parent needs no such check. It converts ages to times and back on one clock and keeps none, so a pause only makes the changes seem later.
