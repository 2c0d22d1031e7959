# Large copies could evict each other

- **Found by:** the connectors tester, a model, by reading.
- **Showed as:** in the test, a copy held 32 MiB of the gateway's memory while it waited for 20 MiB more.
- **Cause:** it reserved in two steps. A holder that waits counts as stalled, so after 1 s another request may close its connection.
- **Fix:** one reservation. A copy that first computes a checksum releases that memory before it reserves again.
- **Test:** `TestWaitingCopyHoldsNoMemory`.
- **Cost:** none.
