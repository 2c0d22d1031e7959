# With a small cache, a batch of deletes outlasted its timeout

- **Found by:** the gateway fixer, a model.
- **How it showed:** with `cache_size` of 16 MiB and throttled disks, over 550,000 of 600,000 deletes failed, some with an unknown outcome.
- **Cause:** goroutine dumps showed the replicas reading a table's filter from the SSD for each key. The index had 3 MiB of cache, divided into shards.
- **Fix:** the index has at least 32 MiB of cache.
- **Test:** `TestSmallestIndexCacheHoldsAFilter`.
- **Cost:** up to 32 MiB more memory if `cache_size` is below 171 MiB.
