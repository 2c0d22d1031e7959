# A request body had only 3 s to be sent

- **Found by:** the clients tester, a model.
- **Symptom:** An upload over 50 Mbit/s stored nothing.
- **Cause:** urllib3 keeps the connect timeout while it sends, and `sendall` applies it to the whole body. `retry_timeout` also counted healthy transfer time.
- **Fix:** `_connection.py` sends 64 KiB at a time under `timeout`, and limits the kernel's unsent bytes. `retry_timeout` counts from the first failure.
- **Test:** `python/tests/test_transfers.py`: `test_slow_body_does_not_time_out`.
- **Cost:** None known.

## Second fix

- **Found by:** the tester of the fixes of writes, a model. A put of 8 MiB at 120 KB/s raised `UnknownOutcomeError` after a read timeout.
- **Cause:** conda-forge's Python lacks `socket.TCP_NOTSENT_LOWAT`, so the unsent bytes had no limit, and draining them counted as silence.
- **Fix:** the package has the option's number.
- **Test:** `test_kernel_buffers_little_of_a_body`.
