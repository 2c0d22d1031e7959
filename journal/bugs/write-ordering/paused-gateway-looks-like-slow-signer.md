# A held DELETE undid a PUT that had waited at a paused gateway

- **Found by** the history tester, a model, on real processes: 6 of 6 acknowledged tiles were lost, behind a proxy that hid the close.
- **Cause.** A signature's age is measured when the request is read. After the pause both requests had about the same age and date, so the leader took them for consecutive writes of one slow clock.
- **Fix.** A write that may have waited unread for over 150 ms is not taken for one of a slow clock, except by a request of the same connection that has waited too.
- **Test.** `TestOldSignatureDoesNotUndoPutAtAPausedGateway`.
- **Cost.** After such a wait, a slow signer's next write of the key gets one 503.
- **A regression.** The first fix had no exception. Its tester, a model, found that pipelined writes of one key then all failed once their signatures were 1.1 s old: 513 of 3,000 succeeded.
  `TestPipelinedWritesWithOldSignaturesSucceed` fails without the exception, which is that tester's patch.
- **Open.** The exception admits a held request that a proxy pipelines behind the later one: `TestKnownBugPipelinedOldSignatureUndoesPutAtAPausedGateway`, which is expected to fail. It was not tried on processes.
