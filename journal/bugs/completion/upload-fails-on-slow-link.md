# `upload` failed on a slow link, and after one stalled part

**Found by** a tester (a model), on unchanged binaries.

**How it showed.** Four files of 32 MiB failed over 3 Mbit/s, with 400 `RequestTimeout`. So did one part that stalled for 40 s.

**Cause.** Four files sent four parts each, so each request fell below the gateway's minimum rate. Only archives retried that code.

**Fix.** Parts and archives share four slots. `isRetryable` classifies the codes of a damaged or stalled body, for every request.
After such a failure, large bodies go one at a time until one has reached 1 MiB/s.

**What failed.** Four slots and retries alone: the case still failed after 318 s, with a part that had timed out repeatedly.

**Cost.** At most 4 parts are in flight, not 16, which can be slower on a long link with large files. That was not measured.

**Tests.** `TestPartsShareTheLinkAndAreRetried`, `TestBodiesAreSentAloneWhileTheLinkIsSlow`.
