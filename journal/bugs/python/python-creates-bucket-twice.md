# Python `create_bucket` could undo a deletion

- **Found by:** the fixer of the Python package, a model, by reading.
- **Symptom:** A creation's response was lost, the bucket was deleted, and the retry created it again.
- **Cause:** The request was repeated after an unknown outcome.
- **Fix:** Each attempt first looks the bucket up. After an unanswered creation, the call only looks it up.
- **Test:** `python/tests/test_held_writes.py`: `test_lost_response_does_not_create_bucket_again`.
- **Cost:** One more round trip. A creation whose request is lost raises `UnknownOutcomeError`.
