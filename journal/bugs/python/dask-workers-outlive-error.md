# After an error, the workers of dask.distributed replaced the chunks of a later write

- **Found by** reading. The Python fixer, a model, reproduced it with two worker processes of version 2026.8.0: after another task's error or Ctrl-C, `dask.array.store` undid a later write in 12 of 12 runs.
- **Cause.** A worker only marks a running task as cancelled, and lets it run to its end.
- **Fix.** A Zarr call in a worker's task checks that mark at its start and then every 5 ms, and cancels its writes. It raises dask's `Reschedule`, because a repeated computation adopts a running task with the same key.
- **Tests.** `python/tests/test_dask_distributed.py`. The original case undid no write in 24 runs, half of them with the later write directly after the error.
- **Cost.** A running task whose future is released no longer completes its writes; dask has `fire_and_forget` for that. `test/python` installs `distributed`.
- **Not covered.** `compute()` raises before the workers learn of the cancellation. Until then a worker's input is that of a healthy computation, so nothing in it can tell the two apart.
  `test_task_does_not_undo_later_write_before_its_worker_learns_of_error` was expected to fail ([since fixed](withdrawn-dask-task-overwrites.md)). Tasks whose futures the program still holds are not cancelled, like its own threads.
- **Rejected,** without an attempt: wrapping `distributed.Client.get` to wait for all workers. Every failed computation of the process, with or without this store, would then hang while one worker does.
