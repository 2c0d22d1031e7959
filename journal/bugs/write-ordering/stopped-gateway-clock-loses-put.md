# After a pause of its virtual machine, a gateway's writes were dropped (A3)

- **Found by** the history tester, a model.
- **Showed as** 200 or 204 without effect, for writes through a gateway whose machine had been paused for 5 s.
- **Cause.** The router kept a reading of the leader's clock from before the pause, because its round trip was shorter. New writes were dated 5 s early.
- **Fix.** [No clock supersedes a write](stopped-leader-clock-loses-put.md). A write that may be abandoned uses only readings that it takes after it has its
  fence, a contradicted reading leaves the cache, and the leader dates other writes by their age alone.
- **Test.** `TestPutAfterPauseOfGatewayClockIsStored`.
- **Cost.** One to three round trips to the leader for each fence of such a write.
