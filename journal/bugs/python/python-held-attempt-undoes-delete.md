# A held attempt of an acknowledged Zarr set undid a later delete

- **Found by:** the tester of the clients' fixes, a model.
- **Symptom:** A proxy held the request of two sets. One was cancelled; the other was resent, acknowledged and deleted. The proxy then delivered the request, and the chunk returned in 5 of 5 trials. Likewise, a `put` raised `UnavailableError` and was applied afterwards.
- **Cause:** A resolution refuses only the fences that exist at that time, and the gateway gave the held request a new one. The resent batch had other keys, and so other request IDs.
- **Fix:** With `strict-ticket`, the gateway uses only the ticket's fence, and returns any refusal of it to the client. A call that ends with refusals after an unanswered attempt raises `UnknownOutcomeError`. Also, a probe's refusal is usually "wrong shard", for which a write with an outdated ticket was repeated until its timeout.
- **Second fix:** The first gave up the ticket's fence after three refusals, after 4 s, with `retry_timeout=0`, or if the ticket was rejected. Now nothing does, and `create_bucket` has a ticket too. What would starve has its own remedy:
  - An old ticket's fence is sent beside a new one. The leader compares it with the log positions in its change log, with the floors of prefix deletes, and with the probes of that request ID. No clock takes part.
  - A refused batch is divided until a contended key is alone, and then a concurrent overwrite can supersede it. Nine writers of one key all progressed; the slowest call took 0.8 s.
  - Keys in over 256 shards get several tickets.
- **Cost of the second fix:** `retry_timeout=0` needs the ticket's round trip. A logged change has 16 more bytes, and a leader keeps floors for 30 minutes. At level 1 or with a leader of version 2, a request that takes over 10 s to reach a busy shard can be refused each time.
- **Tests:** `python/tests/test_held_writes.py`, `test_buffered_writes.py`; `TestWriteWithTicketIsStoppedAtAnyAge`, `TestKeyLogComparesDroppedChangesWithFences`.
- **Cost:** Each ticket asks its shards for a fence. On a saturated machine, median of 3: `put` went from 173 to 138 a second, and `upload` from 16,700 to 14,600 tiles a second. With nine writers of one key, each Python writer went from 21 to 5 puts a second, and the slowest call from 0.14 to 0.64 s.
