# A held DELETE undid a PUT that had waited without being late

- **Found by** a fixer, a model, on processes: once in 53,574 abandoned writes under random faults.
- **Showed as** lost tiles. A proxy held DELETEs for 3 s, while later PUTs waited for 2.5 s at a paused gateway: 3 of 10 were lost on e5ba713, 10 of 10 on 05024d1, and none with the fix.
- **Cause.** Both signatures had about the same age, as those of one slow clock do. [The earlier fix](paused-gateway-looks-like-slow-signer.md) recognized a wait only in a late write,
  and a write is not late if its gateway has a fence from before the pause. The age that a leader adds in `correctSignatureAge` was never taken for a wait either.
- **Fix.** The gateway reports the wait itself, as `Timing.MayHaveWaited`. Two ages must agree both with and without the leader's correction.
- **Test.** `TestOldSignatureDoesNotUndoPutThatWaitedWithACachedFence`.
- **Cost.** After such a wait, a slow signer's next write of the key gets one 503. So can its writes through two gateways whose wall clocks differ. A logged change has 8 more bytes.
