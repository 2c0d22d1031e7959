# Python put of an open file acknowledged an empty tile

- **Found by:** the clients tester, a model.
- **Symptom:** With one gateway paused, 12 to 15 of 60 tiles had 0 bytes.
- **Cause:** The first attempt consumed the file, and the retry signed and sent what was left. `put(key, None)` was accepted too.
- **Fix:** `put` checks and copies its content as `upload` does.
- **Test:** `python/tests/test_transfers.py`: `test_put_rejects_content_other_than_bytes`.
- **Cost:** A program that passed a file or a `str` must pass bytes.
