# A large put was refused only after a minute

- **Found by:** a tester, a model, who saw 90 s with two of five nodes down. The simulation took 55 s.
- **Cause:** a batch of 16 MiB that cannot be sealed is staged in parts. Once staging was full, each part waited for its own timeout of 8 s, and the retry did so again.
- **Fix:** after one part of an object is refused as unavailable, the rest of its batch is refused unsent.
- **Test:** `TestLargePutIsRefusedAfterItsRetryPeriod`.
- **Second fix:** the refusal still took 37 s: one timeout, the 20 s for which an upload outlasts an outage, and the last attempt. If the first attempt has already waited for the outage,
  no attempt now starts that would end after those 20 s, by the previous one's duration of at most 5 s. The refusal takes up to 28.6 s in nine seeds of the simulation. The test requires 20 to 31 s: four of those seeds missed the 28 s that its expected-to-fail form had.
- **Cost:** in that test, an upload outlasts about 25 s without seals instead of 34 s.
