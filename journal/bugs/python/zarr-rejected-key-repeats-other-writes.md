# One rejected key made the Zarr store repeat its batch

- **Found by:** the connectors tester, a model.
- **Symptom:** With a legal hold on one key, another key's deleted tile returned in 17 of 20 rounds.
- **Cause:** The batcher took any `RequestError` to mean that the batch had no effect, and sent both halves again.
- **Fix:** A tar upload with a write ticket reports each key, as DeleteObjects does. A request is divided only if it was rejected with no tile stored.
- **Test:** `python/tests/test_write_outcomes.py`: `test_rejected_keys_do_not_repeat_their_batch`.
- **Cost:** Through a gateway without tickets, all sets of such a batch raise `UnknownOutcomeError`.
