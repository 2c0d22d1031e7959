# The retry of boto3's CRT client undid a later write

- **Found by** the clients tester, a model: 4 of 8 uploads with a lost response replaced a later put, or brought a deleted tile back.
- **Cause.** botocore builds the request once, and the CRT signs it again for each attempt. Each has the call's ID and `attempt=1`, and a first attempt with a later signature counted as a new call, because forked processes repeat IDs.
- **Fix.** Each request of that client with an ID counts as a possible retry.
- **Test.** `checkCRTRetry`. The tester's script then lost 0 of 8.
- **Cost.** One more query for each large put or part. A first attempt gets 500 if its ID collides with a fingerprint of 32 bits, or if its shard has had 8 million writes in 15 minutes.
