# A Python write that a proxy buffered for over 30 s never succeeded

- **Found by:** the second tester of the clients' fixes, a model.
- **Showed as:** a proxy held each write for 35 s, as one that buffers a slow request body does. `put` got three 503s and raised `UnavailableError` on a healthy cluster.
- **Cause:** an attempt could use only the ticket's fence, which had expired each time.
- **Fix:** a leader [checks an old ticket against its change log](python-held-attempt-undoes-delete.md). The first fix gave up the ticket's fence after a slow refusal, which was unsafe.
- **Tests:** `test_buffered_put_succeeds_on_busy_shard`, `TestWriteWithOldTicketSucceeds`.
