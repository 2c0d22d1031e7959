# A `PutBatch` over many shards failed on a slow link

- **Found by:** the tester of the gateway's fixes, a model, after a note of their author.
- **How it showed:** at 10 Mbit/s, 14,250 of 16,000 puts failed with "concurrent writes kept changing the same keys", with no other writer.
- **Cause:** 32 requests shared the link, and outlasted their fences. A leader also rejects the fence of the first put to a new slide in its term,
  and that attempt used up the timeout.
- **Fix:** a client's staged batches of 256 KiB or more enter its upload windows. Up to six slow answers that bring a leader or a fence do not count towards the timeout.
- **Test:** `TestPutBatchOverManyShardsFinishesOnASlowLink`.
- **Cost:** a new client starts with 4 MiB of such batches in flight, and one can wait 30 s before it is refused.
- **Failed attempt:** with the windows alone, 12,000 puts failed. With only rejected attempts excluded from the timeout, 6,500 did.
