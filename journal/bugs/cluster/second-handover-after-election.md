# A failover took three terms, and a waiting put was refused

- **Found by** `TestPutThatPrecedesATermIsSupersededInIt`, seed 0, at e8b96d24.
- **Symptom.** A put that had waited for a paused leader got 503, although an overwrite could have superseded it.
- **Cause.** The winner of the election chose its handover target in the instant that it began to serve. The best successor's first acknowledgement was still on its way, so it chose the second best,
  which handed over again 200 ms later. The overwrite committed in the middle term, and a leader remembers only its own term's overwrites. The clock samples had no part in it.
- **Fix.** The target is chosen again at each poll, until proposals are blocked.
- **Test.** `TestWinnerOfAnElectionHandsOverOnlyOnce`.
- **Left.** A handover between the overwrite and the late put still gives that 503, which SDKs retry.
