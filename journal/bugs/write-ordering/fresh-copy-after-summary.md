# A proxy's copy was applied twice if its first result was already summarized

- **Found by** `TestRandomFaults`, in its first 47 seeds with small generations of the write history (`writehistory.Limits`).
- **Cause:** Fingerprints were searched only for an SDK's retries. A proxy's copy has `attempt=1`, and while its signature is fresh it is no late write either.
- **Reach:** With the default limits, one shard must take 262,144 writes or a million keys while the signature is fresh. No measured shard is that fast.
- **Fix:** A first attempt searches the fingerprints of the generations that ended within that time. Searching all would give 500 to 0.2% of the writes of a busy shard.
