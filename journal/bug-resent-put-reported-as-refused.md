# A PUT that nginx resent got 503, although its tile was stored

- **Found by** the clients tester, a model, with nginx's default settings and a gateway that hung and died.
- **Cause.** The copy had an old signature, so the leader took the first copy's change for a later write.
- **Fix.** Four bytes of the request ID are a hash of the signature. Every replica logs them with the change, combined with the content's MD5. A leader that finds them, or whose log
  does not reach back to the signature, answers "possible copy", which is 500. The log format is unchanged, and an earlier gateway never gets that status.
- **Why not 200.** Two calls in one second can have the same bytes, and the second must not succeed without effect.
- **Test.** `TestResentPutIsNotReportedAsRefused`. The original case had 19,987 successes, one 500 and no 503.
- **Cost.** 8 bytes for each logged change. After a split or a leader's restart, a slow signer's refusal can be 500 instead of 503.

## Not covered

- A copy that is refused for overload or an outage. Its gateway has the same input as for a first copy, and may reach no replica. So only a server that never says "no effect" would be right.
- A 412 for a copy's own effect. A second call with the same bytes must get it.
- Bucket changes and the abort of an upload, which were not examined.
