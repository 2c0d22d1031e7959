# A large batch was refused because of its own requests

- **Found by:** the clients tester, a model.
- **How it showed:** a `DeleteBatch` of 600,000 keys on an idle cluster returned `ErrOverloaded` for up to 114,000.
- **Cause:** each request waited a fixed half timeout for the shard's window, whatever the progress of those before it.
- **Fix:** in a dialed client, a batch keeps its position in the queue until a request to the shard times out. Gateways and single writes still shed load.
- **Test:** `TestLargeBatchWaitsForItsOwnRequests`.
- **Cost:** a batch behind a stuck request is refused after that request has timed out, not after half a timeout.
