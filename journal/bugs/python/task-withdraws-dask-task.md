# A dask task that another task had withdrawn replaced that task's later put

- **Found by** the clients tester, a model, on real processes: 18 of 568 rounds with `distributed.worker_client()`, and 0 of 800 from the main process.
- **Cause.** A write within a task asked only whether that task still ran. It did not wait for the releases of its own process, which stay in the client's stream for up to 10 ms.
- **Fix.** Every write sends the barrier of [the first fix](withdrawn-dask-task-overwrites.md). In a task it waits without a timeout, like the task's other question to the scheduler.
- **Test.** `test_task_that_a_task_has_withdrawn_does_not_undo_later_write` fails without the fix.
  `test_task_writes_only_until_it_is_withdrawn` meant to delay the client's message with `log_event`, which does not use the stream. Both now send a message that does.
- **Cost.** One more round trip to the scheduler for a task's write, if its process has a dask client that has sent a message since the last barrier.

## No fix exists for a program's own threads and held futures

Two programs start a thread, or submit a task and keep its future. It assigns 1 to an array. The main thread then gets Ctrl-C in a `wait`, catches it, and assigns 2 to a part of the array.
Program A has abandoned the thread, and needs its remaining chunks stopped. Program B joins it afterwards, and needs them stored. Until that join, both make the same calls in the same order, and no call of Zarr, dask or the store has failed.
A library that stops the writes of A therefore fails the valid call of B. The thread's call is still running when the later one starts, so either order of the two is linearizable.
`test_thread_of_interrupted_scheduler_does_not_undo_later_write[False]` stays an expected failure. Threads and tasks of a failed dask computation, which the library can tell, [are stopped](dask-threads-outlive-interrupt.md).
