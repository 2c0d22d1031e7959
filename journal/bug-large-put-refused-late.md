# A large put was refused only after a minute

- **Found by:** a tester, a model, who saw 90 s with two of five nodes down. The simulation took 55 s.
- **Cause:** a batch of 16 MiB that cannot be sealed is staged in parts. Once staging was full, each part waited for its own timeout of 8 s, and the retry did so again.
- **Fix:** after one part of an object is refused as unavailable, the rest of its batch is refused unsent.
- **Test:** `TestLargePutIsRefusedAfterItsRetryPeriod`.
- **Not covered:** the refusal still takes 37 s: one timeout, the 20 s for which an upload outlasts an outage, and the last attempt. `TestKnownBugLargePutIsRefusedLate` shows it.
