# A thread of a failed dask computation replaced a later write, with `Client.put` or an executor as scheduler

- **Found by** a tester, a model, from reading. The fixer, a model, reproduced both forms against a cluster of processes.
- **Cause.** Only the Zarr store read the computation's cancellation from the context. `scheduler=ThreadPoolExecutor()` calls `dask.local.get_async`, and only the name in `dask.threaded` was wrapped.
- **Fix.** `_calls.py` holds the context for every write, without Zarr, and wraps both names when a `Client` is created, pickled or writes.
- **Test.** `test_thread_of_failed_computation_does_not_undo_later_write`; three of its four cases fail without the fix. `test_thread_of_interrupted_scheduler_does_not_undo_later_write` now uses dask's own scheduler in place of a stand-in.

## A lead that was no bug: a second `fit` with `ddp_spawn`

Lightning refuses a second `fit` of the same `Trainer` with that strategy. A new `Trainer` with `ckpt_path` continued with the next batches.
One without a checkpoint starts at the parent's position, because the ranks trained copies. The manual now says so.
