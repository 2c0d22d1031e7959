# A Zarr assignment that had raised undid a later write

- **Found by** the clients tester, a model, on real processes.
- **Symptom.** `array[:] = 1` raised `UnavailableError` during an outage. Another client's later `array[-1] = 2` was acknowledged, and then became 1.
- **Cause.** Zarr's `asyncio.gather` leaves the other chunk tasks running after an error, and its `sync` leaves the whole call running after a timeout or Ctrl-C. The store took each late `set` as a new write.
- **Fix.** Zarr tells a store nothing about calls, so `_zarr_calls.py` wraps `sync` and the asynchronous API. Each call has a `Cancellation` in a context variable, which its tasks inherit. An exception cancels it, and with it every write of the call, queued or in flight.
- **Tests.** `python/tests/test_zarr_failed_calls.py`: assignments, deletes and resizes with and without shards, `async.timeout`, SIGINT, and asynchronous calls.
- **Cost.** The import replaces functions of Zarr, which adds frames to tracebacks.
- **Rejected.** Failing all writes of a store after one error also fails other callers, and sees neither a codec's error nor Ctrl-C.
- **Not covered.** The asynchronous `save_group`, if a program has imported it by name before `stripeseal.zarr`. Wrapping the functions of `zarr.core` covers `create_array` in that case, but the `gather` of `save_group` is in the unwrapped function itself. It has a strict `xfail`.
- **Elsewhere.** `send_writes` and `map_ordered`, the package's only thread pools, join their threads before they raise, and the first cancels them after Ctrl-C.
