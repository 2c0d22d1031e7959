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

## The gateway's remaining 412s

- **Found by** the fixers, models, by reading: a large object whose signer's clock was over 2 s ahead or that had been replaced, the ETags of `DeleteObjects`, and the conditions of a copy's source.
- **Fix.** The guess by size and date is gone. The gateway sends a put that cannot succeed, with the MD5 that the first copy would have logged, and the leader answers 412 or "possible copy". `DeleteObjects` leaves a different MD5 to the leader.
- **Tests.** `TestLateCopyOfALargePutIsDetectedWithAnyClockAndSuccessor`, `TestShardDecidesTheFailedConditionsOfAnSDKCall`.
- **Cost.** One empty write. A large late copy is read for its MD5, but no longer sealed.

## Within 1.1 s, from an AWS SDK

- **Found by** the lead, a model: the proof below needs requests without a nonce, but the SDKs send `amz-sdk-invocation-id`.
- **Fix.** That header and `amz-sdk-request`, which numbers the attempts, go into the hash of a put, a copy or a delete. A leader that has logged the hash answers 500, as for a ticket.
- **Tests.** `TestImmediateCopyWithANonceIsDetected`, `TestConcurrentCopiesWithANonceDoNotFailTheirCondition`, `TestOnlyCopiesOfOneAttemptHaveTheSameHash`.
- **Cost.** Such a copy gets 500 where it got 200, and the SDK retries. Each write of an SDK scans the shard's unfinished writes and keeps the leader's log indexed, and its failed `If-Match` goes to the leader.
- **Rejected.** The same for the SDK's own retry. With 500, a lost response would fail the whole call. With 200, a collision of 32 bits would acknowledge a write without effect.
- **Two gaps,** found by the history tester, a model: a `CopyObject` whose source had changed, and a split between the copies. Replicas now also log the hash without the MD5, in 8 more bytes. A leader
  whose log lacks the last 1.1 s asks its peers and its parent, and answers 500 if the key has changed in that time, even by another call. Tests: `TestCopyWithANonceIsDetectedWithOtherContent`, `TestCopyWithANonceIsDetectedAfterASplit`.
- **A regression,** found by the tester of that fix, a model: the child also counted its own writes, so 233 of 522 `DeleteObjects` failed around splits. It has compared their hashes, and now ignores them: 6 of 491.
- **Not covered.** Presigned requests, tar uploads, bucket changes, and a `DeleteObjects` that repeats a key.

## No fix exists within 1.1 s without a nonce

A signature has the time in whole seconds, so two calls in one second can have the same bytes. Take two runs. In A, a caller puts, deletes and puts again. In B, it puts once, another deletes, and a proxy
resends the put. The servers get the same bytes at the same times. A must store the tile, so B does (`TestKnownBugImmediateCopyOfAPutIsAppliedAgain`). Without the delete and with `If-None-Match`, A must get 412, so B does
(`TestKnownBugImmediateCopyOfAConditionalPutFailsItsCondition`).

A gateway that is overloaded or reaches no leader has the same input for a second copy as for a first. Only one that never says "no effect" would be right (`TestKnownBugCopyOfAPutIsRefusedDuringAnOutage`).

## Not covered

- A late copy gets 412 if the leader's log has lost the first, as after a restart. The alternative is 500 for the failed conditions of every slow signer on a busy shard.
  `TestKnownBugCopyOfAForgottenConditionalPutFailsItsCondition` is expected to fail: 3,072 writes in 3 minutes replace the log. A restart alone did not show it in the simulation.
- A resent abort gets 404 `NoSuchUpload` and has no effect (from reading).
- Without a nonce, a second `CopyObject` gets 412 for its source if its target has changed again: the gateway lacks the first one's MD5. That case of `test_late_copy_of_copy_object_is_not_refused_after_its_key_has_changed` is expected to fail.
- A late copy of a creation or a deletion gets 409 or 404, which describes the present state.
