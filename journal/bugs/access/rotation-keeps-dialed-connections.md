# A rotation left connections to the locked-out node open

- **Found by:** the access tester, a model.
- **How it showed:** After the last step, that node still received map deltas, with a new admin secret.
- **Cause:** `SetNodeSecrets` closed only accepted connections.
- **Fix:** A dialed connection has its secret from its creation on, and is closed when that is dropped.
- **Test:** `TestRotationClosesDialedConnections` in `internal/transport/rpc`.
- **Cost:** None.
