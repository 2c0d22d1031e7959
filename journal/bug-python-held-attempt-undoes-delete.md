# A held attempt of an acknowledged Zarr set undid a later delete

- **Found by:** the tester of the clients' fixes, a model.
- **Symptom:** A proxy held the request of two sets. One was cancelled; the other was resent, acknowledged and deleted. The proxy then delivered the request, and the chunk returned in 5 of 5 trials. Likewise, a `put` raised `UnavailableError` and was applied afterwards.
- **Cause:** A resolution refuses only the fences that exist at that time, and the gateway gave the held request a new one. The resent batch had other keys, and so other request IDs.
- **Fix:** With `strict-ticket`, the gateway uses only the ticket's fence, and returns any refusal of it to the client. A call that ends with refusals after an unanswered attempt raises `UnknownOutcomeError`. Also, a probe's refusal is usually "wrong shard", for which a write with an outdated ticket was repeated until its timeout.
- **Still open:** After three refusals of a call, or 4 s after a request's arrival, the gateway takes a new fence again. A contended key or a slow upload could otherwise starve, by reading; strictness without limits was not run. Such an attempt has only the protection of any abandoned write.
- **Test:** `python/tests/test_held_writes.py`: `test_held_batch_of_cancelled_set_does_not_undo_deletes` (with three refusals it is expected to fail), `test_refusals_after_lost_request_are_unknown_outcome`.
- **Cost:** Each ticket asks its shards for a fence. On a saturated machine, median of 3: `put` went from 173 to 138 a second, and `upload` from 16,700 to 14,600 tiles a second. With nine writers of one key, each Python writer went from 21 to 5 puts a second, and the slowest call from 0.14 to 0.64 s.
