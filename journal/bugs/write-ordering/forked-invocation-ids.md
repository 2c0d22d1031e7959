# Writes of forked pyarrow workers were acknowledged without effect

- **Found by** a tester, a model, with pyarrow and `fork`. A regression of version 3: version 2.1 was right.
- **Cause.** The C++ SDK draws `amz-sdk-invocation-id` from a generator that a fork copies. The leader answered any known ID with its first result, even for `attempt=1`.
- **Fix.** Two rules. For any SDK, the history stores the date of the signature, and a first attempt with a later date is a new call.
  That is not enough for a client that is known to repeat IDs: two workers can sign in one second, and a worker's own retry finds its sibling's record.
  Such a client (C++, Rust) therefore gets a [request digest](retry-without-an-id.md) instead of an ID, which can stop a write but never answer it. Its bucket changes and uploads get random IDs.
- **Rejected.** Deriving the record's date from its `ModifiedAt` and the signature's age needs no stored byte, but a gateway's fast clock would turn a proxy's copy into a new call.
  Answering 500 to an equal first attempt only moves the wrong answer to the SDK's second attempt.
- **What failed.** Every `attempt=1` of such a client first counted as a new call. With the real pyarrow, a lost response then deleted a later tile: libcurl resends the same bytes when a reused connection dies.
  An equal signature is now in doubt until the first gateway confirms its response.
- **Cost.** 4 bytes for each write of an SDK. A true retry of pyarrow whose key has changed gets 500 instead of its first result.
- **Not covered.** An unknown SDK that repeats IDs, if it does so within one second, in a retry, or in a change of a bucket. Level 2 stores no date.
- **Tests.** `TestFirstAttemptWithARepeatedIDIsANewCall`, `checkForkedCalls`, and `test/clients/check_retries.py`.
