# A PUT with an old signature undid a DELETE that the leader had forgotten (A12, rows 1 and 2)

- **Found by** the history and S3 testers, models, after a split. The documents listed the other triggers as limits.
- **Showed as** deleted tiles that returned when a proxy delivered PUTs that it had held.
- **Cause.** The check took missing history for an unchanged key: in a split's child, after a restart or a snapshot, and after 131,072 keys. It also took three things for
  proof of a slow clock: an age above 60 s, a retry of the same age, and a later write with an earlier date.
- **Fix.** Any old signature needs the complete history since its date from some replica, as a late write does. An earlier date counts only if the two ages agree.
- **Tests.** `TestOldSignatureDoesNotUndoDelete`, `...BeforeSplit`, `...InSnapshot`, `...BySlowClock`, `TestEquallyDelayedRetryDoesNotUndoDelete`.
- **Cost.** A slow signer cannot overwrite another caller's write until its own clock has passed that write. The gateway [holds the 503 that long](slow-signer-refused-after-own-request.md).
