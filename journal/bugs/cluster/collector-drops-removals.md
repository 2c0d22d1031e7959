# A mass delete of large objects left their pieces past the reclaim time

- **Found by:** the stress tester, a model.
- **Showed as:** a quarter of the bytes of 10,000 deleted objects stayed for over 5 T.
- **Cause:** the collector dropped removals beyond its queue of 4,096, and the pause between sweeps had no limit.
- **Fix:** the collector keeps the common prefix of such removals for each bucket, and sweeps it. The pause between sweeps, and between lifecycle rounds, is at most T/2.
- **Test:** `TestCollectorFreesThePiecesOfRemovalsBeyondItsQueue`. A first test that deleted 5,500 objects passed without the fix: the simulated collector keeps up.
- **Cost:** with a short T, sweeps can take over 5% of the control leader's time.
