# A cancelled Zarr write undid later writes

- **Found by:** the clients tester, a model.
- **Symptom:** With a paused gateway and `asyncio.timeout(2)`, 7 abandoned writes undid 3 writes and 2 deletes.
- **Cause:** The batch's thread did not see the cancellation, and signed new attempts for 60 s.
- **Fix:** Each mutation has a `Cancellation`, which shuts down the socket of its request before the caller continues, and keeps it out of later attempts. The other calls of the batch [resolve their outcome](python-retry-applies-write-twice.md). `set_if_not_exists`, `delete_dir` and an interrupted `upload` do the same.
- **Test:** `python/tests/test_write_outcomes.py`: `test_cancelled_store_write_is_closed_and_not_sent_again`.
- **Cost:** A cancellation makes the other calls of its batch send it up to twice more.
