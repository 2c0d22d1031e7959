# Listings and batch reads took nodes past their memory bound

- **Found by:** the stress tester, a model.
- **How it showed:** 4,000 concurrent listings, or 3,000 batch reads, of tiles with 2,000 bytes of metadata took nodes to 2,787 to 3,310 MiB.
- **Cause:** nothing reserved the keys and attributes that a scan or a lookup returns, and the batches of a read were planned without them.
- **Fix:** a gateway reserves 32 KiB for each key before it lists or looks up, also for multipart listings, and then the response. A leader reserves the worst case of a scan until it is encoded. Batches count keys and attributes.
- **Test:** `TestListingsAndLookupsReserveMemoryFirst`, `TestBatchReadCountsMetadataInItsBatches`.
- **Cost:** a gateway has at most 16 listings of 1,000 keys at the shards for one credential. Others wait, and get 503 after 5 s.
