# Under a read rate, the Python loader read nothing

- **Found by:** the clients tester, a model.
- **Symptom:** Eight workers with `--read-rate 1000` got no tile, and raised after about 70 s.
- **Cause:** The gateway aborts a stream that waits too long for the rate. The client discarded what had arrived, and asked for all keys again.
- **Fix:** It keeps those tiles, asks for a quarter as many keys at a time, and restarts `retry_timeout` on progress.
- **Test:** `python/tests/test_transfers.py`: `test_batch_read_continues_after_aborted_responses`.
- **Cost:** None known.
