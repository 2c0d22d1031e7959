# A Zarr assignment that had raised undid a later write

- **Found by** the clients tester, a model, on real processes.
- **Symptom.** `array[:] = 1` raised `UnavailableError` during an outage. Another client's later `array[-1] = 2` was acknowledged, and then became 1.
- **Cause.** Zarr's `asyncio.gather` leaves the other chunk tasks running after an error, and its `sync` leaves the whole call running after a timeout or Ctrl-C. The store took each late `set` as a new write.
- **Fix.** Zarr tells a store nothing about calls, so `_zarr_calls.py` wraps `sync` and the asynchronous API. Each call has a `Cancellation` in a context variable, which its tasks inherit. An exception cancels it, and with it every write of the call, queued or in flight.
- **Tests.** `python/tests/test_zarr_failed_calls.py`: assignments, deletes and resizes with and without shards, `async.timeout`, SIGINT, and asynchronous calls.
- **Cost.** The import replaces functions of Zarr, which adds frames to tracebacks.
- **Rejected.** Failing all writes of a store after one error also fails other callers, and sees neither a codec's error nor Ctrl-C.
- **Elsewhere.** `send_writes` and `map_ordered`, the package's only thread pools, join their threads before they raise, and the first cancels them after Ctrl-C.

## Functions that a program has imported first

- **Symptom.** The asynchronous `save_group`, imported by name before `stripeseal.zarr`, kept writing after an error. The writes fixer, a model, found that `create_hierarchy` kept deleting.
- **Cause.** Their `gather` is in the unwrapped function itself.
- **Fix.** Their two modules see an `asyncio` whose `gather` counts as a call.
- **Tests.** `test_failed_asynchronous_save_group_writes_no_more_arrays`, `test_failed_create_hierarchy_that_was_imported_first_deletes_no_more_nodes`.
