# A pause of 2.6 s refused cold reads without a retry

- **Found by** a tester, a model, as a regression of e9834364.
- **Showed** when all five nodes were paused under 512 connections: up to 147 gets were refused, with half of their timeout left.
- **Cause:** the leader counted the pause as queue time and refused the read. The router expected a retry to wait as long, and so made none.
- **Fix:** the router makes that prediction only from the second consecutive refusal. A cap of the prediction at 2 s would have covered only pauses under 3 s.
- **Test:** `TestReadThatIsRefusedAfterAPauseIsRetried`. `TestRefusedReadIsNotRetriedPastItsTimeout` is unchanged.
- **Rerun:** five pauses of the tester's script refused 0, 42, 0, 64 and 21 gets without the fix, and none with it.
- **Cost:** where a leader's queue really exceeds half of the timeout, a read gets one retry that can time out. That was not measured.
