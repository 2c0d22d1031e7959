# SIGTERM cut a download at once, and left no audit record

- **Found by:** the access tester, a model.
- **How it showed:** With `Connection: close`, the node stopped after 0.2 s of a large GET.
- **Cause:** The HTTP server stops counting a closing connection while its deferred response is still sent.
- **Fix:** The gateway keeps its own set of connections, which one leaves after its last request is recorded. `Shutdown` waits for that set.
- **Test:** `TestShutdownWaitsForDeferredReadUntilTimeout` in `internal/gateway/s3`.
- **Cost:** None.
