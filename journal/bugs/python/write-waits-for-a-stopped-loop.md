# A write waited for an event loop of dask that could not run

- **Found by** a tester, a model, in [the fixes for dask's threads](dask-threads-with-client-or-executor.md) and [closed clients](task-of-ended-dask-client-overwrites.md). `put` failed after 60 s, without any fault.
- **Causes:** the fork of a task inherited its parent's guard or worker, whose loop has no thread there. And a coroutine's `put` blocked the loop that had to confirm the close of its dask client.
- **Fix:** a fork drops the inherited call and workers. One predicate now tells which clients' loops a call blocks, for running and closing ones alike.
- **Test:** `test_dask_blocked_loop.py`.
- **Not tried:** `client.run(put)` still fails in the same way if the cluster is in this process, and the dask client was made from its address. `test_function_on_a_worker_of_this_process_writes` is expected to fail for that.
