# SIGTERM did not end a node during a large download

- **Found by:** the S3 tester, a model.
- **How it showed:** The node still ran after 75 s.
- **Cause:** The HTTP server closed the connection as idle, and `connection.Close` waited for the response without a timeout.
- **Fix:** `Shutdown` has its own timeout, closes the remaining sockets, and waits up to 1 s for their requests to be recorded.
- **Test:** `TestShutdownWaitsForDeferredReadUntilTimeout` in `internal/gateway/s3`.
- **Cost:** None.
