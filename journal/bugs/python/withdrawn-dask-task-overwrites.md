# A task that dask.distributed had withdrawn replaced a later write

- **Found by** the clients tester, a model, on real processes, in two forms: the task of a retired worker, and a cancelled task that used Zarr's asynchronous API.
  A third was a known issue: a worker that had not yet learned of a cancellation. The fixer, a model, reproduced a fourth with a paused worker that the scheduler had removed.
- **Cause.** The worker's own state of the task decided, and only for synchronous Zarr calls. A worker is the last to know, and a closing one never marks its tasks.
- **Fix.** One rule, in `_send_mutations`: after a write has its ticket, and before it is sent, its `WriteGuard` confirms it.
  - In a task, the guard asks the scheduler whether the task is processing and its worker is a member. If so, every write that follows the withdrawal is later than the ticket, which stops the task's write. No clock takes part.
  - Outside a task, the guard sends a barrier through each dask client's stream, because `compute()` raises before its release of the futures is sent. The barrier is skipped if the stream has had no message since the last one.
  - The task is found through the context, so coroutines and `asyncio.run` have it. `Client.put`, `upload` and `delete_batch` have the guard too.
  - Dask's thread pools now get the caller's context from our wrapper. Older versions and a user's pool did not pass it.
- **Failed on the way.** A closing worker drops the instruction by which the task is found, so the retired worker's test still failed. Such a context now counts as withdrawn.
- **Rejected.** Testing only `worker.status`, as the tester suggested, leaves the paused and the cut-off worker. The scheduler's `processing` call returns all of a worker's tasks for each write.
- **Cost,** in three alternating runs on a busy machine with RAM-backed disks: 1,000 tasks of one chunk took 9.0, 9.5 and 10.4 s before, and 9.9, 9.9 and 11.4 s after.
  A `put` beside an open dask client took 4.3 to 4.9 ms before, and 5.6 to 6.5 ms after. While a connected scheduler does not answer, tasks' writes wait, and other writes raise after `retry_timeout`.
- **Tests.** `test_task_writes_only_until_it_is_withdrawn` has eight ways to write and three to withdraw; all 24 fail without the fix. `test_retired_worker_does_not_undo_later_write`.
  `test_task_does_not_undo_later_write_before_its_worker_learns_of_error` now passes unchanged. They pass with distributed 2025.1 and 2026.8.
- **Not covered.** A later write of another process, in the milliseconds before the release reaches the scheduler. A synchronous call that blocks dask's event loop.
  A program's own threads, and tasks whose futures it holds: their calls have not failed, and the same events occur in a program that expects them to finish, so the library cannot cancel them.
