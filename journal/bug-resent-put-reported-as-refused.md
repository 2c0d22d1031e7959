# A PUT that nginx resent got 503, although its tile was stored

- **Found by** the clients tester, a model, with nginx's default settings and a gateway that hung and died.
- **Cause.** The copy had an old signature, so the leader took the first copy's change for a later write.
- **Fix.** Four bytes of the request ID are a hash of the signature. Every replica logs them with the change, combined with the content's MD5. A leader that finds them, or whose log
  does not reach back to the signature, answers "possible copy", which is 500. The log format is unchanged, and an earlier gateway never gets that status.
- **Why not 200.** Two calls in one second can have the same bytes, and the second must not succeed without effect.
- **Test.** `TestResentPutIsNotReportedAsRefused`. The original case had 19,987 successes, one 500 and no 503.
- **Cost.** 8 bytes for each logged change. After a split or a leader's restart, a slow signer's refusal can be 500 instead of 503.

## A 412 for the first copy's effect

A conditional write with a signature over 1.1 s old now gets 500 if the leader's log has the same change under the same signature (`TestLateCopyOfAConditionalPutDoesNotFailItsCondition`).
Cost: a signer with a slow clock that makes one conditional put twice in a second gets 500 for the second.

## A 412 from the gateway

- **Found by** the tester of that fix, a model: a late copy with `If-Match`, or of a large object, still got 412, because the gateway checks those conditions itself.
- **Fix.** With an old signature, the gateway leaves a different MD5 to the leader. For a large object it does so only if the stored one has the same size and is at most 2 s older than the signature.
- **Tests.** `TestIfMatchWithAnOldSignatureIsLeftToTheShard`, `TestLateCopyOfAConditionalLargePutDoesNotFailItsCondition`.
- **Cost.** Such a large copy is sealed before it is refused. A slow signer's stale `If-Match` is treated like its other conditions, so it can get 503 before its retry gets 412.

## A 503 for a bucket change

- **Fix.** A bucket request has the signature's hash in an optional field, and the control leader logs it beside the subjects. If the fence is stale, and the log has the hash or starts after the fence, a request with an old signature gets 500.
- **Test.** `TestLateCopyOfABucketChangeIsNotReportedAsRefused`.

## No fix exists within 1.1 s

A signature has the time in whole seconds and no nonce, so two calls in one second can have the same bytes. Take two runs. In A, a caller puts, deletes and puts again. In B, it puts once, another deletes, and a proxy
resends the put. The servers get the same bytes at the same times. A must store the tile, so B does (`TestKnownBugImmediateCopyOfAPutIsAppliedAgain`). Without the delete and with `If-None-Match`, A must get 412, so B does
(`TestKnownBugImmediateCopyOfAConditionalPutFailsItsCondition`).

A gateway that is overloaded or reaches no leader has the same input for a second copy as for a first. Only one that never says "no effect" would be right (`TestKnownBugCopyOfAPutIsRefusedDuringAnOutage`).

## Not covered

- A late copy gets 412 if the leader's log has lost the first, as after a restart. The alternative is 500 for the failed conditions of every slow signer on a busy shard.
- A resent abort gets 404 `NoSuchUpload` and has no effect (from reading).
- A late copy still gets 412 for a large object if its signer's clock is over 2 s ahead, and for the ETags of `DeleteObjects`. One of a creation or a deletion gets 409 or 404, which describes the present state.
