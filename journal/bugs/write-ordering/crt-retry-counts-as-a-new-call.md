# The retry of boto3's CRT client undid a later write

- **Found by** the clients tester, a model: 4 of 8 uploads with a lost response replaced a later put, or brought a deleted tile back.
- **Cause.** botocore builds the request once, and the CRT signs it again for each attempt. Each has the call's ID and `attempt=1`, and a first attempt with a later signature counted as a new call, because forked processes repeat IDs.
- **Fix.** Each request of that client with an ID counts as a possible retry.
- **Test.** `checkCRTRetry`. The tester's script then lost 0 of 8.
- **The first version refused new calls.** A tester, a model, showed that 3 of 12,000 failed on a busy shard: a possible retry is refused if its ID collides with a fingerprint of 32 bits.
  These requests now skip the fingerprints, like first attempts (`TestSDKRetryWithAForgottenResultUndoesNothing`). The tester's script then failed 0 of 24,000.
- **Cost.** One more query for each large put or part. A retry of this client is recognized only by the detailed history: 20 minutes, or 262,144 writes of the shard (`TestKnownBugCRTRetryAfterTheDetailedHistoryUndoesADelete`).
