# get_range returned the whole tile

- **Found by:** the connectors tester, a model.
- **Symptom:** A float bound, or one from 2**64 on, returned all bytes.
- **Cause:** The gateway ignores a `Range` that it cannot parse, and the client took the 200 for the range.
- **Fix:** Bounds must be integers, and are clamped. A 200 is sliced.
- **Test:** `python/tests/test_transfers.py`: `test_range_bounds_of_any_size`.
- **Cost:** None known.
