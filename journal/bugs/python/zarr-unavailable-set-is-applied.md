# A stored Zarr set raised UnavailableError

- **Found by:** the connectors tester, a model.
- **Symptom:** A small set shared a batch with a large one that got 503, and both raised.
- **Cause:** A batch of several requests had one error. `upload` likewise raised its first error, even if another request had an unknown outcome.
- **Fix:** Each key has its own result. `upload` and `delete_batch` wait for their requests in flight, and prefer an unknown outcome.
- **Test:** `python/tests/test_write_outcomes.py`: `test_each_request_of_a_batch_has_its_own_outcome`.
- **Cost:** None known.
