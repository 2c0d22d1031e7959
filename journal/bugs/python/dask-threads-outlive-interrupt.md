# After Ctrl-C, dask's threads replaced the chunks of a later write

- **Found by** the clients tester, a model, on real processes: xarray's `to_zarr` was interrupted while its gateway was paused. A later `to_zarr` wrote 3, and the array ended with 2.
- **Cause.** Only the thread that waits for dask gets the exception. The Zarr calls of the other threads had not failed, so nothing cancelled them.
- **Fix.** `dask.threaded.get_async` is wrapped like Zarr's entry points. Dask's pool copies the caller's context, so those calls inherit its cancellation.
- **Test.** `test_thread_of_interrupted_scheduler_does_not_undo_later_write` has a stand-in for that function, since the tests do not install dask. The tester's script, with dask 2026.8.0, fails without the fix and passes with it.
- **Cost.** `stripeseal.zarr` imports dask if it is installed: 0.3 s with the start of Python.
- **Not covered.** A program's own threads, whose calls nothing ties to the interrupted one: that case of the test is expected to fail. From reading, the same holds for `dask.distributed` ([since fixed](dask-workers-outlive-error.md)), for processes, and for a pool that does not copy the context.
