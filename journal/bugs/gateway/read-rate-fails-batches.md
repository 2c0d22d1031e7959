# A read rate failed batch reads, and let them exceed it

- **Found by:** the clients tester and the access tester, both models.
- **How it showed:** the 8-worker loader read nothing, `export` left out most files, and one `GetBatch` got 1,024 tiles at a rate of 100.
- **Cause:** a leader granted a request of any size, and the debt outlasted the 5 s for which other requests were retried.
- **Fix:** a leader grants a tenth of a second's rate and defers the other keys. A batch asks for `StatusRateLimited`, and waits outside the shard's window without a timeout.
- **Test:** `TestConcurrentLargeBatchesAreSlowedToTheReadRate`.
- **Cost:** more requests for a batch under a low rate. Only the caller's context bounds the wait.
